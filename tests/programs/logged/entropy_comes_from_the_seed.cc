// With one seed, every source of entropy repeats, and no two tasks draw the same numbers.
//
// stdout_like: ([0-9a-f ]+\n){3}

#include <fcntl.h>
#include <sys/random.h>
#include <tine/tine.h>
#include <unistd.h>

#include <array>
#include <cassert>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <random>

using Draws = std::array<uint64_t, 6>;

Draws Draw() {
  Draws draws = {tine::io::random(), std::random_device()(), arc4random()};
  assert(getrandom(&draws[3], 8, 0) == 8 && getentropy(&draws[4], 8) == 0);
  assert(read(open("/dev/urandom", O_RDONLY), &draws[5], 8) == 8);
  for (uint64_t draw : draws) printf("%lx ", draw);
  puts("");
  return draws;
}

int main() {
  Draws draws[3] = {Draw()};
  tine::parallel_for(2, [&](size_t i) { draws[i + 1] = Draw(); });
  for (int i = 0; i < 6; ++i) assert(draws[0][i] != draws[1][i] && draws[1][i] != draws[2][i]);
}
