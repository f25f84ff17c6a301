"""B106: the command that `ls` gives for a running job's failure shows that test's text, or says why it cannot."""

import shlex

import pytest

from harness.listed import verdicts
from harness.processes import wait_until

FORKED = r"""
#include <tine/tine.h>
#include <cstdio>
#include <cstdlib>
int main(int, char** argv) {
  const std::size_t bad = std::atoi(argv[1]);
  const auto test = [=](std::size_t i) {
    for (volatile int turn = 0; i != bad;) turn = 0;
    std::fprintf(stderr, "bad parity\n"), std::exit(1);
  };
  return !tine::fork_each(2, test, {.name = [=](std::size_t i) { return i == bad ? "checker" : "soak"; }}).join_all().empty();
}
"""


@pytest.mark.parametrize("place", ["0", "1"])  # Before the soak, which is the control; and behind it.
def test_the_offered_logs_are_not_silently_empty(tine, compile_program, place):
    def says_something():
        [command] = [shlex.split(line, comments=True) for line in tine.check("ls").splitlines() if "checker" in line]
        shown = tine(*command[1:])
        return shown.stdout + shown.stderr

    run = tine.submit("--slots", 2, compile_program(FORKED), "--", place)
    try:
        wait_until(lambda: verdicts(tine, run).get("checker") == "failed", "one has failed")
        wait_until(says_something, "the command gives the text, or a reason", timeout_s=10)
    finally:
        tine.check("cancel", run)
