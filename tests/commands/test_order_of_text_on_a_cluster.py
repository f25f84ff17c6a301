"""`tine run > log 2>&1` has the lines in the order of writing."""

import subprocess

import pytest

from harness import build

SOURCE = """
#include <unistd.h>
int main() {
  for (int i = 0; i < 200; ++i) write(1, "@out\\n", 5), write(2, "@err\\n", 5);
  for (volatile long turn = 0; turn < 2'000'000'000;) turn = turn + 1;
}"""


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="B105: live text comes stream by stream")
def test_stdout_and_stderr_keep_their_order(start_cluster, compile_program):
    cluster = start_cluster(1)
    command = [build.TINE, "run", compile_program(SOURCE)]
    log = subprocess.run(command, env=cluster.env, stdout=subprocess.PIPE, stderr=subprocess.STDOUT,
                         text=True, check=True, timeout=300).stdout
    assert [line for line in log.splitlines() if line.startswith("@")] == ["@out", "@err"] * 200
