"""H115: a test that cannot spill on a full node is tried elsewhere (limits.md, P64), even if the other nodes are busy for now."""

import os
import re
from pathlib import Path

import pytest

from harness.disks import fill
from harness.listed import write_list
from harness.processes import wait_until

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

SUITES = r"""
#include <tine/tine.h>
#include <ctime>
#include <vector>
void Work(int seconds) {
  for (const std::time_t start = std::time(nullptr); std::time(nullptr) < start + seconds;) {
    for (volatile int i = 0; i < 20'000'000; i = i + 1) continue;
  }
}
bool Test() {
  std::vector<unsigned long> memory(20 << 20);
  for (unsigned long x = 1; unsigned long& word : memory) word = x = x * 6364136223846793005 + 1;
  Work(3600);
  return memory[std::time(nullptr) % memory.size()] == 0;
}
int main(int argc, char**) {
  Work(4);
  tine::parallel_for(4, [=](std::size_t) {
    Work(3);
    if (argc > 1 ? tine::fork([] { return Test(); }, {.keep = tine::only()}).join() : Test()) __builtin_trap();
  }, {.keep = tine::only()});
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


@pytest.mark.parametrize("small_disks", [4], indirect=True)
@pytest.mark.parametrize("room_mib, arguments", [(24, []), (0, ["nested"])], ids=["nearly full", "under a parent"])
def test_a_worker_that_cannot_spill_uses_up_no_attempts(small_disks, compile_program, room_mib, arguments):
    def failures():
        return re.findall(r"an attempt at task (\S+) ended: .*spill", cluster.node_logs())

    cluster = small_disks
    run = cluster.submit(compile_program(SUITES), "--", *arguments)
    wait_until(lambda: "leading it" in cluster.node_logs(), "the run has a lead")
    node = next(node for node in cluster.nodes() if node["id"] != cluster.lead_of(run))
    filler = fill(Path(f"/proc/{node['pid']}/root{node['data_dir']}"))
    os.truncate(filler, filler.stat().st_size - (room_mib << 20))
    task = wait_until(failures, "a task has failed there")[0]
    with pytest.raises(AssertionError, match="again and again"):
        wait_until(lambda: failures().count(task) > 2, "it is tried there again and again", timeout_s=10)
