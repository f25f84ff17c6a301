"""On a node with little memory, what does not fit costs nothing else."""

import pytest

from harness.listed import verdicts, write_list

SCATTERS_STORES = r"""
#include <sys/mman.h>
#include <cstdlib>
int main(int, char** argv) {
  auto* memory = static_cast<volatile char*>(
      mmap(nullptr, 64L << 30, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0));
  unsigned long address = 1;
  for (long store = std::atol(argv[1]); store > 0; --store) {
    address = address * 6364136223846793005 + 1;
    memory[address >> 28] = store | 1;
  }
}
"""

MANY_SMALL_CHILDREN = r"""
#include <tine/tine.h>
#include <vector>
int main() {
  constexpr size_t kCells = 3000, kWords = 64;
  std::vector<unsigned long> now(kCells * kWords, 1), next(kCells * kWords);
  for (size_t round = 0; round < 4; ++round) {
    tine::parallel_for(kCells, [&](size_t cell) {
      const size_t source = (cell * 7 + round + 1) % kCells;
      for (size_t w = 0; w < kWords; ++w) next[cell * kWords + w] = now[source * kWords + w] * 0x5851f42d4c957f2d + cell * kWords + w;
    });
    now.swap(next);
  }
}
"""


@pytest.mark.xfail(reason="H104: the list of a task's written blocks cannot spill, and ends its run", strict=True, raises=AssertionError)
def test_one_test_that_outgrows_its_node_does_not_cost_the_others(tine, compile_program, tmp_path):
    sound = {f"sound-{number}": ["10"] for number in range(20)}
    tests = write_list(tmp_path, {"scatter": ["250000"]} | sound)
    outcome = tine.run("--slots", 1, "--memory", "128M", "--tests", tests, compile_program(SCATTERS_STORES))
    assert outcome.result, outcome
    found = verdicts(tine, outcome.result["run"])
    assert {found.get(name) for name in sound} == {"passed"}, outcome


@pytest.mark.xfail(reason="H112: a lead starts eight runs whatever its memory, and then stops some", strict=False, raises=AssertionError)
def test_jobs_that_fit_alone_all_get_their_answers_in_a_burst(start_cluster, compile_program):
    program = compile_program(MANY_SMALL_CHILDREN)
    cluster = start_cluster(3, "--slots", 2, "--memory", "64M")
    cluster.check("run", program)
    for running in [cluster.start_run(program) for _ in range(12)]:
        outcome = running.wait()
        assert outcome.code == 0, outcome


@pytest.mark.xfail(reason="H110: a list is decoded whole, with no look at the budget", strict=True, raises=AssertionError)
def test_a_list_of_a_million_seeds_leaves_a_node_within_its_memory(start_cluster, compile_program, tmp_path):
    cluster = start_cluster(1, "--slots", 2, "--memory", "64M")
    cluster("run", "--timeout", 20, "--tests", write_list(tmp_path, {"t": {"seeds": 1_000_000}}), compile_program("int main() {}"))
    assert cluster.node("n0")["peak_memory_bytes"] in range(1, 80 << 20)
