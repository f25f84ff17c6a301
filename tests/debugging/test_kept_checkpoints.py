"""A run keeps checkpoints of its failed tests, from which replays start. Without them they are slower, and still right."""

import re
import shutil

import pytest

from harness.build import REPO, compile_program
from harness.debugger import assert_in_order, gdb, line
from harness.listed import write_list
from harness.processes import wait_until

SOURCE = REPO / "tests/debug/long_test.cc"
SMALL = "--slots", 1, "--memory", "256M"
LIST = "monitor checkpoints"  # One that was tried and refused is no longer listed.


def at_end(tine, run, task, *commands, flags=()):
    return gdb(tine, run, task, *commands, flags=["--end", *flags])


def states_in(text):
    return re.search(r"rounds, from (\d+) to (\d+)", text).groups()


def rounds_in(tine, seconds):
    """Checkpoints are taken and kept by time, so a faster host needs more work."""
    sample = tine.run(compile_program(SOURCE), "--", 200, "pass")
    return int(200 * seconds / sample.result["stats"]["task_cpu_seconds"])


@pytest.mark.parametrize(("ending", "task"), [("abort", "0"), ("crash", "0.0")])
def test_a_failed_task_keeps_checkpoints_up_to_its_very_failure(tine, ending, task, tmp_path):
    failed = tine.run("--no-backtrace", compile_program(SOURCE), "--", rounds_in(tine, 5), ending, *["child"] * (task != "0"))
    first, last = states_in(failed.stdout)
    commands = [LIST, "print state", "tbreak EndRound", "reverse-continue", "print read_back", "continue", "print read_back"]
    text = at_end(tine, failed.result["run"], task, *commands, "print first_state", flags=["--out", tmp_path / "out"])
    assert_in_order(text, line(ending, SOURCE), f"= {last}\n", "EndRound", "= 0\n", "received signal", "= 2\n", f"= {first}\n")
    assert re.search(r"checkpoint after \S+ s\ncheckpoint after \S+ s, at the failure", text), text
    assert (tmp_path / "out/sim.log").read_bytes() == failed.files["sim.log"]


LOGS_AND_FAILS = """#include <cstdio>
#include <cstdlib>
unsigned long state = 1;
int main(int, char** argv) {
  std::FILE* log = std::fopen("sim.log", "w");
  for (int line = 0; line < 4000; ++line) std::fprintf(log, "%1000d\\n", line);
  std::fclose(log);
  for (long i = 0, turns = std::atol(argv[1]) * 600'000; i < turns; ++i) state = (state ^ state >> 29) * 0x9e3779b97f4a7c15;
  std::printf("%lu\\n", state);
  std::abort();
}
"""


def test_a_replay_from_a_checkpoint_takes_more_though_it_lacks_the_earlier_log(tine):
    job = compile_program(LOGS_AND_FAILS, "-O2"), "--", rounds_in(tine, 4)

    def run_with_room_for_more():
        run = tine.run("--no-backtrace", *job).result["run"]
        times = [float(time) for time in re.findall(r"checkpoint after (\S+) s", gdb(tine, run, "0", LIST))]
        assert len(times) >= 2, times
        return times[-1] - times[-2] >= 0.05 and (run, len(times))

    run, kept = wait_until(run_with_room_for_more, "a run's last two checkpoints are apart", timeout_s=300)
    text = at_end(tine, run, "0", "watch state", "reverse-continue", "reverse-stepi 30", LIST)
    assert text.count("checkpoint after") > kept, text


def test_checkpoints_change_no_hash(tine):
    job = compile_program(SOURCE), "--", rounds_in(tine, 4), "abort"
    first = tine.run("--no-backtrace", *job)
    run = first.result["run"]
    assert "checkpoint after" in gdb(tine, run, "0", LIST), first
    assert tine.run("--no-backtrace", "--input-log", run, *job).answer == first.answer


def test_a_short_pass_keeps_none_but_a_replay_leaves_some_until_the_run_is_removed(tine):
    run = tine.run(compile_program(SOURCE), "--", rounds_in(tine, 2), "pass").result["run"]
    assert "no checkpoints" in gdb(tine, run, "0", LIST, "continue")
    assert "checkpoint after" in gdb(tine, run, "0", LIST)
    tine.check("rm", run)
    assert list((tine.home / "checkpoints").iterdir()) == []


def test_damaged_checkpoints_are_passed_over(tine):
    passed = tine.run(compile_program(SOURCE), "--", rounds_in(tine, 2), "pass")
    run = passed.result["run"]
    at_end(tine, run, "0")
    (cached,) = (tine.home / "checkpoints").iterdir()
    whole = cached.read_bytes()
    for place in (100, len(whole) - 2):  # In the last checkpoint, and in the file's trailer.
        shutil.rmtree(cached.parent)
        cached.parent.mkdir()
        cached.write_bytes(whole[:place] + bytes([whole[place] ^ 1]) + whole[place + 1:])
        assert f"= {states_in(passed.stdout)[1]}\n" in at_end(tine, run, "0", "print state")


def test_a_cluster_keeps_those_of_a_test_that_timed_out_and_an_export_has_them(start_cluster, tine, tmp_path):
    cluster = start_cluster(3, *SMALL)
    tests = write_list(tmp_path, {"hung": {"timeout": 4}, "endless": []}, args=["1000000", "pass"])
    run = cluster.submit("--tests", tests, compile_program(SOURCE))
    wait_until(lambda: "task 0.0 keeps" in cluster.node_logs(), "its checkpoints are saved")
    assert "task 0.0 keeps its checkpoints" in cluster.node_logs(), cluster.node_logs()
    cluster.check("cancel", run)
    cluster("wait", run)
    cluster.check("export", run, tmp_path / "run.tine")
    tine.check("import", tmp_path / "run.tine")
    commands = LIST, "print state", "watch rounds", "reverse-continue"
    texts = [at_end(place, run, "hung", *commands) for place in (cluster, tine)]
    assert all("at the failure" in text and "New value" in text for text in texts), texts
    assert re.findall(r"= \d+\n", texts[0]) == re.findall(r"= \d+\n", texts[1])
