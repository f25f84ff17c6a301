"""Making sure of a tool's reply costs a test neither its timeout nor its watchdog."""

import pytest

from harness.listed import verdicts, write_list

SOURCE = """
#include <sys/wait.h>
#include <tine/tine.h>
#include <unistd.h>
#include <csignal>
#include <cstdlib>
int main(int, char** argv) {
  alarm(atoi(argv[3]));
  for (int round = 0; round < atoi(argv[2]); ++round) {
    int in[2], out[2];
    pipe(in), pipe(out);
    const pid_t tool = fork();
    if (tool == 0) dup2(in[0], 0), dup2(out[1], 1), execlp("dash", "dash", "-c", argv[1], nullptr);
    char reply[4];
    read(out[0], reply, 4);
    kill(tool, SIGKILL), waitpid(tool, nullptr, 0);
  }
  tine::fork([] {}).join();
}"""
CASES = {
    "control": ["echo sat; read more", "20", "0"],
    "works_on": ["echo sat; while :; do :; done", "20", "0"],
    "control_alarm": ["echo sat; read more", "2", "5"],
    "sleeps": ["echo sat; sleep 100", "2", "5"],
}


@pytest.mark.parametrize("case", CASES)
def test_kill_ends_a_tool_at_once(tine, compile_program, tmp_path, case):
    tests = write_list(tmp_path, {"t": CASES[case]}, timeout=3)
    outcome = tine.run("--no-backtrace", "--tests", tests, compile_program(SOURCE), env={"TINE_TOOLS": "dash"})
    assert verdicts(tine, outcome.result["run"]) == {"t": "passed"}, outcome
