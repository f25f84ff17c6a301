"""A child that is never joined cannot abort its job."""

import pytest

from harness.build import REPO

NEARLY_FILLS_A_NODE = """
#include <tine/tine.h>
#include <cstdlib>
#include <string>
void Name(int count, char letter) {
  for (int i = 0; i < count; ++i) tine::output(std::to_string(i) + std::string(200, letter), {});
}
int main(int, char** argv) {
  const auto never_joined = tine::fork_each(atoi(argv[1]), [](std::size_t) { Name(100, 'x'); });
  tine::fork([] {
    for (const auto end = tine::io::now() + std::chrono::seconds(3); tine::io::now() < end;) {
      for (volatile int i = 0; i < 10'000'000; i = i + 1) continue;
    }
  }).join();
  Name(72'000, 'y');
}
"""
LOGS_FOR_EVER = "for (;;) tine::guest::CallNode(tine::abi::Call::kNow)"  # Most readings by the API log nothing.


@pytest.mark.parametrize("hog", [
    "Name(1'000'000, 'x')",
    "Descend()",
    pytest.param(LOGS_FOR_EVER, marks=pytest.mark.xfail(reason="K51: what a task has logged stays", strict=False)),
], ids=["held_back", "joining", "logging"])
def test_one_large_child_that_is_never_joined_cannot_abort_such_a_job(hog, tine, compile_program):
    # It leaves without destroying the group, which would stop the child before the job needs most.
    source = NEARLY_FILLS_A_NODE.replace("Name(100, 'x')", hog).replace("'y');", "'y'), exit(0);")
    source = source.replace("int main", "void Descend() { Name(500, 'x'), tine::fork(Descend).join(); }\nint main")
    program = compile_program('#include "toolchain/guest/gate.h"' + source, f"-I{REPO}/src")
    outcome = tine("run", "--memory", "128M", "--slots", 2, program, "--", 1)
    assert outcome.code == 0, outcome.stderr


def test_children_that_are_never_joined_cannot_abort_a_job_that_nearly_fills_its_node(tine, compile_program):
    for children in 0, 4000, 4000, 4000:  # How much they take is a race.
        outcome = tine("run", "--memory", "128M", "--slots", 2, compile_program(NEARLY_FILLS_A_NODE), "--", children)
        assert outcome.code == 0, f"with {children} such children: {outcome.stderr}"
