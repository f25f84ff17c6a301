"""Many stacks, each with a guard page, as SystemC gives its threads."""

import resource

import pytest

from harness.listed import write_list

MAKES_STACKS = """
#include <sys/mman.h>
#include <cstdlib>
int main(int, char** argv) {
  for (int i = 0; i < atoi(argv[1]); ++i) {
    const int bytes = 0x41000;
    auto* stack = static_cast<char*>(mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    if (mprotect(stack, 4096, PROT_NONE) != 0) return 1;
    stack[bytes - 8] = 1;
  }
}
"""


@pytest.mark.xfail(reason="B111: each `mprotect` copies the set of all the task's spans", strict=False, raises=AssertionError)
def test_guarded_stacks_cost_in_proportion_to_their_number(tine, compile_program, tmp_path):
    program = compile_program(MAKES_STACKS)

    def processor_seconds(stacks):
        before = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
        tine.check("run", "--slots", 1, "--tests", write_list(tmp_path, {"threads": [str(stacks)]}), program)
        return sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - before

    assert processor_seconds(16_000) < 2 * 16 * processor_seconds(1000)
