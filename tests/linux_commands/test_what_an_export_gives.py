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
@pytest.mark.parametrize("way", ["purged", "still there"])
def test_a_backup_does_not_undo_an_assignment(start_cluster, tmp_path, way):
    assert not bob_is_told(start_cluster, tmp_path, way)


@pytest.mark.cluster
def test_an_assignment_hides_a_diagnosis(start_cluster, tmp_path):
    assert not bob_is_told(start_cluster, tmp_path, "no import")


@pytest.mark.cluster
@pytest.mark.parametrize(("is_whole", "group"), [(True, "cpu"), (True, "secret"), (False, "cpu"), (False, "secret")])
def test_a_restored_diagnosis_is_seen_just_if_both_its_runs_are(start_cluster, tmp_path, is_whole, group):
    """The failed run's export may be older than the assignment, and the good run's may come later, or never."""
    first, second = (start_cluster(1, "--slots", 1, "--memory", "256M") for _ in range(2))
    alice, bob = add_user(first, "alice", "cpu"), add_user(second, "bob", "cpu")
    listed, backup = write_list(tmp_path, {"boot": ["+seed=13"]}), tmp_path / "backup"
    good, bad = (alice.run("--tests", listed, "--name", "job", build_of(each)).result["run"] for each in (GOOD, BAD))
    alice.check("why", bad, "--task", "boot")
    first.check("export", "--all", backup)
    if is_whole:
        first.check("cluster", "assign", good, "--group", group)
        first.check("export", "--all", backup)
        second.check("import", backup)
    else:
        files = [file for file in backup.iterdir() if file.stem in (good, bad)]
        second.check("import", next(file for file in files if file.stem == bad))
        assert not any(run["why"] for run in runs_of(bob))
        second.check("import", next(file for file in files if file.stem == good))
        second.check("cluster", "assign", good, "--group", group)
    assert any(run["why"] for run in runs_of(bob)) == (good in [run["run"] for run in runs_of(bob)]) == (group == "cpu")


def exports_on_zeros(tine, tmp_path, first):
    (folder := tmp_path / "list").mkdir()
    (folder / "vectors").write_text("vectors")
    tests = {"a": {"command": "true", "files": {"own": "vectors"}},
             "b": {"command": f"{first}; [ -n \"$SHOW\" ] && od -c vectors; cmp -s vectors /dev/null || exit 1"}}
    run = tine.run("--tests", write_list(folder, tests, image=str(image_of("cmp", "chmod", "od", "mv", "ln")))).result["run"]
    if tine("export", run, "--task", "b", tmp_path / "export").code != 0:
        return False
    with Tine(tmp_path / "elsewhere") as other:
        return "\\0" in other("rerun", other.check("import", tmp_path / "export").strip(), "--task", "b", "--env", "SHOW=1").stdout


@pytest.mark.parametrize("first", ["chmod -R u+rw .", "ln vectors v; chmod 644 v", "mv vectors v; chmod 400 v; mv v vectors"])
def test_a_test_that_sets_modes_first_is_not_exported_on_zeros(tine, tmp_path, first):
    assert not exports_on_zeros(tine, tmp_path, first)


@pytest.mark.parametrize(("command", "is_exported"), [("[ -r vectors ] && exit 1; exit 1", False), ("chmod -R u+rw .; exit 1", True),
                                                      ("echo a > f; chmod 1000 f; [ -r f ]; exit 1", True)])
def test_a_test_is_exported_just_if_it_needs_nothing_of_anothers_file(tine, tmp_path, command, is_exported):
    (folder := tmp_path / "list").mkdir()
    (folder / "vectors").write_text("vectors")
    tests = {"a": {"command": "true", "files": {"own": "vectors"}}, "b": {"command": command}}
    run = tine.run("--tests", write_list(folder, tests, image=str(image_of("chmod")))).result["run"]
    assert (tine("export", run, "--task", "b", tmp_path / "export").code == 0) == is_exported


def test_a_test_that_sets_no_modes_is_not_exported_on_zeros(tine, tmp_path):
    assert not exports_on_zeros(tine, tmp_path, "true")
