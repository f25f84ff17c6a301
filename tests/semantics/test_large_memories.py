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
