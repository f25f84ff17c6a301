"""A fresh tool's stderr must be the same again, if it shares its stdout."""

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


def run(tine, compile_program, warning):
    return tine.run(compile_program(SOURCE), "--", f'echo "; {warning}" >&2; exec cat', env={"TINE_TOOLS": "dash"})


def test_a_warning_that_repeats_aborts_nothing(tine, compile_program):
    outcome = run(tine, compile_program, "control")
    assert (outcome.code, outcome.stdout) == (0, "sat\nsat\n"), outcome


def test_a_warning_that_varies_aborts_the_job_by_name(tine, compile_program):
    """W112, a limit."""
    outcome = run(tine, compile_program, "$$")
    assert (outcome.code, outcome.stdout) == (4, "sat\n") and "dash" in outcome.stderr, outcome
