"""No single test can abort a list: one that outgrows memory and then the disk is given up, and the others end (H620)."""

import pytest

from harness.listed import verdicts, write_list

# A sound test takes more memory than it has, too.
GROWS = r"""
#include <tine/tine.h>
#include <cstdio>
#include <cstdlib>
#include <string>
#include <vector>
void Grow(std::string how, unsigned long x, unsigned long mebibytes) {
  FILE* dump = how == "dump" ? std::fopen("waves", "w") : nullptr;
  std::vector<std::vector<unsigned long>> kept;
  for (; mebibytes > 0; --mebibytes) {
    if (dump == nullptr || kept.empty()) kept.emplace_back(1 << 17);
    for (unsigned long& word : kept.back()) word = x = x * 6364136223846793005 + 1;
    if (dump != nullptr) std::fwrite(kept.back().data(), 1, 1 << 20, dump);
  }
  std::printf("%lu\n", kept.front()[7]);
  if (how == "abort") std::abort();
}
int main(int, char** argv) {
  const auto grow = [=] { Grow(argv[1], std::atol(argv[2]), std::atol(argv[3])); };
  argv[1] == std::string("child") ? tine::fork(grow, {.keep = tine::only()}).join() : grow();
}
"""
SOUND = {f"sound-{number}": ["leak", str(number), "20"] for number in range(12)}


@pytest.mark.parametrize("nodes, how", [(1, "leak"), (1, "dump"), (1, "child"), (3, "leak")])
def test_the_others_end_and_it_is_named(nodes, how, cluster_on_disks, compile_program, tmp_path):
    cluster = cluster_on_disks(["512m"] * nodes)
    tests = write_list(tmp_path, {"endless": [how, "99", str(10**9)]} | SOUND)
    outcome = cluster.run("--tests", tests, compile_program(GROWS))
    assert outcome.code == 4 and "test endless was given up" in outcome.result["reason"], outcome
    assert verdicts(cluster, outcome.result["run"]) == dict.fromkeys(SOUND, "passed") | {"endless": "unfinished"}


def test_each_of_two_is_named(cluster_on_disks, compile_program, tmp_path):
    endless = {"leaks": ["leak", "99", str(10**9)], "dumps": ["dump", "98", str(10**9)]}
    outcome = cluster_on_disks(["512m"]).run("--tests", write_list(tmp_path, endless), compile_program(GROWS))
    assert all(f"test {name} was given up" in outcome.result["reason"] for name in endless), outcome


@pytest.mark.parametrize("how, verdict", [("leak", "passed"), ("abort", "failed")])
def test_the_memory_of_those_that_have_ended_leaves_the_disk(how, verdict, cluster_on_disks, compile_program, tmp_path):
    """Each fits by itself, and frees its memory or fails. Together they write twice the disk (H730)."""
    cluster = cluster_on_disks(["512m"])
    tests = {f"large-{number}": [how, str(number), "170"] for number in range(6)}
    outcome = cluster.run("--no-backtrace", "--tests", write_list(tmp_path, tests), compile_program(GROWS))
    assert verdicts(cluster, outcome.result["run"]) == dict.fromkeys(tests, verdict), outcome
