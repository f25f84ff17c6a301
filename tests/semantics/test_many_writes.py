"""However many small writes a task makes, and however it ends, its files and text are those of a plain build (rules 7, 8 and 15)."""

import os
import signal
import subprocess
from pathlib import Path

import pytest

from harness.build import compile_program, compile_tool
from harness.command import Tine
from harness.debugger import assert_in_order, gdb
from harness.hopping import HOPPING_TINE, Hops
from harness.listed import verdicts, write_list
from harness.processes import wait_until

SOURCE = Path(__file__).parents[1] / "calls/random_writes.cc"
SEEDS = range(int(os.environ.get("TINE_WRITE_SEEDS", 6)))
CALLS = 4000


def run_plainly(folder, seed):
    """Returns its stdout, stderr and files."""
    folder.mkdir()
    done = subprocess.run([compile_tool(SOURCE), str(seed), str(CALLS)], cwd=folder, check=True, capture_output=True, text=True)
    return done.stdout, done.stderr, {path.name: path.read_bytes() for path in folder.iterdir()}


def assert_like_plain(outcome, plain):
    stdout, stderr, files = plain
    assert outcome.stdout.splitlines() == stdout.splitlines(), outcome
    assert [line for line in outcome.stderr.splitlines() if line.startswith("= ")] == stderr.splitlines(), outcome
    assert [name for name in files | outcome.files if files.get(name) != outcome.files.get(name)] == [], outcome


@pytest.mark.parametrize("seed", SEEDS)
def test_random_calls_answer_as_in_a_plain_build_with_or_without_checkpoints(tine, tmp_path, seed):
    job = (compile_program(SOURCE), "--", seed, CALLS)
    outcome = tine.run(*job)
    assert_like_plain(outcome, run_plainly(tmp_path / "plain", seed))
    with Tine(tine.folder, HOPPING_TINE) as hopping:
        hopped = hopping.run(*job, env=Hops(tmp_path / "hops").env)
    assert hopped.answer == outcome.answer, hopped


@pytest.mark.parametrize("ending", ["abort", "trap", "overflow", "_exit", "wreck"])
def test_a_root_that_fails_keeps_all_that_it_wrote(tine, tmp_path, ending):
    outcome = tine.run("--no-backtrace", compile_program(SOURCE), "--", 100, CALLS, ending)
    assert outcome.result["status"] == "failed", outcome
    assert_like_plain(outcome, run_plainly(tmp_path / "plain", 100))


def test_a_test_that_fails_keeps_all_that_it_wrote(tine, tmp_path):
    limits = {"trap": {}, "wreck": {}, "hang-ticks": {"max_ticks": 50_000_000}, "hang-timeout": {"timeout": 3}}
    tests = {name: {"args": ["101", str(CALLS), name.split("-")[0]], **keys} for name, keys in limits.items()}
    outcome = tine.run("--no-backtrace", "--tests", write_list(tmp_path, tests), compile_program(SOURCE))
    assert verdicts(tine, outcome.result["run"]) == dict.fromkeys(tests, "failed") | {"hang-timeout": "timeout"}, outcome
    stdout, stderr, files = run_plainly(tmp_path / "plain", 101)
    files |= {"stdout.log": stdout.encode(), "stderr.log": stderr.encode()}
    assert [(test, name) for test in tests for name in files if outcome.files[f"{test}/{name}"] != files[name]] == [], outcome


def test_a_root_that_hangs_shows_all_its_text_and_keeps_it_when_aborted(tine, tmp_path):
    stdout, _, _ = run_plainly(tmp_path / "plain", 100)
    running = tine.start_run(compile_program(SOURCE), "--", 100, CALLS, "hang")
    wait_until(lambda: running.text_so_far() == stdout, "all the text to be shown")
    running.process.send_signal(signal.SIGINT)
    outcome = running.wait()
    assert outcome.result["status"] == "aborted", outcome
    assert tine("logs", outcome.result["run"]).stdout.startswith(stdout), outcome  # Then comes what children appended to its files.


COUNTS = r"""
#include <cstdio>
[[gnu::noinline]] void Pause() { asm volatile(""); }
int main() {
  for (int line = 0; line < 100; ++line) {
    std::printf("line %d.\n", line), std::fflush(stdout);
    if (line == 40 || line == 60) Pause();
  }
}
"""


def test_gdb_shows_each_line_once_as_soon_as_it_is_written(tine):
    run = tine.run(compile_program(COUNTS)).result["run"]
    text = gdb(tine, run, "0", "break Pause", "continue", "continue", "continue")
    assert_in_order(text, "line 40.", "Breakpoint 1,", "line 41.", "line 60.", "Breakpoint 1,", "line 61.", "line 99.")
    assert [text.count(f"line {line}.\n") for line in range(10, 100)] == [1] * 90, text


TOO_LARGE = r"""
#include <fcntl.h>
#include <unistd.h>
#include <cstdio>
int main() {
  const int file = open("log", O_WRONLY | O_CREAT, 0666);
  for (int line = 0; line < 100; ++line) write(file, "x", 1);
  pwrite(file, "x", 1, 256L << 30);
  std::puts("went on");
}
"""


def test_a_write_past_the_limit_fails_the_task_there_and_then(tine):
    outcome = tine.run("--no-backtrace", compile_program(TOO_LARGE, "-w"))
    assert "larger than 256 GiB" in outcome.result["failure"]["reason"], outcome
    assert (outcome.stdout, outcome.files) == ("", {"log": b"x" * 100}), outcome
