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
@pytest.mark.parametrize("how", ["grown", "empty", "swapped"])
def test_every_result_arrives(tine, compile_program, kind, how):
    outcome = tine.run(compile_program(SOURCE), "--", kind, how)
    assert (outcome.code, outcome.stdout) == (0, "1111"), outcome


@pytest.mark.parametrize("kind", ["only", "sum"])
@pytest.mark.parametrize("how", ["moved", "assigned", "handed on"])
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


RELEASED = r"""
#include <tine/tine.h>
#include <cstdio>
#include <memory_resource>
#include <vector>
int main(int, char** argv) {
  const std::string how = argv[2];
  const size_t size = how == "large" ? 1 << 20 : 4;
  std::pmr::unsynchronized_pool_resource pool;
  std::pmr::set_default_resource(&pool);
  VECTOR<int> named(size), spare(size), heir;
  tine::ForkOptions options = {.keep = tine::only(named, spare)};
  if (*argv[1] == 's') options = {.keep = tine::only(), .reduce = {tine::sum(named), tine::sum(spare)}};
  const int* const block = named.data();
  if (how == "handed on") heir = std::move(named), heir = VECTOR<int>();
  if (how == "swapped") named.swap(spare), spare = VECTOR<int>();
  if (how == "in a child") tine::fork([&] { named = VECTOR<int>(); }).join();
  if (how == "small" || how == "large") named.clear(), named.shrink_to_fit();
  VECTOR<int> other(size, 7);
  tine::parallel_for(2, [&](size_t i) { std::printf("%d", other[i]++); }, options);
  std::printf(" %d %s", other[0], other.data() == block ? "reused" : "elsewhere");
}"""


@pytest.mark.parametrize("kind", ["only", "sum"])
@pytest.mark.parametrize("how", ["small", "large", "handed on", "swapped", "in a child"])
def test_a_released_place_is_not_taken_for_the_next_in_its_block(tine, compile_program, kind, how):
    outcome = tine.run("--no-backtrace", compile_program(RELEASED.replace("VECTOR", "std::vector")), "--", kind, how)
    assert (outcome.code, outcome.stdout) == (1, "") and "has moved its elements" in outcome.stderr, outcome


def test_a_place_that_may_be_back_in_a_pool_is_refused(tine, compile_program):
    outcome = tine.run("--no-backtrace", compile_program(RELEASED.replace("VECTOR", "std::pmr::vector")), "--", "sum", "small")
    assert outcome.code == 1 and "has moved its elements" in outcome.stderr, outcome


@pytest.mark.parametrize("how", ["resized", "empty"])
def test_containers_of_another_allocator_may_be_swapped(tine, compile_program, how):
    source = "#include <memory_resource>" + ROUNDS.replace("std::vector", "std::pmr::vector")
    outcome = tine.run("--no-backtrace", compile_program(source), "--", "sum", how)
    assert (outcome.code, outcome.stdout) == (0, "4444333224444"), outcome


REUSED = r"""
#include <tine/tine.h>
#include <cstdio>
#include <utility>
#include <valarray>
#include <vector>
int main(int, char** argv) {
  const std::string how = argv[1];
  std::vector<int> named(4);
  std::valarray<int> numbers(4);
  tine::ForkOptions options = {.keep = tine::only(named)};
  if (how == "valarray") options = {.reduce = {tine::sum(numbers)}}, numbers = std::valarray<int>();
  if (how == "const") options = {.keep = tine::only(std::as_const(named))};
  if (how == "by a child") options = tine::fork([&] { return tine::ForkOptions{.reduce = {tine::sum(named)}}; }).join();
  if (how != "valarray") named = std::vector<int>();
  if (how == "got back") named.resize(4);
  std::vector<int> other = how == "got back" ? std::move(named) : std::vector<int>(4, 7);
  tine::fork([&] { std::printf("%d", other[0]++); }, options).join();
}"""


@pytest.mark.parametrize("how", ["got back", "by a child", "valarray", "const"])
def test_whatever_has_the_block_now_is_never_taken_for_the_place(tine, compile_program, how):
    outcome = tine.run("--no-backtrace", compile_program(REUSED), "--", how)
    assert (outcome.code, outcome.stdout) == (1, "") and "make the options" in outcome.stderr, outcome
