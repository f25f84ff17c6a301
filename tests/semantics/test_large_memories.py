"""Large and sparse memories hold what they would natively, and no hash or mark depends on how a node pages them.

TINE_MEMORY_SEEDS=FIRST:END tries other random programs.
"""

import os
import subprocess
from pathlib import Path

import pytest

from harness.build import compile_tool
from harness.command import Tine
from harness.hopping import HOPPING_TINE, Hops

SOURCE = Path(__file__).with_name("large_memories.cc")
SEEDS = range(*map(int, os.environ.get("TINE_MEMORY_SEEDS", "0:4").split(":")))
# With slots alone, for the most part; with slabs that run out; and with spans too.
MEMORIES = ("200M", "280M", "4G")


def hashes(tine, outcome):
    assert outcome.code == 0, outcome
    return outcome.answer, tine.steps(outcome.result["run"])


@pytest.mark.parametrize("seed", SEEDS)
def test_a_random_program_agrees_with_its_plain_build(seed, tine, compile_program):
    plain = subprocess.run([compile_tool(SOURCE), str(seed)], capture_output=True, text=True, check=True)
    outcome = tine.run("--slots", 1, "--memory", MEMORIES[-1], compile_program(SOURCE), "--", seed)
    assert (outcome.code, outcome.stdout) == (0, plain.stdout), outcome


@pytest.mark.parametrize("seed", SEEDS)
def test_its_steps_and_marks_are_the_same_on_any_node(seed, tine, compile_program):
    first, *rest = (hashes(tine, tine.run("--slots", 1, "--memory", memory, compile_program(SOURCE), "--", seed, "marks"))
                    for memory in MEMORIES)
    assert rest == [first] * len(rest)


@pytest.mark.parametrize("seed", SEEDS[::2])
def test_they_are_the_same_from_any_checkpoint(seed, tine, compile_program, tmp_path):
    job = ("--slots", 1, "--memory", MEMORIES[-1], compile_program(SOURCE), "--", seed, "marks")
    hops = Hops(tmp_path / "hops")
    with Tine(tine.folder, HOPPING_TINE) as hopping:
        hopping.env |= hops.env
        assert hashes(tine, hopping.run(*job)) == hashes(tine, tine.run(*job))
    assert hops.count("taken") > 0


DROPS = """
#include <sys/mman.h>
#include <tine/tine.h>
#include <cstdio>
#include <string_view>
int main(int, char** argv) {
  const std::string_view sibling = argv[1];
  const size_t size = 1ul << 42;
  char* ram = (char*)mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  ram[5000] = ram[size / 2] = ram[size - 1] = 1;
  tine::parallel_for(2, [&](size_t i) {
    if (i == 0) madvise(ram + 4096, size - 8192, MADV_DONTNEED), ram[size / 4] = 2;
    if (i == 1 && sibling == "stores") ram[size / 3] = 3;
    if (i == 1 && sibling == "drops") madvise(ram + size / 8, 1 << 20, MADV_DONTNEED);
  });
  printf("%d %d %d %d", ram[5000], ram[size / 4], ram[size / 2], ram[size - 1]);
}"""


def test_terabytes_that_a_child_drops_are_zeros_in_its_parent(tine, compile_program):
    outcome = tine.run(compile_program(DROPS), "--", "rests")
    assert (outcome.code, outcome.stdout) == (0, "0 2 0 1"), outcome


@pytest.mark.parametrize("sibling", ["stores", "drops"])
def test_dropping_pages_that_were_never_touched_still_writes_them(sibling, tine, compile_program):
    outcome = tine.run("--no-backtrace", compile_program(DROPS), "--", sibling)
    assert outcome.result["status"] == "conflict", outcome
