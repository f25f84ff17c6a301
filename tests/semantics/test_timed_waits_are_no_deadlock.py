"""A wait that time will end is no deadlock, and does not count towards a timeout."""

import pytest

from harness.listed import verdicts, write_list

SOURCE = """
#include <poll.h>
#include <unistd.h>
#include <csignal>
int main(int, char** argv) {
  int in[2], out[2];
  pipe(in), pipe(out);
  if (fork() == 0) dup2(in[0], 0), dup2(out[1], 1), execlp("bash", "bash", "-c", argv[1], nullptr);
  struct sigaction action = {};
  action.sa_handler = [](int) {};
  sigaction(SIGALRM, &action, nullptr);
  if (*argv[2] == 'a') alarm(4);
  pollfd reply = {out[0], POLLIN};
  *argv[2] == 'p' ? poll(&reply, 1, 4000) : read(out[0], in, 1);
}"""
CASES = {
    "control_sleep": ["sleep 4; echo", "read"],
    "tools_timed_wait": ["read -t 4; echo", "read"],
    "control_poll": ["read", "poll"],
    "own_alarm": ["read", "alarm"],
}


@pytest.mark.parametrize("case", CASES)
def test_a_timed_wait_is_not_charged(tine, compile_program, tmp_path, case):
    tests = write_list(tmp_path, {"t": CASES[case]}, timeout=1)
    outcome = tine.run("--no-backtrace", "--tests", tests, compile_program(SOURCE), env={"TINE_TOOLS": "bash"})
    assert verdicts(tine, outcome.result["run"]) == {"t": "passed"}, outcome


PERIODIC = pytest.param("ualarm(100'000, 100'000);",
                        marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="H127: a handler might end the wait"))


@pytest.mark.parametrize("timer", ["", PERIODIC])
def test_a_deadlock_beside_a_trap_or_a_periodic_timer_times_out(tine, compile_program, tmp_path, timer):
    source = SOURCE.replace("  pollfd", f"  signal(SIGALRM, action.sa_handler); {timer} pollfd")
    tests = write_list(tmp_path, {"t": ["trap : EXIT; cat", "read"]}, timeout=1)
    outcome = tine.run("--no-backtrace", "--timeout", 6 if timer else 60, "--tests", tests, compile_program(source),
                       env={"TINE_TOOLS": "bash"})
    assert outcome.code == 1 and verdicts(tine, outcome.result["run"]) == {"t": "timeout"}, outcome
