"""A tool that ends its own wait by a time limit neither hangs its test, nor gives it a false timeout."""

import pytest

from harness.listed import verdicts, write_list

SOURCE = r"""
#include <unistd.h>
int main(int, char** argv) {
  int in[2], out[2];
  pipe(in), pipe(out);
  if (fork() == 0) dup2(in[0], 0), dup2(out[1], 1), execlp("bash", "bash", "-c", argv[1], nullptr);
  read(out[0], in, 1);
}"""
WAITS = {"control": "read -t 3", "timeout": "timeout 0.1 cat", "alarm": "perl -e 'alarm 20; <STDIN>'"}
OPEN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="H127: a tool's own time limit")


@pytest.mark.parametrize("how", ["control", pytest.param("timeout", marks=OPEN), pytest.param("alarm", marks=OPEN)])
def test_it_passes(tine, compile_program, tmp_path, how):
    tests = write_list(tmp_path, {"t": [WAITS[how] + "; echo done"]}, timeout=1)
    limit = 4 if how == "timeout" else 60
    outcome = tine.run("--no-backtrace", "--timeout", limit, "--tests", tests, compile_program(SOURCE), env={"TINE_TOOLS": "bash"})
    assert outcome.code == 0 and verdicts(tine, outcome.result["run"]) == {"t": "passed"}, outcome
