"""Jobs that wait, or repeat their work, though the cluster has what they need."""

import contextlib
from pathlib import Path

import pytest

from harness.build import REPO
from harness.processes import wait_until

GATED = '#include "gate.h"\nint main() { WaitAtGate(1); }'

LARGE = r"""
asm(".pushsection .rodata; .fill MEBIBYTES << 20, 1, 7; .popsection");
int main(int argc, char**) { for (volatile bool is_endless = argc > 1; is_endless;) continue; }
"""

FORKS_AND_GOES_ON = r"""
#include <tine/tine.h>
int main() {
  tine::parallel_for(2, [](std::size_t child) {
    if (child == 0) tine::fork([] {}).join();
    for (volatile long count = 0;;) count = count + 1;
  });
}
"""


@pytest.mark.xfail(reason="A45: the halves of --verify are fixed", strict=False, raises=AssertionError)
def test_a_verified_run_ends_with_one_of_three_nodes_down(start_cluster, compile_program):
    cluster, program = start_cluster(3, "--slots", 1, "--memory", "256M"), compile_program(GATED, "-I", REPO / "tests/faults")
    gate = cluster.new_folder() / "gate"
    gate.write_text("0")
    # One node is a half by itself, and each run draws which.
    runs = [cluster.start_run("--verify", "--live", f"gate={gate}", program) for _ in range(9)]
    wait_until(lambda: cluster.node_logs().count("first pass") >= len(runs), "all have begun")
    cluster.kill("n2")
    with open(gate, "r+") as file:
        file.write("1")

    def one_waits():
        return "waits for one of n2" in cluster.node_logs()

    wait_until(lambda: one_waits() or all(running.process.poll() is not None for running in runs), "all have ended")
    assert not one_waits()


@pytest.mark.xfail(reason="A46: roots that wait for room have no order", strict=True, raises=AssertionError)
def test_a_large_program_is_not_overtaken_by_later_ones(start_cluster, compile_program):
    first, large, later = (compile_program(LARGE.replace("MEBIBYTES", str(size))) for size in (10, 23, 11))
    cluster = start_cluster(1, "--slots", 3, "--memory", "128M")

    def has_waited(run):
        return f"run {run} waits: its program" in cluster.node_logs()

    cluster.submit(first, "--", "endless")
    wait_until(lambda: "tine-program" in Path(f"/proc/{cluster.node('n0')['pid']}/maps").read_text(), "the first is loaded")
    waiting = cluster.submit(large)
    wait_until(lambda: has_waited(waiting), "the large one waits")
    overtaking = cluster.submit(later)
    wait_until(lambda: has_waited(overtaking) or f"run {overtaking}: ok" in cluster.node_logs(), "the later one waits or ends")
    assert has_waited(overtaking)


@pytest.mark.xfail(reason="A53: a task takes no checkpoint after its first fork", strict=True, raises=AssertionError)
def test_a_task_that_has_joined_its_children_takes_checkpoints(start_cluster, compile_program):
    cluster = start_cluster(1, "--slots", 2, "--memory", "256M")
    run = cluster.submit(compile_program(FORKS_AND_GOES_ON))
    folder, seen = cluster.dir / "nodes/n0/data/checkpoints", set()

    def count_siblings():
        with contextlib.suppress(FileNotFoundError):
            seen.add(int((folder / f"{run}.0.1").stat().st_mtime))
        return len(seen)

    wait_until(lambda: count_siblings() >= 3, "its sibling has taken several")
    assert (folder / f"{run}.0.0").exists()
