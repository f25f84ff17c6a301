"""`tine run > log 2>&1` has the lines in the order of writing."""

import subprocess

import pytest

from harness import build
from harness.processes import wait_until

SOURCE = r"""
#include <cstdlib>
#include <string>
#include <unistd.h>
int main(int, char** argv) {
  const std::string more(atoi(argv[1]), '.'), out = "@out" + more + "\n", err = "@err" + more + "\n";
  for (int i = 0; i < 200; ++i) write(1, out.data(), out.size()), write(2, err.data(), err.size());
  char go = 0;
  return read(0, &go, 1);
}"""


@pytest.mark.parametrize("width", [0, 20_000], ids=["short lines", "more than the lead keeps at hand"])
def test_stdout_and_stderr_keep_their_order(width, start_cluster, compile_program, tmp_path):
    """B105. All of it is shown while the job is still running."""
    cluster, log = start_cluster(1), tmp_path / "log"
    command = [build.TINE, "run", compile_program(SOURCE), "--", str(width)]
    with log.open("w") as file, subprocess.Popen(command, env=cluster.env, stdin=subprocess.PIPE, stdout=file, stderr=file) as running:
        wait_until(lambda: log.read_text().count("@") == 400, "all is shown")
    assert running.returncode == 0
    assert [line.rstrip(".") for line in log.read_text().splitlines() if line.startswith("@")] == ["@out", "@err"] * 200
