"""An aborted run has what it takes to debug the tasks that were still under way."""

import signal
import subprocess

import pytest

from harness.debugger import gdb, start_gdb
from harness.processes import cpu_seconds_below, is_running, send_signal, wait_until

# Its last reading comes long after any commit that is made for its age alone.
HANGS_LATE = r"""#include <tine/tine.h>
#include <chrono>
#include <iostream>
using namespace std::chrono_literals;
volatile bool go_on = false;
[[gnu::noinline]] void Hang() { while (!go_on) continue; }
int main() {
  tine::fork([] {
    tine::fork([] {}).join();
    for (const auto start = tine::io::now(); tine::io::now() - start < 9s;) {
      for (volatile int i = 0; i < 20'000'000;) i = i + 1;
    }
    Hang();
  }).join();
}"""
AWAITS_INPUT = r"""#include <tine/tine.h>
#include <cstdio>
#include <unistd.h>
[[gnu::noinline]] int Hang() { return getchar(); }
int main() {
  for (char c = 0; c != '.'; (void)tine::io::now()) (void)!read(0, &c, 1);
  return Hang();
}"""
POLLS = r"""#include <tine/tine.h>
#include <cstdio>
volatile long rounds = 0;
int main() {
  for (;; (void)tine::io::now()) {
    if ((rounds = rounds + 1) == 100) puts("polling"), fflush(stdout);
    for (volatile int i = 0; i < 100'000;) i = i + 1;
  }
}"""
NEVER_FORKS = r"""#include <tine/tine.h>
volatile bool go_on = false;
int main() { tine::fork([] { while (!go_on) continue; }).join(); }"""


@pytest.mark.parametrize("nodes", [[], pytest.param(["--nodes", 3], marks=pytest.mark.cluster)], ids=["alone", "nodes"])
def test_an_abort_keeps_a_hung_tasks_last_readings_and_its_forks(nodes, tine, compile_program):
    running = tine.start_run(*nodes, "--slots", 1, "--memory", "256M", compile_program(HANGS_LATE))
    run = wait_until(running.run_id, "the run is accepted")
    before = cpu_seconds_below(running.pid)
    wait_until(lambda: cpu_seconds_below(running.pid) > before + 13, "the child hangs")
    send_signal(running.pid, signal.SIGTERM)
    running.wait()
    assert "Breakpoint 1, Hang" in gdb(tine, run, "0.0", "break Hang", "continue")
    assert "= false" in gdb(tine, run, "0.0.0", "print go_on")
    for task in "0.0.1", "0.0.1.0":
        outcome = start_gdb(tine, run, task).wait()
        assert outcome.code == 2 and "task 0.0 had forked 1 of its children" in outcome.stderr, outcome


@pytest.mark.parametrize("nodes", [[], pytest.param(["--nodes", 3], marks=pytest.mark.cluster)], ids=["alone", "nodes"])
def test_a_task_that_waits_for_input_has_its_last_reading(nodes, tine, compile_program):
    """NOH7"""
    running = tine.start_run(*nodes, "--slots", 1, "--timeout", 8, compile_program(AWAITS_INPUT), stdin=subprocess.PIPE)
    running.process.stdin.write(b"x" * 20 + b".")
    running.process.stdin.flush()
    wait_until(lambda: running.process.poll() is not None, "its time is up")
    assert "Breakpoint 1, Hang" in gdb(tine, running.wait().result["run"], "0", "break Hang", "continue")


def test_a_task_that_is_lost_lacks_its_last_readings(tine, compile_program):
    """As docs/limits.md says. It has those on which its text rests."""
    running = tine.start_run(compile_program(POLLS))
    wait_until(lambda: "polling" in running.text_so_far(), "it has read the clock")
    run = running.run_id()
    send_signal(running.pid, signal.SIGKILL)
    running.wait()
    stopped = gdb(tine, run, "0", "continue", "print rounds >= 100")
    assert "SIGKILL" in stopped and "= true" in stopped, stopped


@pytest.mark.xfail(reason="NOH8: nobody counts a task's forks before its process is killed", strict=True, raises=AssertionError)
def test_a_task_that_was_never_forked_is_refused_after_a_kill(tine, compile_program):
    running = tine.start_run(compile_program(NEVER_FORKS))
    run = wait_until(running.run_id, "the run is accepted")
    wait_until(lambda: cpu_seconds_below(running.pid) > 1, "the child hangs")
    send_signal(running.pid, signal.SIGKILL)
    running.wait()
    debugging = start_gdb(tine, run, "0.0.9")
    wait_until(lambda: "press Ctrl-C" in debugging.text_so_far("stderr") or not is_running(debugging.pid), "it has decided")
    assert "there is no task 0.0.9" in debugging.text_so_far("stderr")
