"""Rule 19: an etcd that has forgotten a run, or has been replaced by another, is never believed."""

import contextlib
import os
import shutil
import signal
import subprocess

import pytest

from harness.build import REPO
from harness.etcd import SiteEtcd
from harness.etcd_proxy import HidingProxy
from harness.forgetting import all_ready, assert_cannot_tell, assert_kept, back_up, restart_together
from harness.grown import Growing
from harness.processes import wait_until

SMALL = "--slots", 1, "--memory", "256M"


@pytest.fixture
def job(compile_program):
    return compile_program(REPO / "tests/faults/stamped.cc"), "--", 0


def sender(cluster):
    pids = {node["id"]: node["pid"] for node in cluster.nodes()}
    return lambda number, *node_ids: [os.killpg(pids[node_id], number) for node_id in node_ids]


def test_a_node_with_an_old_configuration_does_not_vouch_for_an_old_etcd(start_cluster, job):
    growing = Growing(start_cluster, 2, 2, *SMALL)
    cluster = growing.cluster
    folder = cluster.dir / "nodes/n1"
    shutil.copy(folder / "cluster.toml", folder / "given.toml")
    (folder / "node.toml").write_text((folder / "node.toml").read_text() + '\ncluster = "given.toml"\n')
    cluster.kill("n1")
    growing.name_the_rest()
    restart_together(cluster, "n2", "n3")
    wait_until(lambda: sum(node["ready"] for node in cluster.nodes()) == 3, "they are ready")
    put_back = back_up(cluster, ["n0"])
    before = cluster.run(*job)
    assert before.result["acknowledged"], before
    cluster.down()
    put_back()
    restart_together(cluster, "n0", "n1")
    wait_until(lambda: "n3" in (folder / "given.toml").read_text() or "generation 1" in (folder / "log").read_text(), "n1 has heard")
    assert_cannot_tell(cluster, [("ls",), ("wait", before.result["run"][:8])], naming="n2, n3")
    restart_together(cluster, "n2", "n3")
    assert_kept(cluster, before)


@pytest.mark.parametrize("backup", ["snapshot", "files"])
def test_a_sites_etcd_that_is_restored_behind_a_proxy_is_not_believed(start_cluster, job, tmp_path, backup):
    with SiteEtcd(tmp_path / "etcd") as site, HidingProxy(site.urls[0]) as proxy:
        cluster = start_cluster(6, *SMALL, "--etcd", proxy.url)
        cluster.run(*job)
        send = sender(cluster)
        send(signal.SIGSTOP, "n3", "n4", "n5")
        site.back_up()
        subprocess.run(["cp", "-a", site.data_dir(0), tmp_path / "files"], check=True)
        before = cluster.run(*job)
        send(signal.SIGKILL, "n0", "n1", "n2")
        if backup == "snapshot":
            site.restore()
        else:
            site.kill(0)
            shutil.rmtree(site.data_dir(0))
            (tmp_path / "files").rename(site.data_dir(0))
            site.start()
        send(signal.SIGCONT, "n3", "n4", "n5")
        assert_cannot_tell(cluster, [("ls",), ("wait", before.result["run"][:8])], naming="n0, n1, n2")
        restart_together(cluster, "n0", "n1", "n2")
        wait_until(lambda: all_ready(cluster), "all are ready")
        assert_kept(cluster, before, cluster.run(*job))


@pytest.mark.parametrize("advertised", [False, True])
def test_a_restore_of_several_members_behind_proxies_is_not_believed(start_cluster, job, tmp_path, advertised):
    with contextlib.ExitStack() as running:
        site = SiteEtcd(tmp_path / "etcd", members=3)
        proxies = [running.enter_context(HidingProxy(url)).url for url in site.urls]
        site.advertised_urls = proxies if advertised else site.urls
        running.enter_context(site)
        cluster = start_cluster(6, *SMALL, "--etcd", ",".join(proxies))
        cluster.run(*job)
        send = sender(cluster)
        send(signal.SIGSTOP, "n3", "n4", "n5")
        site.copy_files()
        before = cluster.run(*job)
        send(signal.SIGKILL, "n0", "n1", "n2")
        site.put_files_back()
        send(signal.SIGCONT, "n3", "n4", "n5")
        assert_cannot_tell(cluster, [("ls",), ("wait", before.result["run"][:8])], naming="n0, n1, n2")


def test_a_restore_to_a_term_that_was_seen_is_not_believed(start_cluster, job, tmp_path):
    with contextlib.ExitStack() as running:
        site = SiteEtcd(tmp_path / "etcd", members=3)
        site.advertised_urls = [running.enter_context(HidingProxy(url)).url for url in site.urls]
        running.enter_context(site)
        cluster = start_cluster(6, *SMALL, "--etcd", ",".join(site.advertised_urls))
        cluster.check("ls")
        send = sender(cluster)
        site.copy_files()
        site.hand_over()
        for _ in range(20):  # So that every node hears of the new term.
            cluster.check("ls")
        send(signal.SIGSTOP, "n3", "n4", "n5")
        before = cluster.run(*job)
        send(signal.SIGKILL, "n0", "n1", "n2")
        site.put_files_back()
        send(signal.SIGCONT, "n3", "n4", "n5")
        assert_cannot_tell(cluster, [("ls",), ("wait", before.result["run"][:8])], naming="n0, n1, n2")


def test_the_sites_members_restart_in_turn_at_no_cost_while_a_node_is_down(start_cluster, job, tmp_path):
    with SiteEtcd(tmp_path / "etcd", members=3) as site:
        cluster = start_cluster(4, *SMALL, *site.flags)
        cluster.kill("n3")
        for member in range(3):
            site.kill(member)
            site.start()
            wait_until(lambda: cluster.run(*job).code == 0, "it takes jobs", timeout_s=60)


def test_an_election_in_a_full_etcd_costs_nothing_while_a_node_is_down(start_cluster, job, tmp_path):
    with SiteEtcd(tmp_path / "etcd", members=3) as site:
        cluster = start_cluster(4, *SMALL, *site.flags)
        cluster.kill("n3")
        before = cluster.run(*job)
        site.set_full(True)
        site.hand_over()
        for _ in range(20):  # So that every node hears of the new term.
            cluster.check("ls")
        site.set_full(False)
        assert_kept(cluster, before, cluster.run(*job))


def test_a_restore_to_a_term_that_began_while_etcd_was_full_is_not_believed(start_cluster, job, tmp_path):
    with contextlib.ExitStack() as running:
        site = SiteEtcd(tmp_path / "etcd", members=3)
        site.advertised_urls = [running.enter_context(HidingProxy(url)).url for url in site.urls]
        running.enter_context(site)
        cluster = start_cluster(6, *SMALL, "--etcd", ",".join(site.advertised_urls))
        cluster.check("ls")
        send = sender(cluster)
        site.copy_files()
        site.set_full(True)
        site.hand_over()
        for _ in range(20):
            cluster.check("ls")
        send(signal.SIGSTOP, "n3", "n4", "n5")
        site.set_full(False)
        before = cluster.run(*job)
        send(signal.SIGKILL, "n0", "n1", "n2")
        site.put_files_back()
        send(signal.SIGCONT, "n3", "n4", "n5")
        assert_cannot_tell(cluster, [("ls",), ("wait", before.result["run"][:8])], naming="n0, n1, n2")


def test_no_job_is_taken_after_recover_while_the_old_members_could_go_on(start_cluster, job):
    cluster = start_cluster(6, *SMALL)
    before, send = cluster.run(*job), sender(cluster)
    send(signal.SIGSTOP, "n0", "n1", "n2")
    cluster.check("cluster", "recover")
    wait_until(lambda: "waits for n0, n1, n2 to say" in cluster.node_logs(), "the others have been heard")
    refused = cluster.run(*job)
    assert refused.code == 4 and "while n0, n1, n2 could go on" in refused.stderr, refused
    send(signal.SIGCONT, "n0")
    wait_until(lambda: "waits for n1, n2 to say" in cluster.node_logs(), "a third member has been heard")
    after = cluster.run(*job)
    send(signal.SIGCONT, "n1", "n2")
    assert_kept(cluster, before, after)


@pytest.mark.parametrize("copy", ["snapshot", "files"])
def test_no_job_is_taken_on_another_etcd_until_every_node_has_moved_there(start_cluster, job, tmp_path, copy):
    """A copy of its files has the same id as the old one, and nothing is missing from it."""
    with SiteEtcd(tmp_path / "old") as old, SiteEtcd(tmp_path / "new") as new:
        cluster = start_cluster(5, *SMALL, *old.flags)
        before = cluster.run(*job)
        if copy == "snapshot":
            old.back_up()
            shutil.copy(tmp_path / "old/backup", tmp_path / "new/backup")
            new.restore()
        else:
            new.kill(0)
            shutil.rmtree(new.data_dir(0))
            subprocess.run(["cp", "-a", old.data_dir(0), new.data_dir(0)], check=True)
            new.start()

        def move(*node_ids):
            for node_id in node_ids:
                file = cluster.dir / "nodes" / node_id / "cluster.toml"
                file.write_text(file.read_text().replace(old.urls[0], new.urls[0]))
            restart_together(cluster, *node_ids)

        move("n0", "n1", "n2")
        wait_until(lambda: "waits for n3, n4 to say" in cluster.node_logs(), "the three have been heard")
        sender(cluster)(signal.SIGSTOP, "n3", "n4")
        refused = cluster("submit", *job)
        assert refused.code == 4 and "n3, n4" in refused.stderr and "on this same etcd" in refused.stderr, refused
        move("n3", "n4")
        wait_until(lambda: cluster("ls").code == 0, "every node has been heard")
        assert_kept(cluster, before, cluster.run(*job))


def test_the_roster_is_kept_up_after_a_restore_that_other_users_writes_have_hidden(start_cluster, job, tmp_path):
    with SiteEtcd(tmp_path / "etcd") as site:
        cluster = start_cluster(3, *SMALL, *site.flags)
        site.back_up()
        cluster.restart("n1")
        before, send = cluster.run(*job), sender(cluster)
        send(signal.SIGSTOP, "n0", "n1", "n2")
        site.restore()
        for number in range(40):
            site.put("/another/user", str(number))
        send(signal.SIGCONT, "n0", "n1", "n2")
        wait_until(lambda: cluster("ls").code == 0 and all_ready(cluster), "all are ready", timeout_s=60)
        assert_kept(cluster, before, cluster.run(*job))


def test_a_node_is_ready_though_the_sites_etcd_is_slow_to_renew_its_lease(start_cluster, tmp_path):
    with SiteEtcd(tmp_path / "etcd") as site, HidingProxy(site.urls[0]) as proxy:
        cluster, renewals = start_cluster(1, *SMALL, "--etcd", proxy.url), []
        proxy.delay_s = lambda reply: renewals.append(reply) or 1.4 if b'"TTL"' in reply else 0
        wait_until(lambda: len(renewals) > 5, "the last quick renewal is over a lease ago")
        wait_until(lambda: all_ready(cluster), "the node is ready", timeout_s=30)
