"""Under max_ticks a recursion of forks fails, at one join, wherever and however often it is run."""

import pytest

from harness.debugger import assert_in_order, gdb

# The capped task's children have no room of their own, so some of them collide and have a second try.
WITH_SECOND_TRIES = r"""
#include <tine/tine.h>
#include <cstdio>
#include <cstdlib>
char* kept[64];
void Split(int depth) {
  if (depth > 0) tine::parallel_for(2, [=](std::size_t) { Split(depth - 1); });
}
void Keep(std::size_t i) {
  kept[i] = static_cast<char*>(calloc(std::size_t{60} << 30, 1));
  if (reinterpret_cast<std::size_t>(kept[i]) < std::size_t{43} << 40) printf("second try\n");
  Split(2);
}
void Descend(int levels) {
  if (levels > 0) return tine::fork([=] { Descend(levels - 1); }).join();
  auto group = tine::fork_each(5000, [](std::size_t i) { i < 64 ? Keep(i) : void(); });
  for (int i = 0; i < 64; ++i) group.join_next();
}
int main() { tine::fork([] { Descend(31); }, {.max_ticks = 128 * 64}).join(); }
"""

SOUND_AND_DEEP = """
#include <tine/tine.h>
void Descend(int levels) {
  if (levels > 0) return tine::fork([=] { Descend(levels - 1); }).join();
  tine::parallel_for(40, [](std::size_t) { tine::fork([] {}).join(); });
}
int main() { tine::fork([] { Descend(32); }, {.max_ticks = 4000}).join(); }
"""


def test_it_fails_at_the_same_join_on_any_nodes_and_in_a_replay(tine, compile_program):
    program = compile_program(WITH_SECOND_TRIES, "-g")
    outcome = tine.run("--slots", 1, "--memory", "1G", "--trail", 0, program)
    assert outcome.code == 1 and "recursion of forks" in outcome.result["failure"]["reason"], outcome
    assert "second try" in outcome.stdout, outcome
    on_three = tine.run("--nodes", 3, "--slots", 2, "--memory", "1G", program)
    assert on_three.answer == outcome.answer
    steps = tine.steps(outcome.result["run"])
    first_to_fail = steps[-32]["task"]
    run = on_three.result["run"]
    tine.check("replay", run)
    tine.check("replay", run, "--task", first_to_fail)
    assert_in_order(gdb(tine, run, first_to_fail, "continue"), "recursion of forks")


@pytest.mark.xfail(reason="NNQ1: the start of a deep tree that ends looks like the start of one that does not", strict=True)
def test_a_deep_tree_that_ends_passes_if_each_task_keeps_to_its_cap(tine, compile_program):
    assert tine.run("--memory", "1G", compile_program(SOUND_AND_DEEP)).code == 0
