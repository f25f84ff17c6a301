"""`tine export --all` makes a backup that can be added to, and that outlives its cluster with its ids and owners."""

import json
import random
import shutil
import subprocess
import sys

import pytest

from bounds.test_limits import MEASURE
from harness.build import TINE, compile_tool
from harness.command import Tine
from harness.listed import write_list
from harness.users import add_user

INPUT_BYTES = 2 << 20
STAMPED = r"""
#include <tine/tine.h>
#include <cstdio>
#include <string>
int main(int, char** argv) {
  for (volatile int i; argv[1] == std::string("stay");) i = 0;
  tine::parallel_for(2, [&](std::size_t) { std::printf("%s %ld\n", argv[1], tine::io::now().time_since_epoch().count()); });
}
"""


@pytest.fixture
def job(compile_program, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)  # From elsewhere, an input in this closed folder would make the run private.
    (tmp_path / "netlist").write_bytes(random.randbytes(INPUT_BYTES))
    return "--input", f"netlist={tmp_path / 'netlist'}", compile_program(STAMPED)


def stamps(backup):
    return {file: file.stat().st_ino for file in [*backup.glob("*.tine"), *backup.glob("files/*")]}


def owners(tine):
    return {run["run"]: (run["user"], run["name"], run["submitted"], run["status"]) for run in json.loads(tine.check("ls", "--json"))}


def test_a_backup_that_was_added_to_replays_in_a_new_cluster_with_its_ids_and_owners(start_cluster, job, tmp_path):
    old, backup = start_cluster(1, "--slots", 2), tmp_path / "backup"
    alice, bob = add_user(old, "alice", "cpu"), add_user(old, "bob")
    outcomes = [alice.run(*job, "--", "first"), bob.run("--tests", write_list(tmp_path, {"a": ["a"], "b": ["b"]}), *job)]
    outcomes.append(bob.run(*job, "--", "given away"))
    first, bobs, given = [outcome.result["run"] for outcome in outcomes]
    going = alice.submit(*job, "--", "stay")
    old.check("export", "--all", backup)
    before = stamps(backup)
    assert len(before) == 3 + 2 and backup.stat().st_mode & 0o077 == 0

    old.check("cancel", going)
    old.check("cluster", "assign", "--user", "alice", given)
    outcomes.append(alice.run(*job, "--", "second night"))
    old.check("export", "--all", backup)
    assert {file.stem for file, _ in stamps(backup).items() - before.items()} == {going, given, outcomes[-1].result["run"]}
    assert sum(file.stat().st_size for file in backup.glob("*.tine")) < INPUT_BYTES
    bob.check("export", "--all", tmp_path / "own")
    assert [file.stem for file in tmp_path.glob("own/*.tine")] == [bobs]

    listed = owners(old)
    old.down()
    shutil.rmtree(old.dir)
    new = start_cluster(3, "--slots", 1, "--memory", "256M")
    for _ in range(2):
        assert sorted(new.check("import", backup).split()) == sorted(listed) and owners(new) == listed
    carol = add_user(new, "carol", "cpu")
    assert owners(carol).keys() == listed.keys() - {bobs}
    for outcome in outcomes:
        restored = new.wait(outcome.result["run"])
        assert restored.answer == outcome.answer and restored.result["acknowledged"], restored
    carol.check("replay", first)
    add_user(new, "bob").check("replay", bobs)


def test_damage_to_a_backup_costs_only_its_runs_and_is_mended_by_the_next_export(tine, job, tmp_path):
    backup = tmp_path / "backup"
    runs = sorted(tine.run(job[-1], "--", word).result["run"] for word in "ab")
    with_input = tine.run(*job, "--", "c").result["run"]
    tine.check("export", "--all", backup)
    (netlist,) = backup.glob(f"files/*-{INPUT_BYTES}")
    for file in netlist, backup / f"{runs[0]}.tine", backup / "index":
        file.write_bytes(file.read_bytes()[:-1])

    with Tine(tmp_path / "elsewhere") as elsewhere:
        partly = elsewhere("import", backup)
        assert partly.code == 2 and partly.stdout.split() == runs[1:], partly
        assert "cut short" in partly.stderr and f"in {netlist}, does not match" in partly.stderr, partly
        tine.check("export", "--all", backup)
        assert set(elsewhere.check("import", backup).split()) == {*runs, with_input}
        elsewhere.check("replay", with_input)


def flip_a_bit(file):
    data = bytearray(file.read_bytes())
    data[-1] ^= 1
    file.write_bytes(data)


@pytest.mark.parametrize("victim", [f"files/*-{INPUT_BYTES}", "*.tine"])
def test_the_next_export_mends_a_wrong_bit_and_builds_no_run_on_it(tine, job, tmp_path, victim):
    backup = tmp_path / "backup"
    runs = {tine.run(*job, "--", "before").result["run"]}
    tine.check("export", "--all", backup)
    flip_a_bit(*backup.glob(victim))
    runs.add(tine.run(*job, "--", "after").result["run"])
    tine.check("export", "--all", backup)
    with Tine(tmp_path / "elsewhere") as elsewhere:
        assert set(elsewhere.check("import", backup).split()) == runs


def test_an_export_fails_for_damage_to_a_run_that_only_the_backup_has(tine, job, tmp_path):
    backup = tmp_path / "backup"
    gone = tine.run(*job, "--", "gone").result["run"]
    tine.check("export", "--all", backup)
    tine.check("rm", gone)
    flip_a_bit(*backup.glob(f"files/*-{INPUT_BYTES}"))
    later = tine.run(job[-1], "--", "later").result["run"]
    outcome = tine("export", "--all", backup)
    assert outcome.code == 4 and f"{gone}.tine cannot be restored" in outcome.stderr and (backup / f"{later}.tine").exists(), outcome
    (backup / f"{gone}.tine").unlink()
    tine.check("export", "--all", backup)


def test_a_folder_that_was_made_beforehand_is_closed_to_other_accounts(tine, job, tmp_path):
    (backup := tmp_path / "backup").mkdir()
    backup.chmod(0o755)
    tine.run(job[-1], "--", "private")
    tine.check("export", "--all", backup)
    assert backup.stat().st_mode & 0o077 == 0


def test_a_folder_whose_file_system_ignores_chmod_is_refused(tine, job, tmp_path):
    (backup := tmp_path / "backup").mkdir()
    backup.chmod(0o755)
    tine.run(job[-1], "--", "private")
    (tmp_path / "share.cc").write_text('extern "C" int chmod(const char*, unsigned) { return 0; }')
    refused = tine("export", "--all", backup, env={"LD_PRELOAD": str(compile_tool(tmp_path / "share.cc", "-shared", "-fPIC"))})
    assert refused.code == 2 and "ignores chmod" in refused.stderr and not any(backup.iterdir()), refused


def test_an_import_needs_neither_a_descriptor_nor_a_chunk_of_memory_for_each_input(tine, start_cluster, job, tmp_path):
    count = 1200
    (images := tmp_path / "images").mkdir()
    for i in range(count):
        (images / str(i)).write_bytes(bytes(126 << 10) + random.randbytes(1 << 10))
    run = tine.run("--input", f"images={images}", job[-1], "--", "images").result["run"]
    tine.check("export", "--all", tmp_path / "backup")
    cluster = start_cluster(1, "--slots", 1)
    limited = ["sh", "-c", 'ulimit -n 128 && exec "$0" import "$1"', TINE, tmp_path / "backup"]
    done = subprocess.run([sys.executable, "-c", MEASURE, *limited], env=cluster.env, capture_output=True, text=True)
    code, peak_kib = map(int, done.stdout.split())
    assert (code, done.stderr.split()) == (0, [run]), done
    assert peak_kib < 63 * count  # Less than the files' last chunks.


MANY_FILES = r"""
#include <tine/tine.h>
#include <string>
int main() {
  std::string folder;
  for (char name = 'a'; name < 'a' + 4; ++name) folder += std::string(250, name) + "/";
  tine::parallel_for(260, [&](std::size_t task) {
    for (int i = 0; i < 1000; ++i) tine::output(folder + std::to_string(1000 * task + i), {});
  });
}
"""


def test_a_run_whose_list_of_outputs_passes_256_mib_is_restored(tine, compile_program, tmp_path):
    tine.check("run", "--slots", 1, "--memory", "6G", compile_program(MANY_FILES), timeout_s=600)
    tine.check("export", "--all", tmp_path / "backup", timeout_s=600)
    (export,) = tmp_path.glob("backup/*.tine")
    assert export.stat().st_size > 256 << 20
    with Tine(tmp_path / "elsewhere") as elsewhere:
        assert elsewhere.check("import", export, timeout_s=600).split() == [export.stem]
    export.unlink()


def test_a_whole_export_in_the_backups_folder_is_not_called_damaged(tine, compile_program, tmp_path):
    run = tine.run(compile_program("int main() {}")).result["run"]
    backup = tmp_path / "backup"
    backup.mkdir()
    tine.check("export", run, backup / f"{run}.tine")  # As `export --night` names it.
    tine.check("rm", run)
    nightly = tine("export", "--all", backup)
    tine.check("import", backup)  # So it is sound.
    assert nightly.code == 0 and "cannot be restored" not in nightly.stderr, nightly


def test_repeating_the_import_of_a_removed_run_adds_it_once(start_cluster, compile_program, tmp_path):
    cluster = start_cluster(3, "--slots", 1)
    run = cluster.run(compile_program("int main() {}")).result["run"]
    cluster.check("export", "--all", tmp_path / "backup")
    for _ in range(2):
        cluster.check("rm", run)
        (run,) = {cluster.check("import", tmp_path / "backup").strip() for _ in range(2)}
        cluster.check("wait", run)


def test_a_repeated_import_finds_its_copy_after_the_original_was_purged(start_cluster, job, tmp_path):
    cluster = start_cluster(3, "--slots", 1)
    run = cluster.run(job[-1], "--", "purged").result["run"]
    cluster.check("export", "--all", tmp_path / "backup")
    for _ in range(2):
        cluster.check("rm", run)
        copy = cluster.check("import", tmp_path / "backup").strip()
        cluster.check("bin", "purge", run)
        assert cluster.check("import", tmp_path / "backup").strip() == (run := copy)
    assert [listed["run"] for listed in json.loads(cluster.check("ls", "--json"))] == [run]


MANY_LOGS = """#include <fstream>
int main(int, char** argv) {
  for (int i = 0; i < 20; ++i) {
    std::ofstream("logs/uvm_test_top.env.agent_" + std::to_string(i) + ".monitor.transactions.log") << argv[1] << i;
  }
}"""


def test_a_run_of_many_files_is_restored_onto_nodes_like_those_that_made_it(start_cluster, compile_program, tmp_path):
    nodes = 3, "--slots", 1, "--memory", "256M"
    old = start_cluster(*nodes)
    (tmp_path / "list.toml").write_text('args = ["{seed}"]\n[[test]]\nname = "alu_random"\nseeds = 4500\n')
    run = old.submit("--tests", tmp_path / "list.toml", compile_program(MANY_LOGS))
    old.check("wait", run)
    old.check("export", "--all", tmp_path / "backup")
    old.down()
    assert start_cluster(*nodes).check("import", tmp_path / "backup").split() == [run]
