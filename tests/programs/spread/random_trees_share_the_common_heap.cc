// Random trees of tasks with no addresses of their own allocate, keep and free objects, some of them huge, while their
// forks are outstanding. No two live objects overlap, each is zero at first and keeps its contents, and nothing conflicts.
//
// each: 1 2 3
// stdout_like: \w+\n

#include <tine/tine.h>

#include <algorithm>
#include <cassert>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <deque>
#include <random>
#include <vector>

#include "dawdle.h"

struct Object {
  std::uint64_t* words;
  size_t count;
  std::uint64_t tag;
};
using Objects = std::vector<Object>;

void Check(Objects& objects) {
  std::ranges::sort(objects, {}, &Object::words);
  for (const std::uint64_t* end = nullptr; const auto& [words, count, tag] : objects) {
    assert(words >= end && words[0] == tag && words[count - 1] == tag);
    end = words + count;
  }
}

Object Allocate(std::mt19937_64& random) {
  const size_t count = random() % 2 == 0 ? 1 + random() % 20'000 : (1 + random() % 60) << 27;
  const Object object = {static_cast<std::uint64_t*>(calloc(count, 8)), count, random() | 1};
  assert(object.words[0] == 0 && object.words[count - 1] == 0);
  object.words[0] = object.words[count - 1] = object.tag;
  return object;
}

Objects Grow(std::uint64_t seed, int levels) {
  std::mt19937_64 random(seed);
  Objects live;
  std::deque<tine::Task<Objects>> forks;
  const auto join = [&] {
    if (random() % 2 == 0) std::swap(forks.front(), forks.back());
    for (const Object& object : forks.front().join()) live.push_back(object);
    forks.pop_front();
  };
  for (int step = 0; step < 8; ++step) {
    const auto choice = random() % 8;
    if (choice < 3 && levels > 0) {
      forks.push_back(tine::fork([seed = random(), levels] { return Grow(seed, levels - 1); }));
    } else if (choice == 3 && !forks.empty()) {
      join();
    } else if (choice == 4 && !live.empty()) {
      std::swap(live[random() % live.size()], live.back());
      free(live.back().words);
      live.pop_back();
    } else if (choice == 5) {
      live.push_back(Allocate(random));
    }
  }
  if (levels == 1) Dawdle();
  while (!forks.empty()) join();
  Check(live);
  return live;
}

// A group this large leaves each child a few GiB.
int main(int, char** argv) {
  constexpr size_t kTrees = 6;
  std::vector<Objects> trees(kTrees);
  tine::parallel_for(3000, [&](size_t i) {
    if (i < kTrees) trees[i] = Grow(std::atoi(argv[1]) * kTrees + i, 3);
  });
  Objects all;
  for (const Objects& tree : trees) all.insert(all.end(), tree.begin(), tree.end());
  Check(all);
  std::uint64_t addresses = 0;
  for (const Object& object : all) addresses = addresses * 31 + reinterpret_cast<std::uintptr_t>(object.words);
  printf("%lx\n", addresses);
}
