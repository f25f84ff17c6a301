"""Programs that still get past the contract. journal/bugs has what was tried for each."""

import subprocess
from pathlib import Path

import subprocess

import pytest

RECURSION_OF_FORKS = """
#include <tine/tine.h>
void Split(int depth) {
  if (depth > 0) tine::parallel_for(2, [=](std::size_t) { Split(depth - 1); });
}
int main() { return tine::fork_each(1, [](std::size_t) { Split(60); }, {.max_ticks = 1000}).join_all().size() != 1; }
"""

STORE_WHERE_A_STREAM_WAS = """
#include <tine/tine.h>
#include <fstream>
alignas(64) long arena[80];
int main() {
  new (arena) std::STREAM;
  tine::parallel_for(2, [](std::size_t i) { reinterpret_cast<ELEMENT*>(&arena[WORD])[i] = 7; });
  return arena[WORD] != (7L << 8 * sizeof(ELEMENT) | 7);
}
"""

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

TAKES_A_KEY = """
#include <pthread.h>
#include <tine/tine.h>
pthread_key_t keys[2];
int main() {
  tine::parallel_for(2, [](std::size_t i) { pthread_key_create(&keys[i], nullptr); });
  return keys[0] == keys[1];
}
"""


def test_a_store_to_a_buffer_that_a_sibling_moved_through_calls_conflicts(tine, compile_program):
    assert tine.run(compile_program(MOVED_BY_A_LOOP_OF_CALLS)).result["status"] == "conflict"


@pytest.mark.xfail(reason="W19: loads leave no trace, so a copy by a function in another file is not seen", strict=True)
def test_a_store_to_a_buffer_that_a_sibling_moved_through_another_file_conflicts(tine, compile_program):
    source = MOVED_BY_A_LOOP_OF_CALLS.replace("gnu::noinline", "gnu::weak")
    assert tine.run(compile_program(source)).result["status"] == "conflict"


@pytest.mark.xfail(reason="W19: the pass knows only Boost's pointers that hold no address", strict=True)
def test_a_store_to_a_vector_with_any_kind_of_pointer_that_a_sibling_grew_conflicts(tine, compile_program):
    program = Path(__file__).parents[1] / "programs/conflict/growing_writes_all_of_a_buffer_behind_an_offset.cc"
    source = program.read_text().replace("offset_ptr", "relative_pointer")
    assert tine.run(compile_program(source)).result["status"] == "conflict"


@pytest.mark.parametrize("optimisation", ["-O0", "-O2"])
@pytest.mark.parametrize("element, status", [(99, "conflict"), (100, "ok")])
def test_a_vector_whose_pointers_cannot_throw_writes_just_what_it_moves(tine, compile_program, optimisation, element, status):
    program = Path(__file__).parents[1] / "programs/conflict/growing_writes_all_of_a_buffer_behind_an_offset.cc"
    source = program.read_text().replace("offset_ptr", "relative_pointer").replace("other) :", "other) noexcept :")
    source = source.replace("*() const {", "*() const noexcept {").replace("if (shrinks) results.reserve", "results.reserve")
    source = source.replace("results[90]", f"arena[100 + {element}]")
    assert tine.run(compile_program(source, optimisation)).result["status"] == status


@pytest.mark.parametrize("copied, status", [(3, "conflict"), (2, "ok")])
def test_a_block_that_a_task_copied_and_its_child_freed_is_written(tine, compile_program, copied, status):
    source = MOVED_BY_A_LOOP_OF_CALLS.replace("for (int k = 0; k < 4; ++k) larger[k] = Get(k)",
                                              f"volatile int count = {copied}; std::copy_n(results, +count, larger)")
    source = source.replace("delete[] std::exchange(results, larger)", "tine::fork([&] { delete[] std::exchange(results, larger); }).join()")
    assert tine.run(compile_program(source)).result["status"] == status


def test_a_copy_that_only_drops_adds_no_conflict(tine, compile_program):
    copy = "tine::fork([&] { std::copy_n(results, 4 + i, larger); }, {.keep = tine::only()}).join()"
    source = MOVED_BY_A_LOOP_OF_CALLS.replace("for (int k = 0; k < 4; ++k) larger[k] = Get(k)", copy)
    assert tine.run(compile_program(source)).result["status"] == "ok"


@pytest.mark.parametrize("optimisation, read, status", [
    ("-O2", "total = block[5]", "ok"),
    ("-O2", "kept = new int(3 * block[5])", "conflict"),
    ("-O0", "total = block[5]", "conflict"),
    ("-O0", "if (block[5] == 1) total = 1", "ok"),
])
def test_which_reads_count_as_copies_is_as_rule_4_says(tine, compile_program, optimisation, read, status):
    source = """
    #include <tine/tine.h>
    int *block = new int[8](), *kept, total;
    int main() {
      tine::parallel_for(2, [](std::size_t i) {
        if (i == 0) return void(block[5] = 7);
        READ;
        delete[] block;
      });
    }
    """
    assert tine.run(compile_program(source.replace("READ", read), optimisation)).result["status"] == status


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


def test_max_ticks_stops_a_recursion_of_forks(tine, compile_program):
    outcome = tine.run("--slots", 1, "--timeout", 60, compile_program(RECURSION_OF_FORKS))
    assert outcome.code == 0 and outcome.result["steps"] < 400, outcome


def test_max_ticks_lets_a_long_chain_of_forks_end(tine, compile_program):
    source = """
    #include <tine/tine.h>
    int Chain(int left) { return left == 0 ? 0 : 1 + tine::fork([=] { return Chain(left - 1); }).join(); }
    int main() { return tine::fork([] { return Chain(150); }, {.max_ticks = 1000}).join() != 150; }
    """
    outcome = tine.run("--slots", 1, "--memory", "1G", compile_program(source))
    assert outcome.code == 0, outcome


NM1 = pytest.mark.xfail(reason="NM1: without marks, a store to an abandoned stream looks like the library's", strict=True)


@pytest.mark.parametrize("stream, word, element", [
    ("ostream(nullptr)", 2, "int"),
    pytest.param("ostream(nullptr)", 2, "char", marks=NM1),
    pytest.param("ofstream", 32, "int", marks=NM1),
])
def test_unmarked_stores_where_a_stream_was_abandoned_are_merged(tine, compile_program, stream, word, element):
    source = STORE_WHERE_A_STREAM_WAS.replace("STREAM", stream).replace("WORD", str(word)).replace("ELEMENT", element)
    assert tine.run(compile_program(source, "-fno-tine-marks")).code == 0


@pytest.mark.xfail(reason="H10: ticks in a file of assembly changed what other files read of it", strict=True)
def test_max_ticks_stops_a_loop_in_a_file_of_assembly(tine, compile_program, tmp_path):
    (tmp_path / "spin.s").write_text(".globl Spin; .type Spin, @function; Spin: pause; jmp Spin\n")
    source = """
    #include <tine/tine.h>
    extern "C" void Spin();
    int main() { return tine::fork_each(1, [](std::size_t) { Spin(); }, {.max_ticks = 1000}).join_all().size() != 1; }
    """
    assert tine.run("--timeout", 5, compile_program(source, tmp_path / "spin.s")).code == 0


@pytest.mark.xfail(reason="H10: prebuilt code has no room for a tick", strict=True)
def test_max_ticks_stops_a_loop_in_prebuilt_code(tine, compile_program, tmp_path):
    (tmp_path / "spin.s").write_text(".globl Spin; .type Spin, @function; Spin: pause; jmp Spin\n")
    source = """
    #include <tine/tine.h>
    extern "C" void Spin();
    int main() { return tine::fork_each(1, [](std::size_t) { Spin(); }, {.max_ticks = 1000}).join_all().size() != 1; }
    """
    subprocess.run(["as", "--noexecstack", "spin.s", "-o", "spin.o"], cwd=tmp_path, check=True)
    assert tine.run("--timeout", 5, compile_program(source, tmp_path / "spin.o")).code == 0


def test_children_that_first_use_a_prebuilt_librarys_facets_do_not_conflict(tine, compile_program, tmp_path):
    (tmp_path / "facets.cc").write_text("""
    #include <locale>
    template <int> struct Facet : std::locale::facet { static inline std::locale::id id; };
    template <int kKind> bool Use(std::locale& locale, bool adds) {
      if (adds) locale = std::locale(locale, new Facet<kKind>);
      return std::has_facet<Facet<kKind>>(locale);
    }
    bool (*const uses[])(std::locale&, bool) = {Use<0>, Use<1>, Use<2>, Use<3>};
    bool Use(int kind, std::locale& locale, bool adds) { return uses[kind](locale, adds); }
    """)
    subprocess.run(["clang++-19", "-std=c++20", "-c", "facets.cc"], cwd=tmp_path, check=True)
    source = """
    #include <tine/tine.h>
    #include <cassert>
    #include <locale>
    bool Use(int kind, std::locale& locale, bool adds = false);
    int main() {
      std::locale made[6];
      tine::parallel_for(2, [&](std::size_t i) {
        tine::parallel_for(3, [&](std::size_t kind) { assert(Use(kind, made[3 * i + kind], true)); });
        std::locale* const first = &made[3 * i];
        tine::fork([=] { assert(Use(3, *first, true) && Use(0, *first) && !Use(1, *first)); }, {.keep = tine::only()}).join();
      });
      for (int i = 0; i < 6; ++i) {
        for (int kind = 0; kind < 4; ++kind) assert(Use(kind, made[i]) == (kind == i % 3));
      }
    }
    """
    outcome = tine.run(compile_program(source, tmp_path / "facets.o"))
    assert outcome.code == 0, outcome


def test_children_that_each_keep_a_thread_key_do_not_conflict(tine, compile_program):
    assert tine.run(compile_program(TAKES_A_KEY)).code == 0


def test_children_whose_names_pick_one_thread_key_do_not_conflict(tine, compile_program):
    source = TAKES_A_KEY.replace("parallel_for(2,", "parallel_for(27238,").replace(
        "pthread_key_create(&keys[i], nullptr)", "if (i == 9013 || i == 27237) pthread_key_create(&keys[i == 27237], nullptr)")
    assert tine.run(compile_program(source)).code == 0


@pytest.mark.xfail(reason="K68: a key has 31 bits, so the names of some cousins pick the same one", strict=True)
def test_cousins_whose_names_pick_one_thread_key_do_not_conflict(tine, compile_program):
    source = TAKES_A_KEY.replace("parallel_for(2,", "parallel_for(27238,").replace(
        "pthread_key_create(&keys[i], nullptr)",
        "if (i == 9013 || i == 27237) tine::fork([i] { pthread_key_create(&keys[i == 27237], nullptr); }).join()")
    assert tine.run(compile_program(source)).code == 0
