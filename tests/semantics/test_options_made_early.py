"""Options that were made before their container had its size keep all of it, or the fork is refused."""

import pytest

SOURCE = r"""
#include <tine/tine.h>
#include <cstdio>
#include <vector>
int main(int, char** argv) {
  const std::string how = argv[2];
  std::vector<int> first, second(4);
  if (how == "grown") first.reserve(4);
  first.resize(how == "empty" ? 0 : how == "grown" || how == "moved" ? 2 : 4);
  tine::ForkOptions options = {.keep = tine::only(first, second)};
  if (*argv[1] == 's') options = {.keep = tine::only(), .reduce = {tine::sum(first), tine::sum(second)}};
  first.resize(4);
  if (how == "assigned") first = std::vector<int>(4);
  if (how == "swapped") first.swap(second);
  std::vector<int> heir;
  std::vector<int>& results = how == "handed on" ? heir = std::move(first) : first;
  tine::parallel_for(4, [&](size_t i) { ++results[i]; }, options);
  for (const int result : results) std::printf("%d", result);
}"""


@pytest.mark.parametrize("kind", ["only", "sum"])
@pytest.mark.parametrize("how", ["grown", "empty", "swapped", "handed on"])
def test_every_result_arrives(tine, compile_program, kind, how):
    outcome = tine.run(compile_program(SOURCE), "--", kind, how)
    assert (outcome.code, outcome.stdout) == (0, "1111"), outcome


@pytest.mark.parametrize("kind", ["only", "sum"])
@pytest.mark.parametrize("how", ["moved", "assigned"])
def test_a_container_with_other_elements_is_refused(tine, compile_program, kind, how):
    outcome = tine.run("--no-backtrace", compile_program(SOURCE), "--", kind, how)
    assert outcome.code == 1 and "has moved its elements" in outcome.stderr, outcome


ROUNDS = r"""
#include <tine/tine.h>
#include <cstdio>
#include <vector>
int main(int, char** argv) {
  const std::string how = argv[2];
  std::vector<int> now(4), next(how == "empty" ? 0 : 4);
  tine::ForkOptions options = {.keep = tine::only(now, next)};
  if (*argv[1] == 's') options = {.keep = tine::only(), .reduce = {tine::sum(now), tine::sum(next)}};
  if (how == "released") {
    now = std::vector<int>();
    const std::vector<int> other(4, 7);
    tine::parallel_for(4, [&](size_t i) { std::printf("%d", other[i]); }, options);
    return 0;
  }
  for (const int size : {4, 3, 2, 4}) {
    if (how == "empty" && next.empty()) now.swap(next);
    next.assign(size, 0);
    tine::parallel_for(size, [&](size_t i) { next[i] += size; }, options);
    now.swap(next);
    for (const int result : now) std::printf("%d", result);
  }
}"""


@pytest.mark.parametrize("kind", ["only", "sum"])
@pytest.mark.parametrize("how", ["resized", "empty"])
def test_swapped_containers_may_differ_in_size(tine, compile_program, kind, how):
    outcome = tine.run("--no-backtrace", compile_program(ROUNDS), "--", kind, how)
    assert (outcome.code, outcome.stdout) == (0, "4444333224444"), outcome


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="W195")
def test_a_released_place_is_not_taken_for_the_next_in_its_block(tine, compile_program):
    outcome = tine.run("--no-backtrace", compile_program(ROUNDS), "--", "sum", "released")
    assert outcome.code != 0 or outcome.stdout == "7777", outcome
