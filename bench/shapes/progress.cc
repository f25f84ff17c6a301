// The root watches coverage grow: it joins short tests one at a time, and looks at a reducer after each.
#include <tine/tine.h>

#include <array>
#include <cstdint>
#include <cstdio>
#include <vector>

namespace {

constexpr std::size_t kTests = 20'000;
using Bins = std::array<std::uint64_t, 128>;

std::uint64_t Mix(std::uint64_t x) {
  x = (x ^ (x >> 30)) * 0xbf58476d1ce4e5b9;
  x = (x ^ (x >> 27)) * 0x94d049bb133111eb;
  return x ^ (x >> 31);
}

void Test(std::uint64_t x, Bins& hits) {
  for (int hit = 0; hit < 40; ++hit) {
    for (int turn = 0; turn < 1000; ++turn) x = Mix(x + 1);
    ++hits[x % hits.size()];
  }
}

}  // namespace

int main() {
  Bins bins{};
  std::uint64_t sum = 0;
#ifdef ON_THREADS  // The stand-in has no reducers.
  std::vector<Bins> each(kTests);
  tine::parallel_for(kTests, [&](std::size_t i) { Test(i, each[i]); });
  const auto join = [&](std::size_t i) {
    for (std::size_t bin = 0; bin < bins.size(); ++bin) bins[bin] += each[i][bin];
  };
#else
  auto group = tine::fork_each(kTests, [&](std::size_t i) { Test(i, bins); }, {.reduce = {tine::sum(bins)}});
  const auto join = [&](std::size_t /*i*/) { group.join_next(); };
#endif
  for (std::size_t i = 0; i < kTests; ++i) {
    join(i);
    sum = Mix(sum + bins[i % bins.size()]);
  }
  std::printf("%016lx\n", sum);
}
