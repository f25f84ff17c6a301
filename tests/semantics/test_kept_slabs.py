"""A task gets its predecessors' slabs, and finds nothing of theirs in them. See journal/kept-memory.md."""

import subprocess
from pathlib import Path

import pytest

from harness.build import compile_tool
from harness.processes import memory_bytes, sampling

SOURCE = Path(__file__).with_name("heirs.cc")
SMALL_MIB = 300  # Slabs that are kept must give way to the cache, and to others.


@pytest.mark.parametrize("seed", range(3))
def test_siblings_in_one_sandbox_agree_with_processes(seed, tine, compile_program):
    plain = subprocess.run([compile_tool(SOURCE), str(seed)], capture_output=True, text=True, check=True)
    outcome = tine.run("--slots", 1, "--memory", "4G", compile_program(SOURCE), "--", seed)
    assert (outcome.code, outcome.stdout) == (0, plain.stdout), outcome


def test_marks_and_hashes_are_the_same_on_a_node_that_takes_the_slabs_back(tine, compile_program):
    job = compile_program(SOURCE), "--", 3, "marks"
    ample = tine.run("--slots", 1, "--memory", "4G", *job)
    running = tine.start("run", "--slots", 2, "--memory", f"{SMALL_MIB}M", *job, collect=True)
    with sampling(lambda: memory_bytes(running.pid)) as samples:
        small = running.wait()
    assert ample.code == 0 and small.answer == ample.answer, small
    assert max(samples) <= SMALL_MIB << 20
