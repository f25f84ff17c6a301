"""Numbers that the libraries give out on first use are no cause of a conflict."""

import subprocess

import pytest

TAKES_A_KEY = """
#include <pthread.h>
#include <tine/tine.h>
pthread_key_t keys[2];
int main() {
  tine::parallel_for(2, [](std::size_t i) { pthread_key_create(&keys[i], nullptr); });
  return keys[0] == keys[1];
}
"""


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
