"""An export brings back no reader whom an assignment removed, and never runs on a file that it withheld."""

import pytest

from harness.command import Tine
from harness.images import image_of
from harness.listed import write_list
from harness.saved_builds import BAD, GOOD, build_of, runs_of
from harness.users import add_user


def bob_is_told(start_cluster, tmp_path, way):
    cluster = start_cluster(1, "--slots", 1, "--memory", "256M")
    alice, bob = add_user(cluster, "alice", "cpu"), add_user(cluster, "bob", "cpu")
    listed = write_list(tmp_path, {"boot": ["+seed=13"]})
    good, bad = (alice.run("--tests", listed, "--name", "job", build_of(each)).result["run"] for each in (GOOD, BAD))
    alice.check("why", bad, "--task", "boot")
    cluster.check("export", bad, tmp_path / "backup")
    cluster.check("cluster", "assign", good, "--group", "secret")
    if way == "purged":
        cluster.check("rm", bad)
        cluster.check("bin", "purge", "--all")
    if way != "no import":
        cluster.check("import", tmp_path / "backup")
    assert bob("wait", good).code == 2
    return good in [each["last_good"] for run in runs_of(bob) for each in run["why"]]


@pytest.mark.cluster
@pytest.mark.parametrize("way", [
    pytest.param("purged", marks=pytest.mark.xfail(strict=True, reason="S3951: readers are trusted")), "still there"])
def test_a_backup_does_not_undo_an_assignment(start_cluster, tmp_path, way):
    assert not bob_is_told(start_cluster, tmp_path, way)


@pytest.mark.cluster
def test_an_assignment_hides_a_diagnosis(start_cluster, tmp_path):
    assert not bob_is_told(start_cluster, tmp_path, "no import")


def exports_on_zeros(tine, tmp_path, first):
    (folder := tmp_path / "list").mkdir()
    (folder / "vectors").write_text("vectors")
    tests = {"a": {"command": "true", "files": {"own": "vectors"}},
             "b": {"command": f"{first}; [ -n \"$SHOW\" ] && od -c vectors; cmp -s vectors /dev/null || exit 1"}}
    run = tine.run("--tests", write_list(folder, tests, image=str(image_of("cmp", "chmod", "od")))).result["run"]
    if tine("export", run, "--task", "b", tmp_path / "export").code != 0:
        return False
    with Tine(tmp_path / "elsewhere") as other:
        return "\\0" in other("rerun", other.check("import", tmp_path / "export").strip(), "--task", "b", "--env", "SHOW=1").stdout


@pytest.mark.xfail(strict=True, reason="W3952: the mark is the mode")
def test_a_test_that_sets_modes_first_is_not_exported_on_zeros(tine, tmp_path):
    assert not exports_on_zeros(tine, tmp_path, "chmod -R u+rw .")


def test_a_test_that_sets_no_modes_is_not_exported_on_zeros(tine, tmp_path):
    assert not exports_on_zeros(tine, tmp_path, "true")
