"""Rule 19: while the cluster is being changed, too, no run is acknowledged in a history that another could deny."""

import json
import os
import shutil
import signal
import subprocess
import tomllib

import pytest

from harness.build import BUILD
from harness.etcd import SiteEtcd, key_of
from harness.forgetting import add_bystander, assert_cannot_tell, assert_kept, back_up, data_of, listed, restart_together
from harness.half_working import HalfWorkingCluster, can_cut
from harness.processes import wait_until

HELLO = BUILD / "examples/hello"
SMALL = "--slots", 1, "--memory", "256M"


def sender(cluster):
    pids = {node["id"]: node["pid"] for node in cluster.nodes()}
    return lambda number, *node_ids: [os.killpg(pids[node_id], number) for node_id in node_ids]


def await_census(cluster, unheard):
    wait_until(lambda: f"waits for {unheard} to say" in cluster("ls").stderr, "the others have been heard", timeout_s=90)


def assert_refused(cluster, *command, naming):
    refused = cluster(*command)
    assert refused.code == 4 and f"while {naming} could go on" in refused.stderr, refused


def assert_no_change(cluster, *command, naming):
    before = (cluster.dir / "cluster.toml").read_text()
    changing = cluster.start("cluster", *command)
    wait_until(lambda: f"waiting: {naming} may have the last copy" in changing.text_so_far("stderr"), "it waits for them")
    changing.kill()
    assert (cluster.dir / "cluster.toml").read_text() == before


def test_a_node_that_was_drained_during_a_pause_does_not_vouch_for_what_it_slept_through(start_cluster):
    cluster = start_cluster(5, *SMALL)
    send = sender(cluster)
    cluster.check("cluster", "drain", "--node", "n4")
    cluster.kill("n4")
    send(signal.SIGSTOP, "n3")
    cluster.check("cluster", "drain", "--node", "n3")
    before = cluster.run(HELLO)
    send(signal.SIGKILL, "n0", "n1", "n2")
    restart_together(cluster, "n0", "n1", "n2")
    wait_until(lambda: "n3, n4 to say" in (cluster.node("n0")["waiting"] or ""), "they wait for the others")
    send(signal.SIGCONT, "n3")
    wait_until(lambda: "n3, n4 to say" not in (cluster.node("n0")["waiting"] or ""), "n3 has spoken")
    assert_cannot_tell(cluster, [("ls",)], naming="n4")
    cluster.restart("n4")
    assert_kept(cluster, before, cluster.run(HELLO))


@pytest.mark.parametrize("copy", ["snapshot", "files"])
def test_no_job_is_taken_while_a_move_to_another_etcd_is_being_undone(start_cluster, tmp_path, copy):
    with SiteEtcd(tmp_path / "old") as old, SiteEtcd(tmp_path / "new") as new:
        cluster = start_cluster(5, *SMALL, *old.flags)
        cluster.down()
        if copy == "snapshot":
            old.back_up()
            shutil.copy(tmp_path / "old/backup", tmp_path / "new/backup")
            new.restore()
        else:
            new.kill(0)
            shutil.rmtree(new.data_dir(0))
            subprocess.run(["cp", "-a", old.data_dir(0), new.data_dir(0)], check=True)
            new.start()

        def move(source, target, *node_ids):
            for node_id in node_ids:
                file = cluster.dir / "nodes" / node_id / "cluster.toml"
                file.write_text(file.read_text().replace(source.urls[0], target.urls[0]))
            restart_together(cluster, *node_ids)

        move(old, new, "n0", "n1", "n2", "n3", "n4")
        wait_until(lambda: cluster("ls").code == 0, "every node has moved")
        before = cluster.run(HELLO)
        sender(cluster)(signal.SIGSTOP, "n3", "n4")
        move(new, old, "n0", "n1", "n2")
        await_census(cluster, "n3, n4")
        assert_refused(cluster, "submit", HELLO, naming="n3, n4")
        move(new, old, "n3", "n4")
        wait_until(lambda: cluster("ls").code == 0, "every node has moved back")
        assert_kept(cluster, before, cluster.run(HELLO))


def test_an_etcd_that_starts_over_on_an_empty_disk_does_not_pass_for_a_new_cluster(start_cluster):
    cluster = start_cluster(5, *SMALL)
    before, send = cluster.run(HELLO), sender(cluster)
    send(signal.SIGSTOP, "n1", "n2", "n3", "n4")
    cluster.destroy("n0")
    cluster.restart("n0")
    cluster.check("cluster", "recover")
    assert_no_change(cluster, "add", "--nodes", 2, naming="n1, n2, n3, n4")
    await_census(cluster, "n1, n2, n3, n4")
    assert_refused(cluster, "submit", HELLO, naming="n1, n2, n3, n4")
    send(signal.SIGCONT, "n1", "n2", "n3", "n4")
    wait_until(lambda: cluster("ls").code == 0, "every node has been heard", timeout_s=90)
    assert_kept(cluster, before, cluster.run(HELLO))


def test_one_recover_is_enough_for_an_empty_disk_among_three(start_cluster):
    """H947."""
    cluster = start_cluster(3, *SMALL)
    before, send = cluster.run(HELLO), sender(cluster)
    send(signal.SIGSTOP, "n1", "n2")
    cluster.destroy("n0")
    cluster.restart("n0")
    cluster.check("cluster", "recover")
    assert cluster("submit", HELLO).code == 4
    send(signal.SIGCONT, "n1", "n2")
    wait_until(lambda: cluster("ls").code == 0, "every node has been heard", timeout_s=90)
    assert_kept(cluster, before, cluster.run(HELLO))


def test_members_that_are_away_after_recover_are_not_drained_and_are_still_waited_for(start_cluster):
    cluster = start_cluster(7, *SMALL)
    for node_id in "n0", "n1", "n2":
        cluster.kill(node_id)
    cluster.check("cluster", "recover")
    assert_no_change(cluster, "drain", "--node", "n0,n1", naming="n0, n1, n2")
    assert_refused(cluster, "submit", HELLO, naming="n0, n1, n2")


def test_replace_after_recover_does_not_remove_the_last_holder_of_a_run(start_cluster):
    cluster = start_cluster(3, *SMALL)
    before = cluster.run(HELLO)
    cluster.down()
    for node_id in "n0", "n1":
        for folder in "vault", "input-logs":
            shutil.rmtree(cluster.dir / "nodes" / node_id / "data" / folder)
    restart_together(cluster, "n0", "n1")
    cluster.check("cluster", "recover")
    replacing = cluster.start("cluster", "replace", "--node", "n2")
    said = lambda: replacing.text_so_far("stderr")
    wait_until(lambda: "n2 is removed" in said() or "may have the last copy" in said(), "it has decided", timeout_s=90)
    cluster.restart("n2")
    assert replacing.wait(90).code == 0
    assert_kept(cluster, before)


def test_replace_after_recover_spares_the_last_holder_beside_two_old_disks(start_cluster):
    cluster = start_cluster(3, *SMALL)
    cluster.run(HELLO)
    put_back = back_up(cluster, ["n0", "n1"])
    before = cluster.run(HELLO)
    assert before.result["acknowledged"]
    cluster.down()
    put_back()
    restart_together(cluster, "n0", "n1")
    cluster.check("cluster", "recover")
    replacing = cluster.start("cluster", "replace", "--node", "n2")
    said = lambda: replacing.text_so_far("stderr")
    wait_until(lambda: "n2 is removed" in said() or "may have the last copy" in said(), "it has decided", timeout_s=90)
    assert "n2 is removed" not in said(), (said(), cluster("wait", before.result["run"]), cluster("ls"))
    cluster.restart("n2")
    assert replacing.wait(90).code == 0
    assert_kept(cluster, before)


def remove_the_last_holder_by_force(cluster):
    cluster.run(HELLO)
    put_back = back_up(cluster, ["n0", "n1"])
    before = cluster.run(HELLO)
    cluster.down()
    put_back()
    restart_together(cluster, "n0", "n1")
    cluster.check("cluster", "recover")
    return before, cluster("cluster", "remove", "--force", "--node", "n2")


def test_a_forced_removal_does_not_say_that_the_last_copy_can_be_deleted(start_cluster):
    _, removal = remove_the_last_holder_by_force(start_cluster(3, *SMALL))
    assert removal.code == 0 and "can be deleted" not in removal.stderr and "keep its data" in removal.stderr, removal


def test_a_node_that_was_removed_by_force_gives_back_the_last_copy(start_cluster):
    cluster = start_cluster(3, *SMALL)
    before, _ = remove_the_last_holder_by_force(cluster)
    assert cluster("cluster", "add").code == 0
    others = listed(cluster)
    (copy,) = cluster.check("import", data_of(cluster, "n2")).split()
    after = cluster.wait(copy)
    assert after.answer == before.answer and after.result["acknowledged"], after
    assert cluster.check("import", data_of(cluster, "n2")).split() == [copy] != [before.result["run"]]
    assert listed(cluster).keys() == {*others, copy}


def test_replace_spares_the_last_holder_of_a_run_whose_entry_is_damaged(start_cluster, tmp_path):
    with SiteEtcd(tmp_path / "etcd") as site:
        cluster = start_cluster(3, *SMALL, *site.flags)
        before = cluster.run("--name", "a needle", HELLO)
        assert before.result["acknowledged"]
        add_bystander(cluster)
        for node_id in "n0", "n1", "n2":
            cluster.kill(node_id)
        site.damage(0, b"a needle")
        for node_id in "n0", "n1":
            for folder in "vault", "input-logs":
                shutil.rmtree(cluster.dir / "nodes" / node_id / "data" / folder)
        restart_together(cluster, "n0", "n1")
        replacing = cluster.start("cluster", "replace", "--node", "n2")
        said = lambda: replacing.text_so_far("stderr")
        wait_until(lambda: "n2 is removed" in said() or "is damaged" in said(), "it has decided", timeout_s=90)
        assert "n2 is removed" not in said()
        cluster.restart("n2")
        assert replacing.wait(90).code == 0
        assert_kept(cluster, before)


def test_neither_a_job_nor_a_node_is_taken_beside_two_old_members_of_three(start_cluster):
    cluster = start_cluster(3, *SMALL)
    cluster.run(HELLO)
    send = sender(cluster)
    send(signal.SIGSTOP, "n1", "n2")
    cluster.check("cluster", "recover")
    assert_no_change(cluster, "add", "--nodes", 4, naming="n1, n2")
    assert_refused(cluster, "submit", HELLO, naming="n1, n2")


@pytest.mark.skipif(not can_cut(), reason="needs root, and nftables")
def test_a_member_that_still_runs_the_old_log_is_waited_for_though_its_node_is_heard(tmp_path):
    with HalfWorkingCluster(tmp_path / "c", own_network=True) as cluster:
        cluster.up(8, *SMALL)
        cluster.run(HELLO)
        send, third = sender(cluster), cluster.node("n2")["pid"]
        send(signal.SIGSTOP, "n2", "n3", "n4")
        cluster.isolate("n3")
        cluster.isolate("n4")
        cluster.cut(["n0", "n1"], ["n2"])  # It still reaches their etcd.
        cluster.cut(["n2"], ["n0", "n1"])
        wait_until(lambda: "has started over" in cluster("cluster", "recover").stderr, "etcd has started over")
        send(signal.SIGCONT, "n2")
        job = next((job for job in (cluster.run(HELLO) for _ in range(2)) if job.code == 0), None)
        if job is None:
            return
        send(signal.SIGKILL, "n0", "n1", "n5", "n6", "n7")
        os.kill(third, signal.SIGSTOP)  # Its member goes on.
        cluster.mend_network()
        send(signal.SIGCONT, "n3", "n4")
        assert 2 not in [cluster("wait", job.result["run"][:8]).code for _ in range(2)]


def test_an_empty_disk_does_not_make_another_etcd_of_the_sites_pass_for_the_same(start_cluster, tmp_path):
    with SiteEtcd(tmp_path / "old") as old, SiteEtcd(tmp_path / "new") as new:
        cluster = start_cluster(5, *SMALL, *old.flags)
        cluster.run(HELLO)
        cluster.down()  # They could as well be running on the old one, out of reach.
        shutil.rmtree(cluster.dir / "nodes/n0/data")
        for file in cluster.dir / "cluster.toml", cluster.dir / "nodes/n0/cluster.toml":
            file.write_text(file.read_text().replace(old.urls[0], new.urls[0]))
        cluster.restart("n0")
        cluster.check("cluster", "recover")
        assert_no_change(cluster, "add", "--nodes", 2, naming="n1, n2, n3, n4")
        await_census(cluster, "n1, n2, n3, n4")
        assert_refused(cluster, "submit", HELLO, naming="n1, n2, n3, n4")


@pytest.mark.skipif(not can_cut(), reason="needs root, and nftables")
def test_a_member_that_is_still_the_only_voter_denies_no_run_of_a_second_recovery(tmp_path):
    with HalfWorkingCluster(tmp_path / "c", own_network=True) as cluster:
        cluster.up(5, *SMALL)
        cluster.run(HELLO)
        cluster.down()
        others = "n1", "n2", "n3", "n4"
        for node_id in others:
            shutil.rmtree(cluster.dir / "nodes" / node_id / "data/etcd")
        cluster.close_peer_port("n0")  # So that the others take long to rejoin.
        restart_together(cluster, "n0", *others)
        wait_until(lambda: "has started over" in cluster("cluster", "recover").stderr, "etcd has started over")
        if all(cluster("ls").code != 0 for _ in range(3)):
            return
        send = sender(cluster)
        send(signal.SIGSTOP, "n0")
        cluster.isolate("n0")
        wait_until(lambda: "has started over" in cluster("cluster", "recover").stderr, "it has started over again")
        job = next((job for job in (cluster.run(HELLO) for _ in range(2)) if job.code == 0), None)
        if job is None:
            return
        send(signal.SIGKILL, *others)
        send(signal.SIGCONT, "n0")
        cluster.mend_network()
        assert 2 not in [cluster("wait", job.result["run"][:8]).code for _ in range(2)]


def test_a_key_that_is_wrong_in_its_prefix_hides_no_run_from_remove(start_cluster, tmp_path):
    with SiteEtcd(tmp_path / "etcd") as site:
        cluster = start_cluster(3, *SMALL, *site.flags)
        before = cluster.run(HELLO)
        cluster.check("cluster", "add")
        for node_id in "n0", "n1", "n2":
            cluster.kill(node_id)
        site.damage(0, key_of(before.result["run"]))
        site.kill(0)
        site.start()
        for node_id in "n0", "n1":
            shutil.rmtree(cluster.dir / "nodes" / node_id / "data/vault")
        restart_together(cluster, "n0", "n1")
        refused = cluster("cluster", "remove", "--node", "n2")
        assert refused.code == 4 and "n2" in refused.stderr, refused
        cluster.restart("n2")
        wait_until(lambda: cluster("cluster", "remove", "--node", "n2").code == 0, "it is removed", timeout_s=90)
        assert_kept(cluster, before)


def test_a_change_that_etcd_forgot_does_not_keep_a_node_from_the_next(start_cluster, tmp_path):
    with SiteEtcd(tmp_path / "etcd") as site:
        cluster = start_cluster(4, *SMALL, *site.flags)
        send, saved = sender(cluster), cluster.dir / "nodes/n3/data/cluster.toml"
        send(signal.SIGKILL, "n0", "n1", "n2")
        site.back_up()
        in_the_way = cluster.dir / "users/nobody/cluster.toml"  # The command fails between etcd and its own folder.
        in_the_way.mkdir(parents=True)
        failed = cluster("cluster", "retain", "--days", 1)
        assert failed.code != 0 and "nobody" in failed.stderr, failed
        shutil.rmtree(in_the_way.parent)
        wait_until(lambda: saved.exists() and "generation" in saved.read_text(), "n3 has the change")
        send(signal.SIGKILL, "n3")  # `status` would bring the folder up to date.
        for node_id in "n0", "n1", "n2":
            shutil.copy(cluster.dir / "cluster.toml", cluster.dir / "nodes" / node_id)
        site.restore()
        restart_together(cluster, "n0", "n1", "n2")
        cluster.check("cluster", "recover")
        assert_no_change(cluster, "retain", "--days", 90, naming="n3")
        cluster.restart("n3")
        cluster.check("cluster", "retain", "--days", 90)
        assert tomllib.loads(saved.read_text())["keep_ok_seconds"] == 90 * 24 * 3600
        checksum = lambda file: tomllib.loads(file.read_text())["checksum"]
        assert checksum(saved) == checksum(cluster.dir / "cluster.toml")


def test_blank_nodes_take_no_job_on_an_etcd_that_the_others_have_left(start_cluster, tmp_path):
    with SiteEtcd(tmp_path / "old") as old, SiteEtcd(tmp_path / "new") as new:
        cluster = start_cluster(6, *SMALL, *old.flags)
        cluster.run(HELLO)
        cluster.down()
        files = [cluster.dir / "nodes" / f"n{number}" / "cluster.toml" for number in range(6)]
        for file in files:
            file.write_text(file.read_text().replace(old.urls[0], new.urls[0]))
        restart_together(cluster, *(file.parent.name for file in files))
        wait_until(lambda: cluster("ls").code == 0, "every node has moved")
        cluster.down()
        for file in files[:3]:
            shutil.rmtree(file.parent / "data")
            file.write_text(file.read_text().replace(new.urls[0], old.urls[0]))
        restart_together(cluster, "n0", "n1", "n2")
        cluster.check("cluster", "recover")
        await_census(cluster, "n3, n4, n5")
        assert_refused(cluster, "submit", HELLO, naming="n3, n4, n5")


def test_a_blank_node_takes_no_job_on_an_etcd_that_the_others_left_before_it_first_came(start_cluster, tmp_path):
    with SiteEtcd(tmp_path / "old") as old, SiteEtcd(tmp_path / "new") as new:
        cluster = start_cluster(4, *SMALL, *new.flags)
        cluster.down()
        folders = [cluster.dir / "nodes" / f"n{number}" for number in range(4)]

        def move(source, target, *moved):
            for file in (folder / "cluster.toml" for folder in (cluster.dir, *moved)):
                file.write_text(file.read_text().replace(source.urls[0], target.urls[0]))

        for folder in folders:  # So the cluster is new on the old one.
            shutil.rmtree(folder / "data")
        move(new, old, *folders)
        restart_together(cluster, "n1", "n2", "n3")
        await_census(cluster, "n0")
        cluster.down()
        move(old, new, *folders)
        restart_together(cluster, "n0", "n1", "n2", "n3")
        wait_until(lambda: cluster("ls").code == 0, "every node has moved")
        cluster.down()
        shutil.rmtree(folders[0] / "data")
        move(new, old, folders[0])
        cluster.restart("n0")
        cluster.check("cluster", "recover")
        assert_no_change(cluster, "add", "--nodes", 2, naming="n1, n2, n3")
        await_census(cluster, "n1, n2, n3")
        assert_refused(cluster, "submit", HELLO, naming="n1, n2, n3")


def test_a_purged_run_and_a_removed_one_stay_gone_when_etcd_is_restored(start_cluster, tmp_path):
    with SiteEtcd(tmp_path / "etcd") as site:
        cluster = start_cluster(3, *SMALL, *site.flags)
        purged, removed, kept = (cluster.run(HELLO).result["run"] for _ in range(3))
        site.back_up()
        cluster.check("rm", removed)
        cluster.check("rm", purged)
        cluster.check("bin", "purge", purged)
        # The holders hear of the two in order, and a little later.
        wait_until(lambda: len(list(cluster.dir.glob(f"nodes/*/data/tombstones/{purged}"))) == 3, "they have let go", timeout_s=20)
        site.restore()
        wait_until(lambda: cluster("ls").code == 0, "every node has been heard")
        assert list(listed(cluster)) == [kept]
        assert [run["run"] for run in json.loads(cluster.check("bin", "list", "--json"))] == [removed]


def test_a_weight_outlasts_a_restore_of_etcd(start_cluster, tmp_path):
    with SiteEtcd(tmp_path / "etcd") as site:
        cluster = start_cluster(1, *SMALL, *site.flags)
        site.back_up()
        before = cluster.check("cluster", "weights", "--user", "bob", "--weight", 3)
        site.restore()
        wait_until(lambda: cluster("ls").code == 0, "the node has been heard")
        assert cluster.check("cluster", "weights") == before


def test_weights_that_etcd_forgot_come_back_with_their_node_and_undo_no_later_one(start_cluster, tmp_path):
    with SiteEtcd(tmp_path / "etcd") as site:
        cluster = start_cluster(2, *SMALL, *site.flags)
        weigh = lambda user, weight: cluster.check("cluster", "weights", "--user", user, "--weight", weight)
        weigh("ann", 2)
        site.back_up()
        cluster.kill("n0")
        weigh("ann", 1), weigh("bob", 3), weigh("carol", 4)
        cluster.kill("n1")
        site.restore()
        cluster.restart("n0")
        cluster.check("cluster", "recover")
        assert_cannot_tell(cluster, [("cluster", "weights")], naming="n1")
        weigh("carol", 5)
        cluster.restart("n1")
        wait_until(lambda: cluster("ls").code == 0, "every node has been heard")
        assert json.loads(cluster.check("cluster", "weights", "--json")) == {"bob": 3, "carol": 5}


def test_a_retention_and_a_weight_that_are_damaged_beyond_their_checksums_are_put_back(start_cluster, tmp_path):
    with SiteEtcd(tmp_path / "etcd") as site:
        cluster = start_cluster(1, *SMALL, *site.flags)
        cluster.check("cluster", "retain", "--days", 30)
        before = cluster.check("cluster", "weights", "--user", "bob", "--weight", 3)
        for key_end in b"/retention/ok", b"/weights/bob":
            site.damage_value(key_end, wrong_bytes=2)
        assert "kept for 3 days" in cluster.check("cluster", "retain", "--days", 3)
        assert cluster.check("cluster", "weights") == before


def test_a_change_of_the_bins_time_does_not_undo_a_retention_that_etcd_forgot(start_cluster, tmp_path):
    with SiteEtcd(tmp_path / "etcd") as site:
        cluster = start_cluster(2, *SMALL, *site.flags)
        cluster.check("cluster", "retain", "--days", 1, "--not-ok-days", 1)
        first = (cluster.dir / "cluster.toml").read_text()
        site.back_up()
        cluster.kill("n0")
        cluster.check("cluster", "retain", "--days", 30, "--not-ok-days", 30)
        cluster.kill("n1")
        site.restore()
        for copy in cluster.dir.glob("**/cluster.toml"):
            copy.write_text(first)
        cluster.restart("n0")
        cluster.check("cluster", "recover")
        assert_no_change(cluster, "retain", "--bin-days", 14, naming="n1")
        cluster.restart("n1")
        cluster.check("cluster", "retain", "--bin-days", 14)
        wait_until(lambda: cluster("ls").code == 0, "every node has been heard")
        assert json.loads(cluster.check("cluster", "retain", "--json")) == {"days": 30, "not_ok_days": 30, "bin_days": 14, "files_days": 0}


def test_a_weight_that_an_earlier_release_has_ended_is_not_put_back(start_cluster, tmp_path):
    with SiteEtcd(tmp_path / "etcd") as site:
        cluster = start_cluster(1, *SMALL, *site.flags)
        cluster.check("cluster", "weights", "--user", "bob", "--weight", 3)
        site.delete(next(key for key in site.keys() if key.endswith("/weights/bob")))  # That is how it sets 1.
        cluster.check("cluster", "weights", "--user", "ann", "--weight", 2)
        assert json.loads(cluster.check("cluster", "weights", "--json")) == {"ann": 2}


def test_a_removal_that_etcd_forgot_outlasts_a_holder_that_missed_it_and_is_heard_first(start_cluster, tmp_path):
    with SiteEtcd(tmp_path / "etcd") as site:
        cluster = start_cluster(3, *SMALL, *site.flags)
        runs = {cluster.run(HELLO).result["run"] for _ in range(3)}
        site.back_up()
        cluster.kill("n2")
        for run in runs:
            cluster.check("rm", run)
        cluster.down()
        site.restore()
        cluster.restart("n2")
        cluster.check("cluster", "recover")
        await_census(cluster, "n0, n1")
        restart_together(cluster, "n0", "n1")
        wait_until(lambda: cluster("ls").code == 0, "every node has been heard")
        assert {entry["run"] for entry in json.loads(cluster.check("bin", "list", "--json"))} == runs


def test_a_purge_that_no_holder_heard_of_outlasts_a_restore_of_etcd(start_cluster, tmp_path):
    with SiteEtcd(tmp_path / "etcd") as site:
        cluster = start_cluster(3, *SMALL, *site.flags)
        run = cluster.run(HELLO).result["run"]
        cluster.check("cluster", "add")
        cluster.check("rm", run)
        site.back_up()
        sender(cluster)(signal.SIGKILL, "n0", "n1", "n2")
        cluster.check("bin", "purge", run)
        cluster.kill("n3")
        site.restore()
        restart_together(cluster, "n0", "n1", "n2", "n3")
        wait_until(lambda: cluster("ls").code == 0, "every node has been heard")
        assert json.loads(cluster.check("bin", "list", "--json")) == []


@pytest.mark.parametrize("change", ["add", "remove"])
def test_a_change_outlasts_more_changes_that_etcd_forgot(start_cluster, tmp_path, change):
    with SiteEtcd(tmp_path / "etcd") as site:
        cluster = start_cluster(4, *SMALL, *site.flags)
        file = cluster.dir / "cluster.toml"
        first = file.read_text()
        site.back_up()
        for days in 1, 2, 3:
            cluster.check("cluster", "retain", "--days", days)
        forgotten = file.read_text()
        cluster.down()
        site.restore()
        for copy in cluster.dir.glob("**/cluster.toml"):
            copy.write_text(first)
        cluster.up(4)
        cluster.check("cluster", change, *(["--node", "n3"] if change == "remove" else []))
        nodes = [node["id"] for node in cluster.nodes()]
        file.write_text(forgotten)  # As in the first copy of the administrator's folder.
        wait_until(lambda: cluster("cluster", "retain").code == 0, "that has been put back")
        saved = cluster.dir / "nodes/n0/data/cluster.toml"
        wait_until(lambda: tomllib.loads(saved.read_text())["generation"] >= 3, "n0 has it")
        assert [node["id"] for node in cluster.nodes()] == nodes


def test_two_paused_members_on_one_host_can_both_lose_their_seats(start_cluster):
    cluster = start_cluster(7, *SMALL)
    sender(cluster)(signal.SIGSTOP, "n1", "n2")
    draining = cluster.start("cluster", "drain", "--node", "n1,n2")
    is_in_use = lambda: "the port is in use" in cluster.node_logs()
    have_moved = lambda: draining.text_so_far("stderr").count("now runs a member") == 2
    wait_until(lambda: is_in_use() or have_moved(), "their seats have moved", timeout_s=90)
    assert not is_in_use()


def forget_changes(cluster, site, changes, knowing):
    """Only the nodes `knowing` hear of the changes, and they go down. etcd, and the folder, go back to before them."""
    others = [node["id"] for node in cluster.nodes() if node["id"] not in knowing]
    first = (cluster.dir / "cluster.toml").read_text()
    site.back_up()
    for node_id in others:
        cluster.kill(node_id)
    for change in changes:
        cluster.check("cluster", *change)
    cluster.down()
    site.restore()
    for folder in cluster.dir, *(cluster.dir / "nodes" / node_id for node_id in others):
        (folder / "cluster.toml").write_text(first)
    restart_together(cluster, *others)
    cluster.check("cluster", "recover")


def test_two_folders_do_not_give_one_id_to_two_hosts(start_cluster, tmp_path):
    with SiteEtcd(tmp_path / "etcd") as site:
        cluster = start_cluster(4, *SMALL, *site.flags)
        host = cluster.node("n0")["address"].split(":")[0]
        forget_changes(cluster, site, [("add", "--hosts", f"{host}:25100", *SMALL)], knowing=["n3"])
        assert_no_change(cluster, "add", "--hosts", f"{host}:25200", naming="n3")
        cluster.start("node", "--config", cluster.dir / "nodes/n3/node.toml")
        cluster.start("node", "--config", cluster.dir / "nodes/n4/node.toml")
        assert cluster.check("cluster", "add", "--hosts", f"{host}:25200") == "n5\n"


def test_a_forced_removal_and_the_changes_that_etcd_forgot_both_hold(start_cluster, tmp_path):
    with SiteEtcd(tmp_path / "etcd") as site:
        cluster = start_cluster(6, *SMALL, *site.flags)
        changes = [("drain", "--node", "n0"), *(("retain", "--days", days) for days in (30, 20, 10))]
        forget_changes(cluster, site, changes, knowing=["n3", "n4", "n5"])
        cluster.check("cluster", "remove", "--force", "--node", "n5")
        running = [cluster.start("node", "--config", cluster.dir / "nodes" / name / "node.toml") for name in ("n3", "n4")]
        wait_until(lambda: cluster("ls").code == 0, "every node has been heard")
        assert json.loads(cluster.check("cluster", "retain", "--json"))["days"] == 10
        assert {node["id"]: node["draining"] for node in cluster.nodes()} == {f"n{index}": index == 0 for index in range(5)}
        assert all(node.process.poll() is None for node in running) and cluster.run(HELLO).result["acknowledged"]


def test_a_cluster_of_three_goes_on_after_two_are_lost_for_good(start_cluster):
    cluster = start_cluster(3, *SMALL)
    before = cluster.run(HELLO)
    cluster.destroy("n1")
    cluster.destroy("n2")
    cluster.check("cluster", "recover")
    removal = cluster("cluster", "remove", "--force", "--node", "n1,n2")
    assert removal.code == 0 and "tine cluster add" in removal.stderr, removal
    assert cluster("submit", HELLO).code == 4
    cluster.down()
    cluster.restart("n0")
    cluster.check("cluster", "recover")
    assert cluster.check("cluster", "add", "--nodes", 2).split() == ["n3", "n4"]
    assert [node["id"] for node in cluster.nodes() if node["etcd"]] == ["n0", "n3", "n4"]
    wait_until(lambda: cluster.wait(before.result["run"]).result["replicas"] == ["n0", "n3", "n4"], "it is repaired")
    assert_kept(cluster, before, cluster.run(HELLO))
