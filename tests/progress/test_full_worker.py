"""H115: a test that cannot spill on a full node is tried elsewhere (limits.md, P64), even if the other nodes are busy for now."""

from pathlib import Path

import pytest

from harness.disks import fill
from harness.listed import write_list

FILLS_AND_WAITS = r"""
#include <ctime>
#include <vector>
int main() {
  std::vector<unsigned long> memory(20 << 20);
  for (unsigned long x = 1; unsigned long& word : memory) word = x = x * 6364136223846793005 + 1;
  for (const std::time_t start = std::time(nullptr); std::time(nullptr) < start + SECONDS;) {
    for (volatile int i = 0; i < 20'000'000; i = i + 1) continue;
  }
  return memory[std::time(nullptr) % memory.size()] == 0;
}
"""


@pytest.mark.parametrize("small_disks", [4], indirect=True)
def test_one_full_disk_does_not_abort_a_night_of_long_tests(small_disks, compile_program, tmp_path):
    cluster = small_disks
    program = compile_program(FILLS_AND_WAITS, "-DSECONDS=25")
    node = cluster.node("n3")
    fill(Path(f"/proc/{node['pid']}/root{node['data_dir']}"))
    outcome = cluster.run("--tests", write_list(tmp_path, {f"t{i}": [] for i in range(12)}), program)
    assert outcome.code == 0, outcome.stderr
