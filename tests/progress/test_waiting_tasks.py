"""A task that only waits has nothing new to save."""

import contextlib

from harness.listed import write_list
from harness.processes import wait_until

WAITS_OR_WORKS = r"""
#include <cstdlib>
int main(int, char** argv) {
  if (*argv[1] == 's') return std::system("sleep 3000");
  for (volatile bool is_endless = true; is_endless;) continue;
}
"""


def test_a_test_that_waits_for_a_tool_is_not_saved_again_and_again(start_cluster, compile_program, tmp_path):
    cluster = start_cluster(1, "--slots", 2, "--memory", "256M")
    cluster.check("cluster", "tools", "--set", "sleep")
    run = cluster.submit("--tests", write_list(tmp_path, {"waits": ["sleep"], "works": ["work"]}), compile_program(WAITS_OR_WORKS))
    folder, waits, works = cluster.dir / "nodes/n0/data/checkpoints", set(), set()

    def both_are_saved():
        for number, seen in enumerate([waits, works]):
            with contextlib.suppress(FileNotFoundError):
                seen.add(int((folder / f"{run}.0.{number}").stat().st_mtime) // 2)
        return waits and len(works) >= 6

    wait_until(both_are_saved, "the one that works has taken several checkpoints")
    assert len(waits) <= 3
