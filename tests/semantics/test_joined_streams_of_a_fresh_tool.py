"""A fresh tool's stderr need not be the same, wherever it goes."""

import pytest

SOURCE = r"""
#include <tine/tine.h>
#include <unistd.h>
#include <cstdio>
int main(int, char** argv) {
  int in[2], out[2];
  pipe(in), pipe(out);
  if (fork() == 0) dup2(in[0], 0), dup2(out[1], 1), dup2(out[1], 2), execlp("dash", "dash", "-c", argv[1], nullptr);
  FILE* replies = fdopen(out[0], "r");
  const auto ask = [&] {
    char line[99];
    dprintf(in[1], "sat\n");
    while (std::fgets(line, sizeof line, replies) && *line == ';') continue;
    std::fputs(line, stdout);
  };
  ask();
  tine::fork(ask, {.keep = tine::only()}).join();
}"""


STILL_OPEN = pytest.param("$$", marks=pytest.mark.xfail(strict=True, reason="W112: a joined stderr must repeat too"))


@pytest.mark.parametrize("warning", ["control", STILL_OPEN])
def test_a_varying_warning_aborts_nothing(tine, compile_program, warning):
    outcome = tine.run(compile_program(SOURCE), "--", f'echo "; {warning}" >&2; exec cat', env={"TINE_TOOLS": "dash"})
    assert (outcome.code, outcome.stdout) == (0, "sat\nsat\n"), outcome
