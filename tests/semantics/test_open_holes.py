"""Programs that still get past the contract. journal/bugs has what was tried for each."""

import subprocess

import pytest

RECURSION_OF_FORKS = """
#include <tine/tine.h>
void Split(int depth) {
  if (depth > 0) tine::parallel_for(2, [=](std::size_t) { Split(depth - 1); });
}
int main() { return tine::fork_each(1, [](std::size_t) { Split(60); }, {.max_ticks = 1000}).join_all().size() != 1; }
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
