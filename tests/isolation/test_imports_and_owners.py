"""S120: an import never changes, or goes round, the owner that the cluster knows a run to have."""

import json

import pytest

from harness.examples import EXAMPLES
from harness.forgetting import back_up, data_of, restart_together
from harness.listed import write_list
from harness.noise import NOISE
from harness.processes import wait_until
from harness.users import add_user

pytestmark = pytest.mark.cluster


def owners(user):
    return {run["run"]: run["user"] for run in json.loads(user.check("ls", "--json"))}


@pytest.mark.parametrize("was_restored", [False, True], ids=["submitted", "restored"])
def test_another_clusters_copy_does_not_take_a_run_from_its_owner(was_restored, start_cluster, tmp_path):
    farm, lab = (start_cluster(1, "--slots", 1) for _ in range(2))
    run = add_user(farm, "alice", "cpu").run(EXAMPLES / "hello").result["run"]
    farm.check("export", run, tmp_path / "alices")
    add_user(lab, "bob", "guests").check("import", tmp_path / "alices")
    lab.check("export", run, tmp_path / "bobs")
    if was_restored:
        farm = start_cluster(1, "--slots", 1)
        farm.check("import", tmp_path / "alices")
    farm.check("import", tmp_path / "bobs")
    assert owners(farm) == {run: "alice"} and not owners(add_user(farm, "eve", "guests"))


def expire_files(cluster, _run):
    def has_expired():
        usage = cluster("cluster", "usage", "--json")
        return usage.code == 0 and 0 < sum(row["bytes"] for row in json.loads(usage.stdout)) < 24 << 20

    cluster.check("cluster", "retain", "--files-days", 0.00001)
    wait_until(has_expired, "the files have expired")
    cluster.check("cluster", "retain", "--files-days", 0)


def remove(cluster, run):
    cluster.check("rm", run)


@pytest.mark.parametrize("lose", [expire_files, remove])
def test_a_copy_under_a_new_id_has_the_assigned_owner(lose, start_cluster, compile_program, tmp_path):
    cluster = start_cluster(1, "--slots", 2)
    alice, bob = add_user(cluster, "alice", "cpu"), add_user(cluster, "bob", "secret")
    tests = write_list(tmp_path, {f"t{seed}": ["1", str(seed)] for seed in range(32)})
    run = alice.run("--tests", tests, compile_program(NOISE)).result["run"]
    cluster.check("export", "--all", tmp_path / "backup")
    cluster.check("cluster", "assign", run, "--user", "bob")
    lose(cluster, run)
    (copy,) = {cluster.check("import", tmp_path / "backup").strip() for _ in range(2)}
    assert copy != run and copy in owners(bob) and not owners(alice)


@pytest.mark.parametrize("lose", [expire_files, remove])
def test_a_copy_that_the_assigned_owner_imported_stays_theirs(lose, start_cluster, compile_program, tmp_path):
    """S130"""
    cluster = start_cluster(1, "--slots", 2)
    alice, bob = add_user(cluster, "alice", "cpu"), add_user(cluster, "bob", "secret")
    tests = write_list(tmp_path, {f"t{seed}": ["1", str(seed)] for seed in range(32)})
    run = alice.run("--tests", tests, compile_program(NOISE)).result["run"]
    cluster.check("export", "--all", tmp_path / "backup")
    cluster.check("cluster", "assign", run, "--user", "bob")
    bob.check("export", run, tmp_path / "bobs")
    lose(cluster, run)
    copy = bob.check("import", tmp_path / "bobs").strip()
    assert cluster.check("import", tmp_path / "backup").strip() == copy != run
    assert copy in owners(bob) and not owners(alice)


def test_a_copy_that_the_assigned_owner_imported_stays_theirs_once_the_run_is_purged(start_cluster, tmp_path):
    """S130"""
    cluster = start_cluster(1, "--slots", 1)
    alice, bob = add_user(cluster, "alice", "cpu"), add_user(cluster, "bob", "secret")
    run = alice.run(EXAMPLES / "hello").result["run"]
    cluster.check("export", "--all", tmp_path / "backup")
    cluster.check("cluster", "assign", run, "--user", "bob")
    bob.check("export", run, tmp_path / "bobs")
    cluster.check("rm", run)
    copy = bob.check("import", tmp_path / "bobs").strip()
    cluster.check("bin", "purge", run)
    assert cluster.check("import", tmp_path / "backup").strip() == copy != run
    assert copy in owners(bob) and not owners(alice)


def test_a_copy_in_the_bin_keeps_its_owner_once_the_run_is_purged(start_cluster, tmp_path):
    cluster = start_cluster(1, "--slots", 1)
    alice, bob = add_user(cluster, "alice", "cpu"), add_user(cluster, "bob", "secret")
    run = alice.run(EXAMPLES / "hello").result["run"]
    cluster.check("export", "--all", tmp_path / "backup")
    cluster.check("cluster", "assign", run, "--user", "bob")
    cluster.check("rm", run)
    copy = cluster.check("import", tmp_path / "backup").strip()
    cluster.check("bin", "purge", run)
    cluster.check("rm", copy)
    assert cluster.check("import", tmp_path / "backup").strip() in owners(bob) and not owners(alice)


@pytest.mark.parametrize("purges", [False, True], ids=["in the bin", "purged"])
def test_the_latest_assignment_of_a_run_or_of_any_copy_holds_for_the_next_copy(purges, start_cluster, tmp_path):
    cluster = start_cluster(1, "--slots", 1)
    users = {name: add_user(cluster, name) for name in ("alice", "bob", "carol", "dave")}
    run = users["alice"].run(EXAMPLES / "hello").result["run"]
    cluster.check("export", run, tmp_path / "first")
    exported = tmp_path / "first"
    for name in "bob", "carol", "dave":  # Carol's is a copy, and Dave's a copy of that.
        cluster.check("cluster", "assign", run, "--user", name)
        if name == "carol":
            cluster.check("export", run, exported := tmp_path / "second")
        remove(cluster, run)
        if purges:
            cluster.check("bin", "purge", run)
        run = cluster.check("import", exported).strip()
        assert owners(cluster) == {run: name}
    remove(cluster, run)
    cluster.check("import", tmp_path / "first")
    assert list(owners(cluster).values()) == ["dave"]


def test_a_backup_that_made_expired_files_again_has_the_assigned_owner(start_cluster, compile_program, tmp_path):
    """S131"""
    cluster = start_cluster(1, "--slots", 2)
    alice, bob = add_user(cluster, "alice", "cpu"), add_user(cluster, "bob", "secret")
    tests = write_list(tmp_path, {f"t{seed}": ["1", str(seed)] for seed in range(32)})
    run = alice.run("--tests", tests, compile_program(NOISE)).result["run"]
    expire_files(cluster, run)
    cluster.check("export", "--all", tmp_path / "backup")
    cluster.check("cluster", "assign", run, "--user", "bob")
    (copy,) = {cluster.check("import", tmp_path / "backup").strip() for _ in range(2)}
    assert copy != run and copy in owners(bob) and not owners(alice)


def test_a_user_who_imported_a_run_and_removed_it_does_not_get_its_copy(start_cluster, tmp_path):
    old, new = (start_cluster(1, "--slots", 1) for _ in range(2))
    old.check("export", add_user(old, "alice").run(EXAMPLES / "hello").result["run"], tmp_path / "export")
    bob = add_user(new, "bob")
    bob.check("rm", bob.check("import", tmp_path / "export").strip())
    new.check("import", tmp_path / "export")
    assert list(owners(new).values()) == ["alice"]


@pytest.mark.parametrize("cluster_is", ["new", "the one that lost it"])
def test_a_run_from_a_removed_nodes_disk_stays_assigned_and_removed(cluster_is, start_cluster, tmp_path):
    """S450"""
    farm = start_cluster(3, "--slots", 1)
    farm.check("rm", farm.run(EXAMPLES / "hello").result["run"])
    put_back = back_up(farm, ["n0", "n1"])
    run = add_user(farm, "alice").run(EXAMPLES / "hello").result["run"]
    farm.check("export", run, tmp_path / "backup")
    farm.down()
    disk = data_of(farm, "n2")
    if cluster_is == "new":
        farm = start_cluster(1, "--slots", 1)
    else:
        put_back()
        restart_together(farm, "n0", "n1")
        for words in ["recover"], ["remove", "--force", "--node", "n2"], ["add"]:
            farm.check("cluster", *words)
    (copy,) = farm.check("import", disk).split()
    farm.check("cluster", "assign", copy, "--user", "bob")
    farm.check("import", tmp_path / "backup")
    assert owners(farm) == {copy: "bob"}
    farm.check("rm", copy)
    assert farm.check("import", disk) == ""
    farm.check("bin", "purge", copy)
    assert farm.check("import", disk) == ""
    farm.check("import", tmp_path / "backup")
    assert list(owners(farm).values()) == ["bob"]
