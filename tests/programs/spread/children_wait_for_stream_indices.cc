// A child that waits for an xalloc index may start again. Its text, files, reductions and logged values count once, in a
// second try too, and one that fails or is never joined holds nothing up.
//
// logged: yes
// input: letters=abcdefgh
// stdout_like: ([a-h] \d+ \d+ \d+\n){63}[a-h] \d+ \d+ \d+\n
// file_like: last=\d+ \d+

#include <tine/tine.h>

#include <algorithm>
#include <cassert>
#include <cstdio>
#include <cstdlib>
#include <fstream>
#include <set>

#include "dawdle.h"

constexpr size_t kChildren = 64;
char* kept[kChildren];
int indices[kChildren][3];
size_t sum;

void Work(size_t i) {
  if (i % 4 == 0) Dawdle();
  sum += i;
  std::ofstream last(i == kChildren - 1 ? "/out/last" : "/dev/null");
  printf("%c %ld ", char(tine::input("letters")[i % 8]), tine::io::now().time_since_epoch().count());
  fflush(stdout);
  last << (indices[i][0] = std::ios_base::xalloc()) << std::flush;
  tine::fork([i] {
    kept[i] = static_cast<char*>(calloc(size_t{60} << 30, 1));  // Some of these collide.
    printf("%d ", indices[i][1] = std::ios_base::xalloc());
  }).join();
  last << ' ' << (indices[i][2] = std::ios_base::xalloc());
  printf("%d\n", indices[i][2]);
}

int main() {
  auto unjoined = tine::fork_each(20, [](size_t) { std::ios_base::xalloc(); });
  auto failing = tine::fork_each(2, [](size_t) { std::exit(std::ios_base::xalloc()); });
  auto group = tine::fork_each(5000, [](size_t i) { i < kChildren ? Work(i) : void(); }, {.reduce = {tine::sum(sum)}});
  for (size_t i = 0; i < kChildren; ++i) group.join_next();
  assert(failing.join_all().size() == 2 && sum == kChildren * (kChildren - 1) / 2);
  assert(std::set(indices[0], indices[0] + 3 * kChildren).size() == 3 * kChildren);
  // A second try is granted its block, below the common heap.
  assert(std::ranges::any_of(kept, [](char* block) { return reinterpret_cast<size_t>(block) < size_t{43} << 40; }));
}
