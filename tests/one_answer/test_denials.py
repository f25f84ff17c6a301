"""Rule 19: the cluster says that there is no such run only if it knows, and no one fault stops it for good."""

import itertools
import json
import os
import re
import shutil
import signal
import time
import tomllib

import pytest

from harness.build import REPO
from harness.etcd import Member, SiteEtcd, key_of
from harness.forgetting import add_bystander, all_ready, assert_cannot_tell, assert_kept, back_up, data_of, listed, restart_together, restore_without
from harness.grown import Growing
from harness.processes import wait_until


@pytest.fixture
def stamped(compile_program):
    return compile_program(REPO / "tests/faults/stamped.cc")


def empty(site):
    site.kill(0)
    shutil.rmtree(site.data_dir(0))
    site.start()


def test_two_old_disks_of_four_do_not_outvote_the_node_that_knows(start_cluster, stamped):
    cluster = start_cluster(4, "--slots", 1)
    cluster.kill("n0")
    restore = back_up(cluster, ["n1", "n2"])
    before = cluster.run(stamped, "--", 0)
    cluster.down()
    restore()
    restart_together(cluster, "n0", "n1", "n2")
    assert_cannot_tell(cluster, [("wait", before.result["run"]), ("ls",)], naming="n3")
    cluster.restart("n3")
    assert_kept(cluster, before)


def test_a_dead_node_of_four_is_removed(start_cluster, stamped):
    cluster = start_cluster(4, "--slots", 1)
    before = cluster.run(stamped, "--", 0)
    cluster.destroy("n1")
    cluster.check("cluster", "remove", "--node", "n1")
    assert [node["id"] for node in cluster.nodes() if node["etcd"]] == ["n0", "n2", "n3"]
    assert_kept(cluster, before, cluster.run(stamped, "--", 0))


def test_empty_disks_do_not_take_an_emptied_etcd_for_a_new_cluster(start_cluster, stamped, tmp_path):
    with SiteEtcd(tmp_path / "etcd") as site:
        cluster = start_cluster(3, "--slots", 1, *site.flags)
        before = cluster.run(stamped, "--", 0)
        wait_until((data_of(cluster, "n2") / "era").exists, "n2 remembers the era")
        cluster.down()
        empty(site)
        for node_id in ("n0", "n1"):
            shutil.rmtree(data_of(cluster, node_id))
        restart_together(cluster, "n0", "n1")
        assert_cannot_tell(cluster, [("wait", before.result["run"]), ("ls",)], naming="n2")
        cluster.restart("n2")
        assert_kept(cluster, before)


def found_anew(cluster):
    """An administrator's mistake, without which the emptied n0 would not start."""
    cluster.check("node", "--config", cluster.dir / "nodes/n0/node.toml", "--found")


def test_a_client_passes_over_an_emptied_node_that_takes_itself_for_the_whole_cluster(start_cluster, stamped):
    """Its host has the configuration from before the cluster grew."""
    growing = Growing(start_cluster, 1, 2, "--slots", 1)
    cluster = growing.cluster
    original = (file := cluster.dir / "nodes/n0/cluster.toml").read_text()
    growing.grow()
    before = cluster.run(stamped, "--", 0)
    cluster.destroy("n0")
    # With another port for its etcd, no other node comes across that.
    port = original.split('client = ')[1].split("\n")[0].strip("'\"").split(":")[1]
    file.write_text(original.replace(f":{port}", f":{int(port) + 50}"))
    found_anew(cluster)
    cluster.start("node", "--config", file.with_name("node.toml"))
    wait_until(lambda: cluster.node("n0")["ready"], "it has founded an etcd of its own")
    assert_kept(cluster, *[before] * 20)


def test_a_client_does_not_believe_such_a_node_when_it_is_the_only_one_up(start_cluster, stamped):
    growing = Growing(start_cluster, 1, 2, "--slots", 1)
    cluster = growing.cluster
    original = (file := cluster.dir / "nodes/n0/cluster.toml").read_text()
    growing.grow()
    before = cluster.run(stamped, "--", 0)
    cluster.down()
    shutil.rmtree(data_of(cluster, "n0"))
    file.write_text(original)
    found_anew(cluster)
    cluster.restart("n0")
    assert_cannot_tell(cluster, [("wait", before.result["run"]), ("ls",), ("submit", stamped, "--", 0)], naming="n0")
    restart_together(cluster, "n1", "n2")
    assert_kept(cluster, before)


def on_other_hosts(cluster, *node_ids):
    """Gives these nodes a cluster.toml that the administrator's commands do not reach. Returns a user's folder of which
    the same is true."""
    for node_id in node_ids:
        folder = cluster.dir / "nodes" / node_id
        shutil.copy(folder / "cluster.toml", folder / "given.toml")
        (folder / "node.toml").write_text((folder / "node.toml").read_text() + '\ncluster = "given.toml"\n')
        cluster.restart(node_id)
    user = cluster.new_folder()
    shutil.copy(cluster.dir / "cluster.toml", user)
    shutil.copytree(cluster.dir / "credentials", user / "credentials")
    return user


def await_saved(cluster, *node_ids):
    generation = lambda folder: tomllib.loads((folder / "cluster.toml").read_text())["generation"]
    wait_until(lambda: all(generation(data_of(cluster, n)) == generation(cluster.dir) for n in node_ids), "they have saved it")


def test_an_emptied_first_node_remembers_that_the_cluster_has_grown(start_cluster, stamped, tine):
    growing = Growing(start_cluster, 1, 2, "--slots", 1)
    cluster = growing.cluster
    user = on_other_hosts(cluster, "n0")
    growing.grow()
    before = cluster.run(stamped, "--", 0)
    await_saved(cluster, "n0")
    cluster.down()
    shutil.rmtree(data_of(cluster, "n0"))
    cluster.restart("n0")
    assert tine("wait", "--cluster", user, before.result["run"]).code == 4
    restart_together(cluster, "n1", "n2")
    wait_until(lambda: all_ready(cluster), "all are ready")
    assert tine("wait", "--cluster", user, before.result["run"]).code == 0


def test_an_emptied_first_node_with_its_first_configuration_denies_no_run_to_a_user_who_knows_no_better(start_cluster, stamped, tine):
    growing = Growing(start_cluster, 1, 2, "--slots", 1)
    cluster = growing.cluster
    user = on_other_hosts(cluster)
    original = (file := cluster.dir / "nodes/n0/cluster.toml").read_text()
    growing.grow()
    run = cluster.run(stamped, "--", 0).result["run"]
    cluster.down()
    shutil.rmtree(data_of(cluster, "n0"))
    file.write_text(original)
    found_anew(cluster)
    cluster.restart("n0")
    wait_until(lambda: tine("ls", "--cluster", user).code == 0, "it has founded an etcd of its own")
    for verb in ("wait", "logs", "steps", "replay", "cancel", "rm"):
        outcome = tine(verb, "--cluster", user, run)
        assert outcome.code == 4 and "cannot tell" in outcome.stderr, outcome
    never_made = run[:-1] + ("1" if run[-1] == "0" else "0")
    assert tine("wait", "--cluster", user, never_made).code == 2


def test_two_disks_from_before_a_cluster_of_three_grew_are_no_quorum(start_cluster, stamped, tine):
    cluster = start_cluster(3, "--slots", 1)
    user = on_other_hosts(cluster, "n0", "n1", "n2")
    cluster.kill("n2")
    restore = back_up(cluster, ["n0", "n1"])
    cluster.check("cluster", "replace", "--node", "n2")
    before = cluster.run(stamped, "--", 0)
    await_saved(cluster, "n0", "n1")
    cluster.down()
    restore()
    cluster.start("node", "--config", cluster.dir / "nodes/n2/node.toml")  # Nobody has told it that it was removed.
    restart_together(cluster, "n0", "n1")
    for command in ("wait", before.result["run"]), ("ls",):
        assert tine(*command, "--cluster", user).code == 4


def remove_and_await(cluster, run, *holders):
    wait_until(lambda: not list(cluster.dir.glob("nodes/*/data/input-logs/*")), "the holders have reviewed the run")
    index = lambda holder: [file.read_bytes() for file in sorted(data_of(cluster, holder).glob("vault/index.db*"))]
    unbinned = {holder: index(holder) for holder in holders}
    cluster.check("rm", run)
    wait_until(lambda: all(index(holder) != unbinned[holder] for holder in holders), "they have heard")


def test_a_holder_that_missed_a_restore_does_not_mend_the_entry_by_itself(start_cluster, stamped, tmp_path):
    with SiteEtcd(tmp_path / "etcd") as site:
        cluster = start_cluster(3, "--slots", 1, *site.flags)
        before = cluster.run("--name", "a needle", stamped, "--", 0)
        add_bystander(cluster)
        remove_and_await(cluster, run := before.result["run"], "n0")
        cluster.kill("n0")
        restore_without(cluster, run, "n0")
        for node_id in ("n1", "n2"):
            cluster.kill(node_id)
        site.damage(0, b"a needle")
        cluster.restart("n0")
        for _ in range(2):
            assert cluster.wait(run).code == 4
        assert f"run {run}: its entry in etcd is damaged" in (cluster.dir / "nodes/n0/log").read_text()
        cluster.restart("n1")
        wait_until(lambda: cluster.wait(run).code != 4, "it has been mended")
        assert_kept(cluster, before)


def test_a_restore_from_the_bin_is_not_confirmed_until_holders_have_saved_it(start_cluster, stamped, tmp_path):
    with SiteEtcd(tmp_path / "etcd") as site:
        cluster = start_cluster(3, "--slots", 1, *site.flags)
        before = cluster.run(stamped, "--", 0)
        cluster.check("cluster", "add")  # n3 has no copy.
        remove_and_await(cluster, run := before.result["run"], "n0", "n1", "n2")
        for node_id in ("n0", "n1", "n2"):
            cluster.kill(node_id)
        assert cluster("bin", "restore", run).code == 4
        restart_together(cluster, "n0", "n1", "n2")
        cluster.check("bin", "restore", run)
        cluster.down()
        empty(site)
        restart_together(cluster, "n0", "n1", "n2", "n3")
        wait_until(lambda: cluster("ls").code == 0, "every node has been heard", timeout_s=60)
        assert_kept(cluster, before)


def test_a_holder_that_missed_a_restore_from_the_bin_does_not_deny_the_run(start_cluster, stamped):
    cluster = start_cluster(3, "--slots", 1)
    run = cluster.run(stamped, "--", 0).result["run"]
    index = lambda: [file.read_bytes() for file in sorted(data_of(cluster, "n2").glob("vault/index.db*"))]
    wait_until(lambda: not list(cluster.dir.glob("nodes/*/data/input-logs/*")), "the holders have reviewed the run")
    unbinned = index()
    cluster.check("rm", run)
    wait_until(lambda: index() != unbinned, "n2 has heard")
    cluster.kill("n2")
    restore_without(cluster, run, "n2")
    for node_id in ("n0", "n1"):
        cluster.kill(node_id)
    cluster.restart("n2")
    assert cluster.wait(run).code in (0, 4)


def test_a_backup_from_when_a_run_was_in_the_bin_does_not_deny_it(start_cluster, stamped, tmp_path):
    with SiteEtcd(tmp_path / "etcd") as site:
        cluster = start_cluster(3, "--slots", 1, *site.flags)
        before = cluster.run(stamped, "--", 0)
        cluster.check("cluster", "add")  # n3 has no copy from which to put it back.
        cluster.check("rm", run := before.result["run"])
        site.back_up()
        cluster.check("bin", "restore", run)
        assert_kept(cluster, before)
        for node_id in ("n0", "n1", "n2"):
            cluster.kill(node_id)
        assert cluster("ls").code == 0  # So that n3 has seen a write that the backup lacks.
        site.restore()
        wait_until(lambda: "etcd has gone back" in cluster.node_logs(), "n3 has noticed")
        assert_cannot_tell(cluster, [("wait", run)], naming="n0, n1, n2")


def test_a_job_that_was_refused_as_too_large_does_not_hold_up_the_census(start_cluster, stamped, tmp_path):
    with SiteEtcd(tmp_path / "etcd") as site:
        cluster = start_cluster(3, "--slots", 1, *site.flags)
        before = cluster.run(stamped, "--", 0)
        refused = cluster("submit", stamped, "--", *["x" * 100_000] * 6)
        assert refused.code == 2 and "512 KiB" in refused.stderr, refused
        empty(site)
        wait_until(lambda: cluster("ls").code == 0, "every node has been heard", timeout_s=60)
        assert listed(cluster) == {before.result["run"]: ("ok", True)}


def test_a_damaged_record_of_the_era_is_replaced(start_cluster, stamped):
    """On every member, as after `recover` from one that had a wrong byte."""
    cluster = start_cluster(3, "--slots", 1)
    before, member = cluster.run(stamped, "--", 0), Member(cluster, "n0")
    key, value = member.get(b"/tine/era")
    member.put(key, bytes([value[0] ^ 1]) + value[1:])
    wait_until(lambda: cluster("ls").code == 0, "it has been replaced", timeout_s=60)
    assert_kept(cluster, before, cluster.run(stamped, "--", 0))


def break_the_best_database(cluster):
    """Leaves n0 and n1 running, and n1 with the only log that is of any use."""
    cluster.kill("n1")
    charter = data_of(cluster, "n0") / "etcd/charter"
    for _ in range(2):
        earlier = charter.read_bytes()
        wait_until(lambda: charter.read_bytes() != earlier, "n0's log is known to be at least as good as n1's")
    cluster.down()
    shutil.rmtree(data_of(cluster, "n2"))
    with open(data_of(cluster, "n0") / "etcd/data/member/snap/db", "r+b") as database:
        database.write(bytes(8192))
    restart_together(cluster, "n0", "n1")


def test_recover_passes_over_a_member_whose_database_is_broken(start_cluster, stamped):
    cluster = start_cluster(3, "--slots", 1)
    before = cluster.run(stamped, "--", 0)
    break_the_best_database(cluster)
    assert "from the log of n1" in cluster("cluster", "recover").stderr
    cluster.restart("n2")
    wait_until(lambda: all_ready(cluster), "all are ready")
    assert_kept(cluster, before, cluster.run(stamped, "--", 0))


def test_recover_does_not_order_a_member_again_as_it_gives_up_its_broken_database(start_cluster):
    cluster = start_cluster(3, "--slots", 1)
    break_the_best_database(cluster)
    recover = cluster.start("cluster", "recover")
    # While the command crawls, what n0 has said of itself goes stale.
    while "cannot start over from it" not in cluster.node_logs() and recover.process.poll() is None:
        recover.process.send_signal(signal.SIGSTOP)
        time.sleep(0.05)
        recover.process.send_signal(signal.SIGCONT)
        time.sleep(0.0005)
    assert "from the log of n1" in recover.wait().stderr


def test_a_wrong_key_in_a_sites_etcd_does_not_hide_a_run_of_an_earlier_era(start_cluster, stamped, tmp_path):
    with SiteEtcd(tmp_path / "etcd") as site:
        cluster = start_cluster(3, "--slots", 1, *site.flags)
        runs = [cluster.run(stamped, "--", 0).result["run"] for _ in range(10)]
        wait_until(lambda: not list(cluster.dir.glob("nodes/*/data/input-logs/*")), "the holders have reviewed the runs")
        site.back_up()
        cluster.run(stamped, "--", 0)
        site.restore()
        wait_until(lambda: "etcd has gone back" in cluster.node_logs() and cluster("ls").code == 0, "every node has been heard")
        site.compact()
        site.kill(0)
        database = site.data_dir(0) / "member/snap/db"
        database.write_bytes(database.read_bytes().replace(key := key_of(runs[0]), key.replace(b"runs", b"rtns")))
        site.start()
        listing = wait_until(lambda: cluster("ls").stdout, "it lists the runs", timeout_s=60)
        assert runs[0] in listing


def test_a_sites_etcd_that_is_restored_during_a_short_pause_is_not_believed(start_cluster, stamped, tmp_path):
    """No dial of theirs is refused, and they were not silent for long. They only find their connections closed."""
    with SiteEtcd(tmp_path / "etcd") as site:
        cluster = start_cluster(6, "--slots", 1, *site.flags)
        cluster.run(stamped, "--", 0)
        pids = {node["id"]: node["pid"] for node in cluster.nodes()}
        paused = [pids.pop(node_id) for node_id in ("n3", "n4", "n5")]
        site.back_up()
        for pid in paused:
            os.killpg(pid, signal.SIGSTOP)
        run = cluster.run(stamped, "--", 0).result["run"]
        for pid in pids.values():
            os.killpg(pid, signal.SIGKILL)
        site.restore()
        for pid in paused:
            os.killpg(pid, signal.SIGCONT)
        assert_cannot_tell(cluster, [("wait", run), ("ls",)], naming="n0, n1, n2")


def test_two_old_disks_do_not_mend_an_entry_as_it_was_in_the_bin(start_cluster, stamped, tmp_path):
    with SiteEtcd(tmp_path / "etcd") as site:
        cluster = start_cluster(3, "--slots", 1, *site.flags)
        before = cluster.run("--name", "a needle", stamped, "--", 0)
        add_bystander(cluster)
        remove_and_await(cluster, run := before.result["run"], "n0", "n1")
        put_back = back_up(cluster, ["n0", "n1"])
        cluster.check("bin", "restore", run)
        for node_id in ("n0", "n1", "n2"):
            cluster.kill(node_id)
        put_back()
        site.damage(0, b"a needle")
        restart_together(cluster, "n0", "n1")
        assert [cluster(*command).code for command in (("wait", run), ("ls",))] == [4, 4]
        assert "only n2 can say whether it is still in the bin" in cluster.node_logs()
        cluster.restart("n2")
        wait_until(lambda: cluster.wait(run).code != 4, "it has been mended")
        assert_kept(cluster, before)


def test_a_damaged_entry_is_not_left_out_of_the_list_while_its_last_holder_is_draining(start_cluster, stamped, tmp_path):
    with SiteEtcd(tmp_path / "etcd") as site:
        cluster = start_cluster(3, "--slots", 1, *site.flags)
        before = cluster.run("--name", "a needle", stamped, "--", 0)
        cluster.check("cluster", "add")
        for node_id in ("n0", "n1", "n2"):
            cluster.kill(node_id)
        site.damage(0, b"a needle")
        for node_id in ("n0", "n1"):
            shutil.rmtree(data_of(cluster, node_id))
        restart_together(cluster, "n0", "n1")
        draining = cluster.start("cluster", "drain", "--node", "n2")
        wait_until(lambda: "is damaged" in draining.text_so_far("stderr"), "it waits for n2")
        for command in ("ls",), ("wait", before.result["run"][:8]):
            outcome = cluster(*command)
            assert outcome.code == 4 and "n2 may have its last copy" in outcome.stderr, outcome
        cluster.restart("n2")
        assert draining.wait().code == 0
        assert_kept(cluster, before)


def test_nodes_put_the_configuration_back_by_themselves(start_cluster, tmp_path):
    with SiteEtcd(tmp_path / "etcd") as site:
        cluster = start_cluster(3, "--slots", 1, *site.flags)
        on_other_hosts(cluster, "n2")
        cluster.kill("n2")
        cluster.check("cluster", "add")
        cluster.down()
        empty(site)
        restart_together(cluster, "n0", "n1", "n2", "n3")
        # Not by `status`, which would put it back too.
        wait_until(lambda: "node_count = 4" in (cluster.dir / "nodes/n2/given.toml").read_text(), "n2 has heard", timeout_s=60)


def test_a_damaged_entry_is_not_left_out_of_the_bin(start_cluster, stamped, tmp_path):
    with SiteEtcd(tmp_path / "etcd") as site:
        cluster = start_cluster(3, "--slots", 1, *site.flags)
        before = cluster.run("--name", "a needle", stamped, "--", 0)
        remove_and_await(cluster, before.result["run"], "n0", "n1", "n2")
        site.damage(0, b"a needle")
        wait_until(lambda: cluster("bin", "restore", "--all").code == 0, "the bin has been emptied")
        assert_kept(cluster, before)


@pytest.mark.parametrize("repair_comes_first", [False, True])
def test_an_entry_that_an_old_disk_mends_does_not_lose_the_runs_holders(repair_comes_first, start_cluster, stamped, tmp_path):
    with SiteEtcd(tmp_path / "etcd") as site:
        cluster, nodes = start_cluster(6, "--slots", 1, *site.flags), {f"n{i}" for i in range(6)}
        cluster.run(stamped, "--", 0)
        stored = lambda node_id: sum(pack.stat().st_size for pack in (data_of(cluster, node_id) / "vault/packs").rglob("*"))
        with_program = {node_id for node_id in nodes if stored(node_id) > stamped.stat().st_size // 2}
        for name in (f"needle {i}." for i in itertools.count()):
            before = cluster.run("--name", name, stamped, "--", 0)
            if len(with_program - (first := set(before.result["replicas"]))) == 1:
                break
        (stale,), run = with_program - first, before.result["run"]
        put_back = back_up(cluster, [stale])
        cluster.check("cluster", "drain", "--node", ",".join(first))
        for _ in range(8):  # Each raises the entry's version.
            cluster.check("rm", run)
            cluster.check("bin", "restore", run)
        for node_id in first:  # As they would be once they had freed their copies.
            cluster.destroy(node_id)
            cluster.restart(node_id)
        cluster.check("cluster", "resume", "--node", ",".join(first))
        for node_id in nodes - first:
            cluster.kill(node_id)
        put_back()
        site.damage(0, name.encode())
        cluster.restart(stale)
        wait_until(lambda: "putting back the copy" in cluster.node_logs(), "the entry is mended")
        if repair_comes_first:
            repairs = lambda: len(re.findall(r"repaired \d+ runs", cluster.node_logs()))
            so_far = repairs()
            wait_until(lambda: repairs() >= so_far + 2 or "lost on all" in cluster.node_logs(), "repair has looked")
        restart_together(cluster, *nodes - first - {stale})
        wait_until(lambda: cluster.wait(run).code == 0, "its results are found", timeout_s=40)
        assert_kept(cluster, before)
        assert "lost on all its holders" not in cluster.node_logs()


def test_a_wrong_byte_in_a_backup_does_not_hide_that_a_run_has_ended(start_cluster, stamped, tmp_path):
    with SiteEtcd(tmp_path / "etcd") as site:
        cluster = start_cluster(3, "--slots", 1, *site.flags)
        cluster.lead_of(run := cluster.submit(stamped, "--", 4))
        site.back_up()
        before = cluster.wait(run)
        cluster.down()
        site.restore()
        site.damage_value(key_of(run))
        for node_id in ("n0", "n1", "n2"):
            (data_of(cluster, node_id) / "era").unlink(missing_ok=True)  # It is saved only now and then.
            cluster.start("cluster", "restart", "--node", node_id)
        first_list = wait_until(lambda: cluster("ls", "--json").stdout, "there is a list")
        assert [entry["status"] for entry in json.loads(first_list)] == ["ok"]
        assert_kept(cluster, before)
