"""A tool that writes without end uses up max_ticks, wherever its text goes."""

import pytest

from harness.listed import by_name, write_list

SOURCE = """
#include <sys/wait.h>
#include <cstdio>
int main(int, char** argv) { popen(argv[1], "r"), wait(nullptr); }"""


@pytest.mark.parametrize("command", ["yes > /dev/null", "yes"], ids=["control", "pipe"])
def test_max_ticks_stops_a_flood(tine, compile_program, tmp_path, command):
    tests = write_list(tmp_path, {"t": [command]}, max_ticks=20000)
    program = compile_program(SOURCE)
    outcome = tine.run("--no-backtrace", "--memory", "1G", "--tests", tests, program, env={"TINE_TOOLS": "yes"}, timeout_s=20)
    assert "max_ticks" in str(by_name(tine, outcome.result["run"])["t"].get("reason")), outcome
