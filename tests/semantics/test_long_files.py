"""A long output file, which goes to the disk while its task writes it, is saved and delivered as a plain build would leave it."""

import hashlib
import os
import signal
import subprocess
from pathlib import Path

import pytest

from harness.build import TINE, compile_program, compile_tool
from harness.command import files_in
from harness.disks import can_mount
from harness.listed import verdicts, write_list
from harness.processes import wait_until

SOURCE = Path(__file__).parents[1] / "calls/long_files.cc"
MIB = 1 << 20


def hashes(files):
    return {name: hashlib.sha256(contents).hexdigest() for name, contents in files.items()}


def hashes_in(folder):
    return hashes(files_in(folder))


@pytest.fixture
def plain(tmp_path):
    """The hashes of a plain build's files."""
    (tmp_path / "plain").mkdir()
    subprocess.run([compile_tool(SOURCE), "return"], cwd=tmp_path / "plain", check=True)
    return hashes_in(tmp_path / "plain")


def fetch(tine, run, folder):
    tine("wait", run, "--no-backtrace", "--out", folder)
    return hashes_in(folder)


def spoil_spool(running):
    spools = [link for link in Path(f"/proc/{running.process.pid}/fd").iterdir() if "/scratch/#" in os.path.realpath(link)]
    assert spools
    with open(max(spools, key=lambda link: link.stat().st_size), "r+b") as spool:
        spool.write(b"x" * MIB)


def packs_of(tine):
    return list(Path(tine.env["TINE_HOME"], "vault/packs").iterdir())


@pytest.mark.parametrize("ending, memory", [("return", "1G"), ("return", "64M"), ("trap", "1G")])
def test_long_files_are_delivered_and_saved_whole(tine, plain, tmp_path, ending, memory):
    outcome = tine.run("--no-backtrace", "--memory", memory, compile_program(SOURCE), "--", ending)
    assert (outcome.result["status"], hashes(outcome.files)) == ("ok" if ending == "return" else "failed", plain), outcome
    assert fetch(tine, outcome.result["run"], tmp_path / "again") == plain
    assert tine("replay", outcome.result["run"]).code == 0


def test_a_test_that_hangs_keeps_its_long_files(tine, plain, tmp_path):
    tests = {"hangs": {"args": ["hang"], "max_ticks": 200_000_000}, "passes": {"args": ["return"]}}
    outcome = tine.run("--no-backtrace", "--tests", write_list(tmp_path, tests), compile_program(SOURCE))
    assert verdicts(tine, outcome.result["run"]) == {"hangs": "failed", "passes": "passed"}, outcome
    files = hashes(outcome.files)
    assert [{name: files[f"{test}/{name}"] for name in plain} for test in tests] == [plain, plain], outcome


def test_an_aborted_run_keeps_the_long_files_of_tasks_that_had_ended(tine, plain, tmp_path):
    running = tine.start_run(compile_program(SOURCE), "--", "wait", stdin=subprocess.PIPE)
    wait_until(running.text_so_far, "the child has been joined")
    running.process.send_signal(signal.SIGINT)
    running.process.wait()
    outcome = running.wait()
    assert (outcome.result["status"], hashes(outcome.files)) == ("aborted", plain), outcome
    assert fetch(tine, outcome.result["run"], tmp_path / "again") == plain


def test_the_vault_keeps_each_chunk_once_and_none_that_was_overwritten_or_removed(tine, plain):
    outcomes = [tine.run(compile_program(SOURCE), "--", "return") for _ in range(2)]
    assert [hashes(outcome.files) for outcome in outcomes] == [plain, plain], outcomes
    distinct_bytes = len(outcomes[0].files["waves"]) + Path(compile_program(SOURCE)).stat().st_size
    assert sum(pack.stat().st_blocks * 512 for pack in packs_of(tine)) < distinct_bytes + 2 * MIB
    for outcome in outcomes:
        tine.check("rm", outcome.result["run"])
    assert packs_of(tine) == []


def test_running_a_job_again_mends_its_damaged_long_file_and_replaces_the_delivered_one(tine, plain, tmp_path):
    job = ("run", "--out", tmp_path / "same", compile_program(SOURCE), "--", "return")
    first = tine.run(*job[3:]).result["run"]
    tine.check(*job)
    for path in max(packs_of(tine), key=lambda pack: pack.stat().st_size), tmp_path / "same/waves":
        with open(path, "r+b") as file:
            file.write(b"x" * MIB)
    (tmp_path / "same/waves").chmod(0o600)
    tine.check(*job)
    assert hashes_in(tmp_path / "same") == fetch(tine, first, tmp_path / "again") == plain
    assert (tmp_path / "same/waves").stat().st_mode & 0o777 == 0o600


def test_a_task_is_run_again_if_what_it_wrote_is_found_damaged(tine, plain, tmp_path):
    running = tine.start_run(compile_program(SOURCE), "--", "wait", stdin=subprocess.PIPE)
    wait_until(running.text_so_far, "the child has been joined")
    spoil_spool(running)
    running.process.stdin.close()
    outcome = running.wait()
    assert (outcome.code, hashes(outcome.files)) == (0, plain), outcome
    assert fetch(tine, outcome.result["run"], tmp_path / "again") == plain


UNREAD = """#include <tine/tine.h>
#include <cstdio>
#include <fstream>
#include <random>
void Write() {
  std::mt19937 random;
  std::ofstream wave("wave");
  for (int i = 0; i < 24 << 20; ++i) wave.put(random());
}
int main(int count, char**) {
  count > 1 ? void(tine::fork(Write).join()) : Write();
  std::puts("written");
  std::fflush(stdout);
  std::getchar();
}"""


@pytest.mark.parametrize("writer, is_cancelled", [(["child"], False), ([], False), (["child"], True)])
def test_a_long_file_that_the_disk_spoils_during_its_run_is_made_again(tine, tmp_path, writer, is_cancelled):
    job = compile_program(UNREAD), "--", *writer
    sound = tine.run(*job)
    tine.check("rm", sound.result["run"])
    running = tine.start_run(*job, stdin=subprocess.PIPE)
    wait_until(running.text_so_far, "the file has been written")
    spoil_spool(running)
    running.process.send_signal(signal.SIGINT) if is_cancelled else running.process.stdin.close()
    running.process.wait()
    outcome = running.wait()
    assert fetch(tine, outcome.result["run"], tmp_path / "again") == hashes(sound.files) != {}, outcome


@pytest.mark.skipif(not can_mount(), reason="it needs a small disk")
def test_a_disk_that_fills_during_a_long_file_aborts_its_run_and_harms_no_other(tine, tmp_path):
    endless = compile_program("""#include <fstream>
    int main() {
      static long chunk[8192];
      for (std::ofstream wave("wave"); ++chunk[0] < 7000;) wave.write(reinterpret_cast<char*>(chunk), sizeof chunk);
    }""")
    sound = tine.run(compile_program(UNREAD))
    script = """cp -a "$TINE_HOME" "$2" && mount -t tmpfs -o size=400m disk "$TINE_HOME" && cp -a "$2/." "$TINE_HOME" || exit 1
    "$0" run "$1"; test $? = 4 && "$0" wait "$3" --out "$4" """
    command = "unshare", "-rm", "sh", "-c", script, TINE, endless, tmp_path / "copy", sound.result["run"], tmp_path / "again"
    done = subprocess.run(command, env=tine.env, capture_output=True, text=True)
    assert done.returncode == 0 and "aborted" in done.stderr and "full" in done.stderr, done
    assert hashes_in(tmp_path / "again") == hashes(sound.files)
