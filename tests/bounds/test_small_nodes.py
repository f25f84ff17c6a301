"""On a node with little memory, what does not fit costs nothing else."""

import pytest

from harness.build import REPO
from harness.listed import verdicts, write_list
from harness.processes import wait_until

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

# Its written blocks take over half of what a node of 128 MiB has for runs, until the gate opens.
HOLDS_MEMORY = r"""
#include <sys/mman.h>
#include <cstdio>
#include "gate.h"
int main() {
  std::puts("begun"), std::fflush(stdout);
  auto* memory = static_cast<volatile char*>(
      mmap(nullptr, 64L << 30, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0));
  for (long block = 0; block < 28'000; ++block) {
    for (long at = 0; at < 1900; ++at) memory[(block << 16) + at] = 1;
  }
  std::puts("written"), std::fflush(stdout);
  WaitAtGate(1);
}
"""

LEAVES_FILES = r"""
#include <fstream>
int main(int, char** argv) { for (int k = 0; k < 500; ++k) std::ofstream(std::string(202, 'd') + std::to_string(k)) << k << argv[1]; }
"""


def test_one_test_that_outgrows_its_node_does_not_cost_the_others(tine, compile_program, tmp_path):
    sound = {f"sound-{number}": ["10"] for number in range(20)}
    tests = write_list(tmp_path, {"scatter": ["250000"]} | sound)
    outcome = tine.run("--slots", 1, "--memory", "128M", "--tests", tests, compile_program(SCATTERS_STORES))
    assert outcome.result, outcome
    found = verdicts(tine, outcome.result["run"])
    assert {found.get(name) for name in sound} == {"passed"}, outcome
    assert outcome.code == 4 and found["scatter"] == "unfinished", outcome
    assert "test scatter was given up" in outcome.result["reason"], outcome


def test_two_such_tests_on_a_cluster_do_not_cost_the_others(start_cluster, compile_program, tmp_path):
    cluster = start_cluster(3, "--slots", 2, "--memory", "64M")
    sound = {f"sound-{number}": ["10"] for number in range(20)}
    tests = write_list(tmp_path, {"scatter-0": ["250000"]} | sound | {"scatter-1": ["250000"]})
    outcome = cluster.run("--tests", tests, compile_program(SCATTERS_STORES))
    assert outcome.code == 4 and "test scatter-0 was given up" in outcome.result["reason"], outcome
    given_up = {"scatter-0": "unfinished", "scatter-1": "unfinished"}
    assert verdicts(cluster, outcome.result["run"]) == dict.fromkeys(sound, "passed") | given_up


def test_jobs_that_fit_alone_all_get_their_answers_in_a_burst(start_cluster, compile_program):
    program = compile_program(MANY_SMALL_CHILDREN)
    cluster = start_cluster(3, "--slots", 2, "--memory", "64M")
    cluster.check("run", program)
    for running in [cluster.start_run(program) for _ in range(12)]:
        outcome = running.wait()
        assert outcome.code == 0, outcome


def test_a_job_that_another_crowds_out_waits_and_starts_again(start_cluster, compile_program):
    cluster, program = start_cluster(1, "--slots", 2, "--memory", "128M"), compile_program(HOLDS_MEMORY, "-I", REPO / "tests/faults")
    gate = cluster.new_folder() / "gate"
    gate.write_text("0")
    runs = [cluster.start_run("--live", f"gate={gate}", program) for _ in range(2)]
    wait_until(lambda: "raise --memory" in cluster.node_logs(), "they do not fit together")
    with open(gate, "r+") as file:
        file.write("1")
    for running in runs:
        outcome = running.wait()
        assert (outcome.code, outcome.stdout) == (0, "begun\nwritten\n"), outcome


def test_tests_that_each_fit_alone_take_turns(start_cluster, compile_program, tmp_path):
    cluster = start_cluster(1, "--slots", 4, "--memory", "128M")
    program = compile_program(HOLDS_MEMORY.replace("WaitAtGate(1);", ""), "-I", REPO / "tests/faults")
    outcome = cluster.run("--timeout", 60, "--tests", write_list(tmp_path, {f"t-{i}": [] for i in range(6)}), program)
    assert outcome.code == 0, outcome


@pytest.mark.xfail(reason="H104: the run is stopped. It is a race", strict=False, raises=AssertionError)
def test_tests_that_fork_and_each_fit_alone_take_turns(tine, compile_program, tmp_path):
    forks = "tine::parallel_for(16, [](size_t) { for (volatile long turn = 0; turn < 3'000'000;) turn = turn + 1; }); }"
    program = compile_program("#include <tine/tine.h>" + SCATTERS_STORES.rstrip().removesuffix("}") + forks)
    tests = write_list(tmp_path, {f"t{number}": ["16000"] for number in range(12)})
    outcome = tine.run("--timeout", 60, "--slots", 4, "--memory", "64M", "--tests", tests, program)
    assert outcome.code == 0, outcome


@pytest.mark.xfail(reason="H220: one join gathers all its children's scratch names at once", strict=True, raises=AssertionError)
def test_children_may_leave_many_scratch_files(tine, compile_program):
    program = compile_program(r"""#include <tine/tine.h>
    #include <fstream>
    int main() {
      tine::parallel_for(1000, [](size_t child) {
        for (int k = 0; k < 60; ++k) std::ofstream("/tmp/" + std::string(230, 'n') + std::to_string(child * 60 + k));
      });
    }""")
    outcome = tine.run("--slots", 2, "--memory", "64M", program)
    assert outcome.code == 0, outcome


def test_jobs_with_many_arguments_wait_in_the_queue_until_there_is_room(start_cluster, compile_program):
    cluster = start_cluster(1, "--slots", 1, "--memory", "64M")
    program = compile_program("int main(int, char** argv) { for (volatile bool is_endless = *argv[1] == 'e'; is_endless;) continue; }")
    *endless, last = (cluster.submit(program, "--", kind, *["0"] * 90_000) for kind in "eeq")
    wait_until(lambda: all(f"run {run}: leading it" in cluster.node_logs() for run in endless), "two have begun")
    cluster.check("run", program, "--", "quick")
    assert f"run {last}: leading it" not in cluster.node_logs()
    cluster.check("cancel", endless[0])
    cluster.check("cancel", endless[1])
    cluster.check("wait", last)


@pytest.mark.xfail(reason="K52: the list of a task's written blocks cannot spill", strict=True, raises=AssertionError)
def test_a_task_that_scatters_its_stores_spills(tine, compile_program):
    outcome = tine.run("--slots", 1, "--memory", "64M", compile_program(SCATTERS_STORES), "--", 250_000)
    assert outcome.code == 0, outcome


@pytest.mark.xfail(reason="H110: an aborted run's list of files is copied outside the budget", strict=False, raises=AssertionError)
def test_very_many_files_leave_a_node_within_its_memory(start_cluster, compile_program, tmp_path):
    cluster = start_cluster(1, "--slots", 2, "--memory", "128M")
    cluster("run", "--tests", write_list(tmp_path, {"t": {"args": ["{seed}"], "seeds": 250}}), compile_program(LEAVES_FILES))
    assert cluster.node("n0")["peak_memory_bytes"] in range(1, 140 << 20)


def test_a_list_of_a_million_seeds_leaves_a_node_within_its_memory(start_cluster, compile_program, tmp_path):
    cluster = start_cluster(1, "--slots", 2, "--memory", "64M")
    program = compile_program("int main(int, char** argv) { return *argv[1] == '0'; }")
    cluster("run", "--timeout", 20, "--tests", write_list(tmp_path, {"t": {"args": ["{seed}"], "seeds": 1_000_000}}), program)
    assert cluster.node("n0")["peak_memory_bytes"] in range(1, 80 << 20)
