// Forks inside forks, and forks one after another. Each kind prints one checksum.   nested KIND [SCALE]
#include <tine/tine.h>

#include <algorithm>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <map>
#include <span>
#include <string>
#include <vector>

namespace {

std::uint64_t Churn(std::uint64_t x, int turns) {
  for (int k = 0; k < turns; ++k) x = (x ^ (x >> 29)) * 0xbf58476d1ce4e5b9 + 1;
  return x;
}

std::uint64_t Checksum(std::span<const std::uint64_t> words) {
  std::uint64_t sum = 0;
  for (const std::uint64_t word : words) sum = sum * 31 + word;
  return sum;
}

// Each level partitions its part of the array in place, so its writes are merged up through every ancestor.
void Quicksort(std::span<std::uint64_t> part) {
  if (part.size() <= 100'000) return std::sort(part.begin(), part.end());
  std::uint64_t samples[] = {part.front(), part[part.size() / 2], part.back()};
  std::ranges::sort(samples);
  const auto below = [pivot = samples[1]](std::uint64_t word) { return word < pivot; };
  const std::size_t split = std::partition(part.begin(), part.end(), below) - part.begin();
  auto left = tine::fork([=] { return Quicksort(part.first(split)), 0; });
  auto right = tine::fork([=] { return Quicksort(part.subspan(split)), 0; });
  left.join();
  right.join();
}

std::uint64_t Sort(double scale) {
  std::vector<std::uint64_t> words(static_cast<std::size_t>(scale * 64e6));
  tine::parallel_for(256, [&](std::size_t part) {
    for (std::size_t i = words.size() * part / 256; i < words.size() * (part + 1) / 256; ++i) words[i] = Churn(i, 3);
  });
  Quicksort(words);
  return Checksum(words);
}

// Designs, each with its own seeds. The inner children take about 2 ms.
std::uint64_t Loops(double scale) {
  std::vector<std::uint64_t> designs(static_cast<std::size_t>(scale * 400));
  tine::parallel_for(designs.size(), [&](std::size_t design) {
    std::vector<std::uint64_t> seeds(32);
    tine::parallel_for(seeds.size(), [&](std::size_t seed) { seeds[seed] = Churn(design * 32 + seed, 1'000'000); });
    designs[design] = Checksum(seeds);
  });
  return Checksum(designs);
}

// Rounds of 32 children of about half a millisecond, each of which depends on all of the round before.
std::uint64_t Rounds(double scale) {
  std::vector<std::uint64_t> found(32);
  std::uint64_t best = 1;
  for (int round = 0; round < scale * 1500; ++round) {
    tine::parallel_for(found.size(), [&](std::size_t child) { found[child] = Churn(best + child, 250'000); });
    best = Checksum(found);
  }
  return best;
}

// The tasks do next to nothing, so this shows the fixed cost of one that forks.
std::uint64_t Fibonacci(int n) {
  if (n < 2) return n;
  auto first = tine::fork([=] { return Fibonacci(n - 1); });
  auto second = tine::fork([=] { return Fibonacci(n - 2); });
  return first.join() + second.join();
}

std::uint64_t EmptyTree(double scale) { return Fibonacci(scale < 1 ? 16 : 19); }

// A fork for each square of the first rows. Each level keeps its children on the heap, and the leaves are uneven.
std::uint64_t PlaceQueens(int forked_rows, std::uint32_t free_columns, std::uint32_t left, std::uint32_t right) {
  std::uint64_t count = free_columns == 0 ? 1 : 0;
  std::vector<tine::Task<std::uint64_t>> branches;
  for (std::uint32_t rest = free_columns & ~(left | right); rest != 0; rest &= rest - 1) {
    const auto place = [=, queen = rest & -rest] {
      return PlaceQueens(forked_rows - 1, free_columns ^ queen, (left | queen) << 1, (right | queen) >> 1);
    };
    if (forked_rows > 0) {
      branches.push_back(tine::fork(place));
    } else {
      count += place();
    }
  }
  for (auto& branch : branches) count += branch.join();
  return count;
}

std::uint64_t Queens(double scale) { return PlaceQueens(3, scale < 1 ? 0x3fff : 0xffff, 0, 0); }

}  // namespace

int main(int argc, char** argv) {
  const std::map<std::string, std::uint64_t (*)(double)> kinds = {
      {"sort", Sort}, {"loops", Loops}, {"rounds", Rounds}, {"fibonacci", EmptyTree}, {"queens", Queens}};
  if (argc < 2 || !kinds.contains(argv[1])) return std::fputs("usage: nested KIND [SCALE]\n", stderr), 2;
  std::printf("%016lx\n", kinds.at(argv[1])(argc > 2 ? std::atof(argv[2]) : 1));
}
