// The same 8,192 leaves under fork trees of different depth. Prints one checksum.   lopsided DEPTH
#include <tine/tine.h>

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <vector>

namespace {

constexpr int kLeaves = 8192;

std::uint64_t Churn(std::uint64_t x, int turns) {
  for (int k = 0; k < turns; ++k) x = (x ^ (x >> 29)) * 0xbf58476d1ce4e5b9 + 1;
  return x;
}

int LargerPart(int leaves, double share) { return std::clamp(static_cast<int>(leaves * share), 1, leaves - 1); }

// The share of the leaves that goes to the larger branch, for the longest path to have about `depth` forks.
double ShareFor(int depth) {
  for (double share = 0.5; share < 1; share += 0.0001) {
    int forks = 0;
    for (int leaves = kLeaves; leaves > 1; leaves = LargerPart(leaves, share)) ++forks;
    if (forks >= depth) return share;
  }
  return 1;
}

// The lowest few values that the leaves in [first, first + leaves) find. Leaves differ in length by up to seven times.
std::vector<std::uint64_t> Search(int first, int leaves, double share) {
  if (leaves == 1) return {Churn(first, 600'000 * (1 + Churn(first, 3) % 7))};
  const int larger = LargerPart(leaves, share);
  auto left = tine::fork([=] { return Search(first, larger, share); });
  auto right = tine::fork([=] { return Search(first + larger, leaves - larger, share); });
  std::vector<std::uint64_t> best = left.join();
  for (const std::uint64_t found : right.join()) best.push_back(found);
  std::ranges::sort(best);
  best.resize(std::min<std::size_t>(best.size(), 16));
  return best;
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 2) return std::fputs("usage: lopsided DEPTH\n", stderr), 2;
  std::uint64_t checksum = 0;
  for (const std::uint64_t found : Search(0, kLeaves, ShareFor(std::atoi(argv[1]))))
    checksum = Churn(checksum + found, 2);
  std::printf("%016lx\n", checksum);
}
