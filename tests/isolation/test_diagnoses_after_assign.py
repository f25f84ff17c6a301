"""Who sees a diagnosis follows who may read its runs, also after `assign`."""

import pytest

from harness.listed import write_list
from harness.saved_builds import BAD, GOOD, build_of, runs_of
from harness.users import add_user

pytestmark = pytest.mark.cluster


def nights(cluster, folder):
    alice = add_user(cluster, "alice", "cpu")
    listed = write_list(folder, {"boot": ["+seed=13"]})
    return alice, *(alice.run("--tests", listed, "--name", "job", build_of(each)).result["run"] for each in (GOOD, BAD))


def named(user, run):
    return [each["last_good"] for one in runs_of(user) if one["run"] == run for each in one["why"]]


@pytest.mark.parametrize("assigns_first", [False, True], ids=["why first", "assign first"])
def test_a_run_that_was_taken_from_a_group_is_not_told_of(start_cluster, tmp_path, assigns_first):
    cluster = start_cluster(3, "--slots", 1, "--memory", "256M")
    alice, good, bad = nights(cluster, tmp_path)
    steps = [lambda: alice.check("why", bad, "--task", "boot"), lambda: cluster.check("cluster", "assign", good, "--group", "secret")]
    for step in steps[::-1] if assigns_first else steps:
        step()
    bob = add_user(cluster, "bob", "cpu")
    assert bob("wait", good).code == 2
    assert named(bob, bad) == [] and good not in bob.check("ls")


@pytest.mark.parametrize("assigns_first", [False, True], ids=["why first", "assign first"])
def test_a_new_group_sees_the_cause(start_cluster, tmp_path, assigns_first):
    cluster = start_cluster(3, "--slots", 1, "--memory", "256M")
    alice, good, bad = nights(cluster, tmp_path)
    carol = add_user(cluster, "carol", "io")
    steps = [lambda: cluster.check("why", bad, "--task", "boot"), lambda: cluster.check("cluster", "assign", good, bad, "--user", "carol")]
    for step in steps[::-1] if assigns_first else steps:
        step()
    assert named(carol, bad) == [good]
