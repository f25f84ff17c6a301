"""Rule 19: whatever etcd forgets, a run has one answer, and a cluster that cannot tell says so."""

import base64
import os
import re
import shutil
import signal
import subprocess

import pytest

from harness.build import REPO
from harness.etcd import Member, SiteEtcd, key_of
from harness.forgetting import all_ready, assert_cannot_tell, assert_kept, back_up, data_of, listed, restart_together
from harness.processes import wait_until


@pytest.fixture
def stamped(compile_program):
    return compile_program(REPO / "tests/faults/stamped.cc")


def every_command_on(run, program, folder):
    verbs = ("wait", "logs", "steps", "replay", "cancel", "rm")
    rerun = ("submit", "--input-log", run, program, "--", 0)
    return [*((verb, run) for verb in verbs), ("export", run, folder / "unwritten"), rerun, ("ls",)]


class Forgetful:
    """Five nodes, of which n1 and n2 are down, and alone remember that two runs were acknowledged.

    For n0's disk has gone back to when `first` was running and `second` was unknown, and n3 and n4 were down then.
    """

    def __init__(self, cluster, program, folder):
        self.earlier = cluster.run(program, "--", 0)
        for node_id in ("n3", "n4"):
            cluster.kill(node_id)
        run = cluster.submit(program, "--", 4)
        restore = back_up(cluster, ["n0"])
        self.first, self.second = cluster.wait(run), cluster.run(program, "--", 0)
        assert self.first.result["acknowledged"] and self.second.result["acknowledged"]
        self.runs = [run, self.second.result["run"]]
        cluster.check("export", run, folder / "exported")
        self.commands = [command for run in self.runs for command in every_command_on(run, program, folder)]
        self.commands.append(("import", folder / "exported"))
        for node_id in ("n0", "n1", "n2"):
            cluster.kill(node_id)
        restore()
        restart_together(cluster, "n0", "n3", "n4")


def test_an_old_disk_makes_the_cluster_wait_and_say_for_whom(start_cluster, stamped, tmp_path):
    cluster = start_cluster(5, "--slots", 1)
    past = Forgetful(cluster, stamped, tmp_path)
    assert_cannot_tell(cluster, [*past.commands, ("run", stamped, "--", 0)], naming="n1, n2")
    assert "waits for n1, n2" in cluster.node("n3")["waiting"]
    assert "waits for n1, n2" in cluster.check("cluster", "status")
    assert "waits for n1, n2" in cluster.node_logs()
    assert_kept(cluster, past.earlier)

    restart_together(cluster, "n1", "n2")
    wait_until(lambda: all_ready(cluster), "all are ready")
    assert_kept(cluster, past.first, past.second)
    assert set(listed(cluster).values()) == {("ok", True)}
    assert "etcd has gone back" not in cluster.node_logs()


def test_going_on_without_proof_gives_no_run_a_second_answer(start_cluster, stamped, tmp_path):
    cluster = start_cluster(5, "--slots", 1)
    past = Forgetful(cluster, stamped, tmp_path)
    cluster.check("cluster", "recover")
    wait_until(lambda: sum(node["ready"] for node in cluster.nodes()) == 3, "the three are ready")
    later = cluster.run(stamped, "--", 0)
    assert later.result["acknowledged"]
    assert_cannot_tell(cluster, past.commands, naming="n1, n2")

    restart_together(cluster, "n1", "n2")
    assert_kept(cluster, past.first, past.second, past.earlier, later)
    wait_until(lambda: all_ready(cluster), "all are ready")
    assert list(listed(cluster).values()) == [("ok", True)] * 4
    assert cluster.check("import", tmp_path / "exported").strip() == past.runs[0]
    assert "nothing to recover" in cluster("cluster", "recover").stderr


def test_a_run_whose_answer_is_lost_for_good_is_not_computed_again(start_cluster, stamped, tmp_path):
    cluster = start_cluster(5, "--slots", 1)
    past = Forgetful(cluster, stamped, tmp_path)
    cluster.check("cluster", "recover")
    cluster.check("cluster", "remove", "--force", "--node", "n1,n2")
    for run in past.runs:
        outcome = cluster.wait(run)
        assert outcome.code == 4 and "cannot tell" in outcome.stderr, outcome
    assert listed(cluster)[past.runs[0]] == ("aborted", False)
    assert_kept(cluster, past.earlier)


@pytest.mark.parametrize("nodes", [6, 8])
def test_a_cluster_is_repaired_after_three_members_are_lost_for_good(start_cluster, stamped, nodes):
    cluster, lost = start_cluster(nodes, "--slots", 1), {"n0", "n1", "n2"}
    outcomes = [cluster.run(stamped, "--", 0) for _ in range(6)]
    # Those of which the results and the program each have a copy left.
    with_program = {pack.parents[3].name for pack in cluster.dir.glob("nodes/*/data/vault/packs/*")}
    if with_program <= lost:
        lost = {"n0", "n1", "n3"}
    outcomes = [outcome for outcome in outcomes if set(outcome.result["replicas"]) - lost]
    for node_id in lost:
        cluster.destroy(node_id)
    assert_cannot_tell(cluster, [("cluster", "remove", "--force", "--node", ",".join(lost))], naming="cluster recover")

    cluster.check("cluster", "recover")
    cluster.check("cluster", "remove", "--force", "--node", ",".join(lost))
    assert sum(node["etcd"] for node in cluster.nodes()) == (5 if nodes == 8 else 3)
    for run in (outcome.result["run"] for outcome in outcomes):
        wait_until(lambda: not lost & set(cluster.wait(run).result["replicas"]), "it is repaired")
    cluster.down()
    cluster.up(nodes - 3)
    assert_kept(cluster, *outcomes, cluster.run(stamped, "--", 0))


def test_most_disks_emptied_take_the_administrators_word(start_cluster, stamped):
    cluster = start_cluster(3, "--slots", 1)
    before = cluster.run(stamped, "--", 0)
    cluster.down()
    for node_id in ("n0", "n1"):
        shutil.rmtree(data_of(cluster, node_id))
    up = cluster("cluster", "up")
    assert up.code == 4 and "n0, n1 have lost their logs" in up.stderr, up
    assert_kept(cluster, before)
    cluster.check("cluster", "add-user", "--user", "alice")
    refused = cluster("cluster", "recover", "--cluster", cluster.dir / "users/alice")
    assert refused.code == 2 and "administrator" in refused.stderr, refused
    cluster.check("cluster", "recover")
    assert_kept(cluster, before, cluster.run(stamped, "--", 0))
    assert cluster.wait("a00000000000").code == 2


@pytest.mark.parametrize("fate", ["restored", "emptied"])
def test_nodes_notice_by_themselves_that_all_of_etcd_went_back(start_cluster, stamped, tmp_path, fate):
    """All of etcd's members agree, as a site's own would. n7 has no seat in it, and stays down."""
    cluster, members = start_cluster(8, "--slots", 1), [f"n{i}" for i in range(5)]
    run = cluster.submit(stamped, "--", 3)
    restore = back_up(cluster, members, "etcd")
    outcomes = [cluster.wait(run), cluster.run(stamped, "--", 0)]
    cluster.down()
    restore()
    for node_id in members * (fate == "emptied"):
        shutil.rmtree(data_of(cluster, node_id) / "etcd")
    restart_together(cluster, *members, "n5", "n6")
    wait_until(lambda: "waits for n7 to say" in cluster.node_logs(), "the nodes have noticed", timeout_s=60)
    assert_cannot_tell(cluster, [("ls",), ("logs", "a00000000000")], naming="n7")
    assert_kept(cluster, *outcomes)
    cluster.restart("n7")
    wait_until(lambda: cluster("ls").code == 0, "every node has been heard")
    assert listed(cluster) == {outcome.result["run"]: ("ok", True) for outcome in outcomes}
    assert_kept(cluster, *outcomes)


@pytest.mark.parametrize("fate", ["restored", "emptied"])
def test_a_sites_etcd_goes_back_under_running_nodes(start_cluster, stamped, tmp_path, fate):
    """It keeps its cluster id, and nobody tells Tine."""
    with SiteEtcd(tmp_path / "etcd") as site:
        cluster = start_cluster(4, "--slots", 1, *site.flags)
        run = cluster.submit(stamped, "--", 3)
        site.kill(0)
        subprocess.run(["cp", "-a", site.data_dir(0), tmp_path / "backup"], check=True)
        site.start()
        outcomes = [cluster.wait(run), cluster.run(stamped, "--", 0)]
        unfinished = cluster.submit(stamped, "--", 1000)
        site.kill(0)
        shutil.rmtree(site.data_dir(0))
        if fate == "restored":
            (tmp_path / "backup").rename(site.data_dir(0))
        site.start()

        assert_kept(cluster, *outcomes)
        wait_until(lambda: cluster("ls").code == 0, "every node has been heard")
        expected = {outcome.result["run"]: ("ok", True) for outcome in outcomes}
        assert listed(cluster) == expected | {unfinished: ("aborted", False)}
        assert_kept(cluster, *outcomes, cluster.run(stamped, "--", 0))
        assert cluster.node_logs().count(f"run {unfinished}: leading it") <= 1


class RestoredUnseen:
    """A site's etcd goes back, under its old id, while the three nodes that know better are down.

    To when `first` was running and `second` was unknown. The other three nodes were down then, or paused.
    """

    def __init__(self, start_cluster, site, program, folder, others_were):
        self.cluster = cluster = start_cluster(6, "--slots", 1, *site.flags)
        self.witnesses, others = ["n0", "n1", "n2"], ["n3", "n4", "n5"]
        pids = [cluster.node(node_id)["pid"] for node_id in others]
        for node_id, pid in zip(others, pids):
            os.killpg(pid, signal.SIGSTOP) if others_were == "paused" else cluster.kill(node_id)
        wait_until(lambda: not any(re.search("nodes/n[345]$", key) for key in site.keys()), "their leases end")
        run = cluster.submit(program, "--", 2)
        site.back_up()
        self.outcomes = [cluster.wait(run), cluster.run(program, "--", 0)]
        self.runs = [outcome.result["run"] for outcome in self.outcomes]
        self.commands = [command for run in self.runs for command in every_command_on(run, program, folder)]
        for node_id in self.witnesses:
            cluster.kill(node_id)
        site.restore()
        for pid in pids * (others_were == "paused"):
            os.killpg(pid, signal.SIGCONT)
        restart_together(cluster, *others * (others_were == "down"))


@pytest.mark.parametrize("others_were", ["down", "paused"])
def test_a_sites_etcd_is_not_believed_while_all_who_could_contradict_it_are_down(start_cluster, stamped, tmp_path, others_were):
    with SiteEtcd(tmp_path / "etcd") as site:
        past = RestoredUnseen(start_cluster, site, stamped, tmp_path, others_were)
        cluster = past.cluster
        removal = ("cluster", "remove", "--force", "--node", "n0,n1,n2")
        assert_cannot_tell(cluster, [*past.commands, removal], naming="n0, n1, n2")
        assert "waits for n0, n1, n2" in cluster.node("n4")["waiting"]

        cluster.restart("n1")
        assert_kept(cluster, *past.outcomes)
        assert cluster.run(stamped, "--", 0).result["acknowledged"]
        # A run that is put back is led once more, only to be settled. One that was computed again would have another answer.
        restart_together(cluster, "n0", "n2")
        wait_until(lambda: cluster("ls").code == 0, "every node has been heard")
        assert_kept(cluster, *past.outcomes)
        assert "another answer" not in cluster.node_logs()


def test_going_on_with_a_sites_etcd_without_proof_gives_no_run_a_second_answer(start_cluster, stamped, tmp_path):
    with SiteEtcd(tmp_path / "etcd") as site:
        past = RestoredUnseen(start_cluster, site, stamped, tmp_path, others_were="down")
        cluster = past.cluster
        assert "as if etcd had gone back" in cluster("cluster", "recover").stderr
        later = cluster.run(stamped, "--", 0)
        assert_cannot_tell(cluster, past.commands, naming="n0, n1, n2")
        restart_together(cluster, *past.witnesses)
        assert_kept(cluster, *past.outcomes, later)
        assert "nothing to recover" in cluster("cluster", "recover").stderr


def test_an_old_disk_does_not_prove_a_sites_etcd_while_the_other_holders_are_down(start_cluster, stamped, tmp_path):
    with SiteEtcd(tmp_path / "etcd") as site:
        cluster = start_cluster(3, "--slots", 1, *site.flags)
        cluster.run(stamped, "--", 0)
        restore = back_up(cluster, ["n0"])
        site.back_up()
        before = cluster.run(stamped, "--", 0)
        cluster.down()
        restore()
        site.restore()
        cluster.restart("n0")
        assert_cannot_tell(cluster, [("wait", before.result["run"]), ("ls",)], naming="n1, n2")
        cluster.restart("n1")
        assert_kept(cluster, before)


def test_a_sites_etcd_that_merely_restarts_costs_no_run_and_needs_no_administrator(start_cluster, stamped, tmp_path):
    with SiteEtcd(tmp_path / "etcd") as site:
        cluster = start_cluster(6, "--slots", 1, *site.flags)
        run = cluster.submit(stamped, "--", 3)
        for node_id in ("n0", "n1"):
            cluster.kill(node_id)
        site.kill(0)
        site.start()
        assert_cannot_tell(cluster, [("ls",)], naming="n0, n1")
        restart_together(cluster, "n0", "n1")
        assert cluster.wait(run).result["acknowledged"]
        # With others down, a node that restarts has only the word of one that has stayed in touch.
        wait_until(lambda: all_ready(cluster), "all are ready")
        for node_id in ("n0", "n1", "n2", "n3"):
            cluster.kill(node_id)
        cluster.restart("n3")
        wait_until(lambda: cluster.node("n3")["ready"], "n3 is ready")
        assert cluster.run(stamped, "--", 0).result["acknowledged"]
        assert "etcd has gone back" not in cluster.node_logs()


@pytest.mark.parametrize("loss", ["vault", "disk"])
def test_nodes_that_have_lost_their_vaults_do_not_vouch_that_a_run_never_was(start_cluster, stamped, tmp_path, loss):
    with SiteEtcd(tmp_path / "etcd") as site:
        cluster, nodes = start_cluster(3, "--slots", 1, *site.flags), ["n0", "n1", "n2"]
        has_joined = lambda: all((data_of(cluster, node_id) / "era").exists() for node_id in nodes) and all_ready(cluster)
        wait_until(has_joined, "every node has used etcd")
        site.back_up()
        before = cluster.run(stamped, "--", 0)
        if loss == "vault":
            for node_id in nodes:
                (data_of(cluster, node_id) / "vault").rename(tmp_path / node_id)
            wait_until(lambda: cluster.node_logs().count("started a fresh vault") == 3, "each has started afresh")
        else:
            for node_id in nodes:
                cluster.destroy(node_id)
            restart_together(cluster, *nodes)
        wait_until(has_joined, "every node is back")
        site.restore()
        wait_until(lambda: "etcd has gone back" in cluster.node_logs() and cluster("ls").code == 0, "every node has been heard")
        # Salvage or repair may have saved this one's entry. Of another that they had not, the nodes would know as little.
        after = cluster.wait(before.result["run"])
        assert (after.code == 4 and not after.stdout and "there is no run" not in after.stderr) or after.answer == before.answer, after
        assert_cannot_tell(cluster, [("wait", "a00000000000000"), ("wait", "a00000000000"), ("wait", "a00000")], naming="no node keeps it")


def test_a_run_that_its_holders_have_settled_is_never_called_running(start_cluster, stamped):
    """As when etcd was away from just before the lead's last write, and the client heard from the holders."""
    cluster = start_cluster(3, "--slots", 1)
    before = cluster.run(stamped, "--", 0)
    member, key = Member(cluster, "n0"), key_of(run := before.result["run"])
    settled_at = int(member.call("kv/range", key=key)["kvs"][0]["mod_revision"])
    recorded = base64.b64decode(member.call("kv/range", key=key, revision=settled_at - 1)["kvs"][0]["value"])
    for look in (lambda: listed(cluster) == {run: ("ok", True)}, lambda: cluster.wait(run, timeout_s=60).code == 0):
        member.put(key, recorded)
        assert look()
    assert_kept(cluster, before)


def test_holders_refuse_a_second_answer_that_etcd_has_unwittingly_asked_for(start_cluster, stamped):
    """Only this run's keys go back, to when it was submitted, so no node can tell from etcd that anything is amiss."""
    cluster = start_cluster(3, "--slots", 1)
    before = cluster.run(stamped, "--", 0)
    member, key = Member(cluster, "n0"), key_of(run := before.result["run"])
    # Or that same review would put the entry back before any lead saw it.
    wait_until(lambda: not list(cluster.dir.glob("nodes/*/data/input-logs/*")), "the holders have reviewed the run")
    submitted_at = int(member.call("kv/range", key=key)["kvs"][0]["create_revision"])
    for name in (key, key.replace(b"/runs/", b"/unsettled/")):
        member.put(name, base64.b64decode(member.call("kv/range", key=name, revision=submitted_at)["kvs"][0]["value"]))
    assert_kept(cluster, before)
    wait_until(lambda: cluster("ls").code == 0 and listed(cluster) == {run: ("ok", True)}, "it has been put back")
    assert_kept(cluster, before)
