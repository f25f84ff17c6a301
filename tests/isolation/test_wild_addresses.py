"""Rule 13: a wild access has the same outcome on every run, whatever the node has mapped, and never aborts the job."""

import os
import re
from pathlib import Path

import pytest

from harness.build import REPO
from harness.listed import by_name, write_list

MEMORIES = ["64M", "2G"]


@pytest.fixture
def hostile(compile_program):
    return lambda name: compile_program(Path(__file__).parents[1] / "hostile" / f"{name}.cc", f"-I{REPO}/src")


@pytest.mark.parametrize("how", ["store", "memset"])
@pytest.mark.parametrize("target", ["unmapped", "mapped", "monitor"])
def test_a_wild_store_is_a_bad_access_whatever_is_mapped(target, how, tine, hostile):
    outcome = tine.run(hostile("store_in_the_runtime"), "--", target, how)
    assert outcome.code == 1 and outcome.result["failure"]["reason"].startswith(f"bad access to address {outcome.stdout} "), outcome


@pytest.mark.parametrize("how", ["store", "memset"])
@pytest.mark.parametrize("target", ["unmapped", "mapped"])
def test_a_wild_store_that_needs_no_mark_has_one_outcome_whatever_is_mapped(target, how, tine, hostile):
    program = hostile("store_in_the_runtime")
    runs = [tine.run("--memory", memory, "--seed", 1, program, "--", target, how, "unmarked") for memory in MEMORIES]
    for run in runs:
        if target == "mapped":
            assert run.code == 0 and run.stdout.endswith(" has 7"), run
        else:
            assert run.code == 1 and run.result["failure"]["reason"].startswith(f"bad access to address {run.stdout} "), run
    assert runs[0].answer == runs[1].answer


RUINED = """
#include <tine/tine.h>
#include <cstdlib>
#include <cstring>
char* volatile kept;
int main(int, char** argv) {
  tine_branch();
  const std::string how = argv[1];
  volatile char* pointer = nullptr;
  std::memcpy(&pointer, argv[2], std::strlen(argv[2]));
  if (how == "large") (kept = static_cast<char*>(std::malloc(8L << 30)))[(8L << 30) - 1] = 1;
  if (how == "joined") tine::fork([] {}).join();
  static char* volatile blocks[2000];
  const auto keep = [](size_t i) { blocks[i] = strdup("kept"); };
  if (how == "kept" || how == "crowd") tine::parallel_for(how == "kept" ? 20 : 2000, keep);
  if (how == "merged") return tine::fork([&] { keep(0), blocks[0][0] = *pointer; }).join(), 0;
  if (how == "load" || how == "crowd") return *pointer;
  if (how == "child") return tine::fork([&] { *pointer = 1; }, {.keep = tine::only()}).join(), 0;
  *pointer = 1;
}
"""


@pytest.mark.parametrize("top", [{}, {"branch_at": "call"}], ids=str)
@pytest.mark.parametrize("how", ["store", "load", "large", "child", "joined", "kept", "merged"])
def test_a_pointer_that_six_letters_have_replaced_fails_its_test(how, top, tine, tmp_path, compile_program):
    tests = write_list(tmp_path, {word: [how, word] for word in ["buffer", "FIFO_D", "lane_7", "zzzzzz", "a port"]}, **top)
    for test in by_name(tine, tine.run("--no-backtrace", "--tests", tests, compile_program(RUINED)).result["run"]).values():
        assert f"bad access to address 0x{test['name'][::-1].encode().hex()} " in (test["reason"] or ""), test


def test_a_ruined_pointer_into_what_a_large_fork_lent_reads_zero(tine, compile_program):
    """W114, a limit."""
    first, second = (tine.run("--slots", slots, compile_program(RUINED), "--", "crowd", "lane_H") for slots in (1, 3))
    assert first.code == 0 and first.answer == second.answer, first


@pytest.mark.parametrize("pattern", ["none", "sparse", "strided", "uneven", "zeros"])
def test_a_wild_load_from_marks_finds_the_tasks_own_whatever_was_evicted(pattern, tine, hostile):
    runs = [tine.run("--slots", 1, "--memory", memory, "--seed", 1, hostile("read_the_marks"), "--", pattern) for memory in MEMORIES]
    for run in runs:
        assert run.code == 0 and run.stdout.split() == ["0", "0", "0"], run
    assert runs[0].answer == runs[1].answer


def test_all_of_the_monitor_but_one_word_reads_the_same_on_any_node_and_core(tine, hostile):
    if tuple(map(int, re.findall(r"\d+", os.uname().release)[:2])) < (6, 6):
        pytest.skip("the doorbell holds the number of a core")
    cores = os.sched_getaffinity(0)
    dumps = []
    try:
        for core, memory, slots in zip([min(cores), max(cores)], MEMORIES, [1, 3]):
            os.sched_setaffinity(0, {core})
            dump = tine.check("run", "--slots", slots, "--memory", memory, "--seed", 1, hostile("read_the_monitor"))
            dumps.append(set(dump.splitlines()))
    finally:
        os.sched_setaffinity(0, cores)
    assert len(dumps[0]) > 1000  # Its code, at least.
    assert len({line.split()[0] for line in dumps[0] ^ dumps[1]}) <= 1, sorted(dumps[0] ^ dumps[1])[:50]


def test_one_word_of_the_monitor_changes_when_the_node_stops_the_task(tine, tmp_path, compile_program):
    """W18, a limit. A test with a timeout is stopped many times a second."""
    source = """
    #include <cstdio>
    #include "abi/calls.h"
    int main() {
      const auto& resume_at = *reinterpret_cast<const volatile long*>(tine::abi::kGate + 0x6000);
      for (const long first = resume_at; resume_at == first;) continue;
      std::printf("changed");
    }"""
    program = compile_program(source, f"-I{REPO}/src")
    outcome = tine.run("--tests", write_list(tmp_path, {"t": []}, timeout=60), program)
    assert outcome.code == 0 and outcome.files["t/stdout.log"] == b"changed", outcome
