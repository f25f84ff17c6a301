"""A task may read the clock in each cycle. It sees the true time, logs little, and replays exactly (rules 10 and 11)."""

import time
from pathlib import Path

import pytest

from harness.build import compile_program
from harness.command import Tine
from harness.debugger import gdb
from harness.hopping import HOPPING_TINE, Hops
from harness.listed import verdicts, write_list
from harness.processes import wait_until

SOURCE = Path(__file__).parents[1] / "calls/watches_the_clock.cc"
MS = 1_000_000


def watches(outcome):
    """The first reading, the last, and their number."""
    return [tuple(map(int, line.split()[:3])) for line in outcome.stdout.splitlines()]


def test_readings_are_never_ahead_and_show_the_time_of_work_that_makes_no_call(tine):
    program, before = compile_program(SOURCE), time.time_ns()
    outcome = tine.run(program, "--", 100, "pause")
    (start, end, _), (second_start, second_end, _) = watches(outcome)
    assert before <= start and end + 400 * MS <= second_start and second_end <= time.time_ns(), outcome


AWAITS_SHORT_STEPS = """#include <chrono>
using namespace std::chrono;
int main() {
  const auto start = steady_clock::now();
  int short_steps = 0;
  for (auto last = start; short_steps < 100 && last - start < 45s;) {
    const auto now = steady_clock::now();
    short_steps += last - start > 3s && now - last > 5ms && now - last < 15ms;
    last = now;
  }
  return short_steps < 100;
}"""


def test_a_reading_is_repeated_for_about_ten_milliseconds_however_old_its_task_is(tine):
    """A busy host makes some steps longer, so this waits for short ones. With a longer lease there would be none."""
    outcome = tine.run(compile_program(AWAITS_SHORT_STEPS))
    assert outcome.code == 0, outcome


def test_many_readings_take_less_than_a_byte_each_in_the_log(tine, tmp_path):
    program, exported = compile_program(SOURCE), tmp_path / "run"
    outcome = tine.run(program, "--", 100)
    tine.check("export", outcome.result["run"], exported)
    assert exported.stat().st_size - program.stat().st_size < sum(count for _, _, count in watches(outcome)), outcome


@pytest.mark.parametrize("mode", ["plain", "fork", "alarm"])
def test_every_reading_is_the_same_in_a_rerun_whichever_of_the_two_takes_checkpoints(tine, tmp_path, mode):
    job = (compile_program(SOURCE), "--", 100, mode)
    with Tine(tine.folder, HOPPING_TINE) as hopping:
        hopping.env |= Hops(tmp_path / "hops").env
        for recorder, follower in [(tine, hopping), (hopping, tine)]:
            first = recorder.run(*job)
            assert first.code == 0, first
            second = follower.run("--input-log", first.result["run"], *job)
            assert second.answer == first.answer, second
    tine.check("replay", first.result["run"], "--batch")


def test_gdb_sees_the_same_readings(tine):
    outcome = tine.run(compile_program(SOURCE), "--", 50)
    text = gdb(tine, outcome.result["run"], "0", "continue")
    assert [line in text for line in outcome.stdout.splitlines()] == [True, True], text


def test_a_test_that_reads_the_clock_times_out_at_the_same_reading_in_a_rerun(tine, tmp_path):
    job = ("--no-backtrace", "--tests", write_list(tmp_path, {"t": ["100000000"]}, timeout=0.3), compile_program(SOURCE))
    with Tine(tine.folder, HOPPING_TINE) as hopping:
        first = hopping.run(*job, env=Hops(tmp_path / "hops").env)
    assert verdicts(tine, first.result["run"]) == {"t": "timeout"}, first
    second = tine.run("--input-log", first.result["run"], *job)
    assert second.answer == first.answer, second


@pytest.mark.cluster
def test_text_that_was_shown_stands_when_the_lead_is_lost(start_cluster):
    cluster = start_cluster(4, "--slots", 1, "--memory", "256M")
    gate = cluster.new_folder() / "gate"
    gate.write_text("0")
    running = cluster.start_run("--live", f"gate={gate}", compile_program(SOURCE), "--", 2000, "gate")
    run = wait_until(running.run_id, "the run to be accepted")
    wait_until(lambda: running.text_so_far("stderr").count("\n") > 10, "some digests to be shown")
    cluster.kill(cluster.lead_of(run))
    with open(gate, "r+") as file:
        file.write("1")
    outcome = running.wait()
    assert outcome.code == 0, outcome
    shown, saved = ([line for line in text.splitlines() if " " not in line] for text in (outcome.stderr, cluster("logs", run).stderr))
    assert shown == saved, outcome
    cluster.check("replay", run, "--batch")
