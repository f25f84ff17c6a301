"""Freeing a block that another task can see writes all of it, and costs the same at any size.

tests/programs/conflict has the cases that need no more than a verdict.
"""

import json
from pathlib import Path

import pytest

MOVED_BY_A_LOOP_OF_CALLS = """
#include <tine/tine.h>
int* results = new int[4]();
[[gnu::noinline]] int Get(int i) { return results[i]; }
int main() {
  tine::parallel_for(2, [](std::size_t i) {
    if (i == 1) return void(results[2] = 7);
    int* larger = new int[8];
    for (int k = 0; k < 4; ++k) larger[k] = Get(k);
    delete[] std::exchange(results, larger);
  });
}
"""

FREES_A_MAPPING = """
#include <sys/mman.h>
#include <tine/tine.h>
constexpr std::size_t kBytes = 1UL << 40;
char* const pages = static_cast<char*>(mmap(nullptr, kBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
char* const beside = new char[1]();
void Free() { munmap(pages, kBytes); }
void ByParent() { Free(); }
void ByChild() { tine::fork(Free).join(); }
void ByGrandchild() { tine::fork(ByChild).join(); }
int main(int argc, char**) {
  pages[kBytes / 2] = 1;
  auto writer = tine::fork([=] { (argc > 1 ? pages[kBytes - 1] : *beside) = 1; });
  FREER();
  writer.join();
  return *beside != 1;
}
"""

FREES_A_BLOCK = """
#include <tine/tine.h>
int* blocks[] = {new int[12](), new int[12](), new int[12]()};
[[gnu::noinline]] void Free() {
  for (int*& block : blocks) delete[] block, block = nullptr;
}
int main(int argc, char**) {
  auto writer = tine::fork([] { blocks[1][5] = 7; });
  argc > 1 ? tine::fork([] { tine::fork(Free).join(); }).join() : Free();
  writer.join();
}
"""


def test_a_store_to_a_buffer_that_a_sibling_moved_through_calls_conflicts(tine, compile_program):
    assert tine.run(compile_program(MOVED_BY_A_LOOP_OF_CALLS)).result["status"] == "conflict"


def test_a_store_to_a_buffer_that_a_sibling_moved_through_another_file_conflicts(tine, compile_program):
    source = MOVED_BY_A_LOOP_OF_CALLS.replace("gnu::noinline", "gnu::weak")
    assert tine.run(compile_program(source)).result["status"] == "conflict"


@pytest.mark.parametrize("optimisation", ["-O0", "-O2"])
@pytest.mark.parametrize("may_throw", [False, True])
@pytest.mark.parametrize("how", ["grow", "shrink"])
@pytest.mark.parametrize("element, status", [(99, "conflict"), (100, "ok")])
def test_a_vector_with_any_kind_of_pointer_writes_just_what_it_moves(tine, compile_program, optimisation, may_throw, how, element, status):
    program = Path(__file__).parents[1] / "programs/conflict/growing_writes_all_of_a_buffer_behind_an_offset.cc"
    source = program.read_text().replace("offset_ptr", "relative_pointer").replace("if (shrinks) results.reserve", "results.reserve")
    if not may_throw:
        source = source.replace("other) :", "other) noexcept :").replace("*() const {", "*() const noexcept {")
    source = source.replace("results[90]", f"arena[100 + {element}]")
    assert tine.run(compile_program(source, optimisation), "--", how).result["status"] == status


@pytest.mark.parametrize("copied", [3, 2])
def test_a_block_that_a_task_copied_and_its_child_freed_is_written(tine, compile_program, copied):
    source = MOVED_BY_A_LOOP_OF_CALLS.replace("for (int k = 0; k < 4; ++k) larger[k] = Get(k)",
                                              f"volatile int count = {copied}; std::copy_n(results, +count, larger)")
    free = "delete[] std::exchange(results, larger)"
    source = source.replace(free, f"tine::fork([&] {{ {free}; }}).join()")
    assert tine.run(compile_program(source)).result["status"] == "conflict"


def test_a_free_conflicts_even_if_only_drops_the_copy(tine, compile_program):
    copy = "tine::fork([&] { std::copy_n(results, 4 + i, larger); }, {.keep = tine::only()}).join()"
    source = MOVED_BY_A_LOOP_OF_CALLS.replace("for (int k = 0; k < 4; ++k) larger[k] = Get(k)", copy)
    assert tine.run(compile_program(source)).result["status"] == "conflict"


@pytest.mark.parametrize("optimisation", ["-O0", "-O2"])
@pytest.mark.parametrize("read", ["total = block[5]", "kept = new int(3 * block[5])", "if (block[5] == 1) total = 1"])
@pytest.mark.parametrize("free, status", [("delete[] block", "conflict"), ("", "ok")])
def test_a_free_conflicts_and_a_read_does_not_however_it_is_built(tine, compile_program, optimisation, read, free, status):
    source = """
    #include <tine/tine.h>
    int *block = new int[8](), *kept, total;
    int main() {
      tine::parallel_for(2, [](std::size_t i) {
        if (i == 0) return void(block[5] = 7);
        READ;
        FREE;
      });
    }
    """
    source = source.replace("READ", read).replace("FREE", free)
    assert tine.run(compile_program(source, optimisation)).result["status"] == status


def test_a_store_to_a_buffer_that_a_siblings_child_copied_conflicts(tine, compile_program):
    source = MOVED_BY_A_LOOP_OF_CALLS.replace("for (int k = 0; k < 4; ++k) larger[k] = Get(k)",
                                              "tine::fork([&] { std::copy_n(results, 4 + i, larger); }).join()")
    assert tine.run(compile_program(source)).result["status"] == "conflict"


def test_a_store_to_a_buffer_that_a_siblings_child_copied_under_only_conflicts(tine, compile_program):
    copy = "tine::fork([&] { std::copy_n(results, 4 + i, larger); }, {.keep = tine::only(std::span(larger, 4))}).join()"
    source = MOVED_BY_A_LOOP_OF_CALLS.replace("for (int k = 0; k < 4; ++k) larger[k] = Get(k)", copy)
    assert tine.run(compile_program(source)).result["status"] == "conflict"


@pytest.mark.parametrize("keep", ["tine::only(line)", "tine::everything()"])
def test_a_grandchild_may_copy_from_millions_of_places(tine, compile_program, keep):
    source = """
    #include <tine/tine.h>
    #include <cstring>
    std::vector<char> memory(10'000'000);
    char line[1];
    volatile std::size_t size = 1;
    void Read() { for (std::size_t at = 0; at < memory.size(); at += 2) std::memcpy(line, &memory[at], size); }
    int main() { tine::fork([] { tine::fork(Read, {.keep = KEEP}).join(); }).join(); }
    """
    outcome = tine.run(compile_program(source.replace("KEEP", keep)))
    assert outcome.code == 0, outcome


@pytest.mark.parametrize("freer, task", [("ByParent", "0"), ("ByChild", "0.1"), ("ByGrandchild", "0.1")])
def test_a_terabyte_is_freed_on_a_small_node_and_its_last_byte_is_written(tine, compile_program, freer, task):
    program = compile_program(FREES_A_MAPPING.replace("FREER", freer))
    apart = tine.run("--memory", "64M", program)
    assert apart.code == 0, apart
    conflict = tine.run("--memory", "64M", program, "--", "store").result["conflict"]
    assert (conflict["other"], conflict["freed"]["by"], conflict["freed"]["bytes"]) == (task, [task], 1 << 40)
    assert int(conflict["address"], 16) == int(conflict["freed"]["address"], 16) + (1 << 40) - 1


@pytest.mark.parametrize("arguments, freer, source", [([], "0", "task 0"), (["deep"], "0.1", "task 0.1 merged it from 0.1.0, which")])
def test_a_report_names_the_block_the_line_that_freed_it_and_the_remedy(tine, compile_program, arguments, freer, source):
    outcome = tine.run(compile_program(FREES_A_BLOCK), "--", *arguments)
    block = int(outcome.result["conflict"]["address"], 16) - 20
    assert outcome.result["conflict"]["freed"] == {"address": hex(block), "bytes": 48, "by": [freer]}
    assert f"task {freer} freed or moved the block of 48 bytes at {block:#x}, which writes all of it: do that after" in outcome.stderr
    assert f"{source} freed it in Free at program.cc:5" in outcome.stderr, outcome
    assert "task 0.0 wrote it in main::$_0::operator() at program.cc:8" in outcome.stderr, outcome


def test_a_conflict_with_a_free_is_replayed_and_blamed(tine, compile_program):
    result = tine.run(compile_program(FREES_A_BLOCK), "--", "deep").result
    assert tine("replay", result["run"]).code == 0
    blame = tine("blame", result["run"], result["conflict"]["address"] + ":1", "--json")
    assert [json.loads(line)["task"] for line in blame.stdout.splitlines()] == ["0.1.0", "0.1", "0.0"], blame


def test_a_free_counts_no_ticks(tine, compile_program):
    source = """
    #include <tine/tine.h>
    char* volatile block = new char[1 << 30];
    int main() { tine::fork([] { delete[] block; }, {.max_ticks = 10}).join(); }
    """
    outcome = tine.run(compile_program(source))
    assert outcome.code == 0, outcome


def test_a_million_scattered_frees_come_back_from_other_nodes(start_cluster, compile_program):
    source = """
    #include <tine/tine.h>
    int main() {
      std::vector<int*> blocks(2'000'000);
      for (int*& block : blocks) block = new int();
      auto writer = tine::fork([&] { *blocks[blocks.size() - 2] = 1; });
      tine::parallel_for(4, [&](std::size_t i) {
        for (std::size_t k = 2 * i; k < blocks.size(); k += 8) delete blocks[k];
      });
      writer.join();
    }
    """
    conflict = start_cluster(3, "--slots", 1).run(compile_program(source)).result["conflict"]
    assert (conflict["task"], conflict["other"], conflict["freed"]["bytes"]) == ("0.0", "0.4", 16)
