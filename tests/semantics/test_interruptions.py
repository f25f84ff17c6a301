"""A signal, a limit or a fork takes effect only between whole operations, and a task's end flushes each stream once."""

from pathlib import Path

import pytest

from harness.command import Tine
from harness.hopping import HOPPING_TINE, Hops
from harness.listed import verdicts, write_list


@pytest.fixture
def program(compile_program):
    return compile_program(Path(__file__).parent.parent / "calls" / "interrupted.cc")


@pytest.mark.parametrize("timer", ["virtual", "prof"])
def test_waiting_is_not_processor_time(tine, program, timer):
    outcome = tine.run("--no-backtrace", program, "--", "WaitUnderWatchdog", timer)
    assert outcome.stdout == "waited\n" and "a timer sent signal" in outcome.result["failure"]["reason"], outcome
    tine.check("replay", outcome.result["run"])


def test_processor_time_goes_with_a_checkpoint(program, tmp_path):
    hops = Hops(tmp_path / "hops")
    with Tine(tmp_path / "tine", HOPPING_TINE) as hopping:
        outcome = hopping.run("--no-backtrace", program, "--", "SpinUnderWatchdog", env=hops.env)
    assert "SIGVTALRM" in outcome.result["failure"]["reason"] and hops.count("taken") > 0, outcome


def test_a_timer_that_never_fires_costs_no_ticks(tine, program):
    counts = [int(tine.run(program, "--", "CountTicks", how).stdout) for how in ("unarmed", "armed", "armed")]
    assert counts == [counts[0]] * 3


@pytest.mark.parametrize("how", ["default", "exit", "abort"])
def test_a_watchdog_repeats_no_output(tine, program, tmp_path, how):
    outcome = tine.run("--tests", write_list(tmp_path, {"t": {"args": ["PrintUntilSignal", how], "seeds": 8}}), program)
    logs = [contents.split() for name, contents in outcome.files.items() if name.endswith(("/log", "/stdout.log"))]
    assert len(logs) == 16 and any(logs), outcome
    assert all(list(map(int, log)) == list(range(len(log))) for log in logs)
    tine.check("replay", outcome.result["run"])


def test_max_ticks_repeats_no_output(tine, program, tmp_path):
    tests = {f"t{cap}": {"max_ticks": cap} for cap in range(1000, 1012)}
    outcome = tine.run("--tests", write_list(tmp_path, tests, args=["WriteRecords"]), program)
    whole = "".join(f"{record}\n{'.' * 8191}\n" for record in range(1000)).encode()
    assert [name for name in tests if not outcome.files[f"{name}/log"] or not whole.startswith(outcome.files[f"{name}/log"])] == []


@pytest.mark.parametrize("case, text", [("ForkInHandler", "total 4\n"), ("ComputeInHandler", "")])
def test_a_handler_disturbs_nothing(tine, program, case, text):
    outcome = tine.run("--no-backtrace", program, "--", case)
    assert (outcome.code, outcome.stdout) == (0, text), outcome


def test_a_timer_that_came_due_in_the_last_join_fires(tine, compile_program):
    source = """
    #include <tine/tine.h>
    #include <unistd.h>
    int main() {
      alarm(1);
      const auto end = tine::io::now() + std::chrono::milliseconds(1500);
      tine::parallel_for(1, [=](size_t) { while (tine::io::now() < end) continue; });
    }"""
    outcome = tine.run("--no-backtrace", compile_program(source))
    assert outcome.code == 1 and "a timer sent signal SIGALRM" in outcome.stderr, outcome


@pytest.mark.parametrize("how", ["abort", "exit", "crash", "hang"])
def test_a_failure_within_one_flush_loses_no_other_stream(tine, program, tmp_path, how):
    test = {"args": ["FailInFlush", how], "timeout": 1 if how == "hang" else 100}
    outcome = tine.run("--tests", write_list(tmp_path, {"t": test}), program)
    assert verdicts(tine, outcome.result["run"]) == {"t": "timeout" if how == "hang" else "failed"}
    assert outcome.files["t/log"] == outcome.files["t/stream"] == b"kept\n"
    assert outcome.files["t/stdout.log"].startswith(b"kept\nFATAL\n")


@pytest.mark.parametrize("case", ["FailInFlush", "FailInCookieWriter"])
def test_a_logger_that_ends_its_task_is_not_flushed_again(tine, program, case):
    assert tine.run("--no-backtrace", program, "--", case, "abort").stdout == "kept\nFATAL\n"


@pytest.mark.parametrize("then", ["Return", "Exit", "Raise"])
@pytest.mark.parametrize("how, reason", [("assert", 'assert(how != "assert") failed'), ("throw", "wrong count")])
def test_the_handler_of_sigabrt_runs_and_the_failure_stands(tine, program, then, how, reason):
    outcome = tine.run("--no-backtrace", program, "--", f"HandleAbortAnd{then}", how)
    assert outcome.stdout == "closed\n" and reason in outcome.result["failure"]["reason"], outcome
