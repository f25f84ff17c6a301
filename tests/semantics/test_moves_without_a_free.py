"""A14: one child moves a container's elements out of memory that is not freed, and its sibling stores to one."""

import pytest

from harness.open_bugs import BrokenPromise, promise

SOURCE = r"""
#include <tine/tine.h>
#include <boost/container/small_vector.hpp>
#include <cstdio>
struct Own {
  int room[4] = {1, 2}, *items = room;
  int& operator[](int i) { return items[i]; }
  void reserve(int count) { items = std::copy_n(items, 2, new int[count]) - 2; }
} own;
boost::container::small_vector<int, 4> small = {1, 2}, other = {1, 2};
int main() {
  tine::parallel_for(2, [](size_t i) { if (i == 0) %s; else %s[1] = 7; });
  std::printf("%%d", own[1] + small[1] + other[1]);
}"""


@pytest.mark.parametrize("move", ["small.reserve(99)", "small.resize(99)", "small.insert(small.begin(), 9, 0)",
                                  "small.push_back(3), small.push_back(4), small.push_back(5)"])
def test_a_store_that_a_move_would_lose_conflicts(tine, compile_program, move):
    outcome = tine.run("--no-backtrace", compile_program(SOURCE % (move, move.split(".")[0])))
    assert outcome.code == 3, outcome


@pytest.mark.xfail(strict=True, raises=BrokenPromise, reason="A14: the sibling's 7 goes to the old place")
def test_a_move_by_the_programs_own_code_loses_no_store(tine, compile_program):
    outcome = tine.run(compile_program(SOURCE % ("own.reserve(99)", "own")))
    promise((outcome.code, outcome.stdout) != (0, "6"), outcome)
    assert outcome.code == 3, outcome


@pytest.mark.parametrize("call", ["small.push_back(3)", "other.resize(99)", "other.insert(other.end(), 9, small[0])"])
def test_a_store_to_what_stays_in_place_does_not(tine, compile_program, call):
    outcome = tine.run(compile_program(SOURCE % (call, "small")))
    assert (outcome.code, outcome.stdout) == (0, "11"), outcome
