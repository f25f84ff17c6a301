// Kernels that do little but store or loop, to show what marks and ticks cost at worst. Usage: stores KERNEL

#include <tine/tine.h>

#include <algorithm>
#include <cstdio>
#include <map>
#include <numeric>
#include <string>
#include <vector>

namespace {

using Number = std::uint64_t;

Number Next(Number& state) {
  state = state * 6364136223846793005 + 1442695040888963407;
  return state >> 33;
}

// Vector stores, over and over, to an array of `size_bytes`.
Number Sweep(std::size_t size_bytes, Number passes) {
  std::vector<std::uint32_t> numbers(size_bytes / 4, 1);
  for (Number pass = 0; pass < passes; ++pass) {
    for (std::uint32_t& number : numbers) number += pass;
  }
  return std::accumulate(numbers.begin(), numbers.end(), Number{0});
}

// Scattered stores.
Number Histogram() {
  std::vector<std::uint32_t> counts(1 << 16);
  Number state = 1;
  for (int i = 0; i < 600'000'000; ++i) ++counts[Next(state) % (1 << 16)];
  return std::ranges::max(counts);
}

// Stores inside short loops that tick.
Number Sort() {
  std::vector<std::uint32_t> numbers(100'000);
  Number state = 1, medians = 0;
  for (int pass = 0; pass < 150; ++pass) {
    std::ranges::generate(numbers, [&] { return Next(state); });
    std::sort(numbers.begin(), numbers.end());
    medians += numbers[numbers.size() / 2];
  }
  return medians;
}

// Pointer chasing and allocation.
Number Tree() {
  std::map<Number, std::string> tree;
  Number state = 1;
  for (int i = 0; i < 6'000'000; ++i) {
    if (const Number key = Next(state) % 10'000; tree.erase(key) == 0) tree[key] = "more than fits in place";
  }
  return tree.size();
}

// No stores, and a tick for every few instructions.
Number Collatz() {
  Number steps = 0;
  for (Number start = 1; start < 4'000'000; ++start) {
    for (Number n = start; n != 1; ++steps) n = n % 2 == 0 ? n / 2 : 3 * n + 1;
  }
  return steps;
}

}  // namespace

int main(int, char** argv) {
  const std::map<std::string, Number (*)()> kernels = {{"sweep-16KiB", [] { return Sweep(16 << 10, 6'000'000); }},
                                                       {"sweep-16MiB", [] { return Sweep(16 << 20, 1'000); }},
                                                       {"histogram", Histogram},
                                                       {"sort", Sort},
                                                       {"tree", Tree},
                                                       {"collatz", Collatz}};
  Number answer[1];
  tine::parallel_for(1, [&](std::size_t) { answer[0] = kernels.at(argv[1])(); }, {.keep = tine::only(answer)});
  std::printf("%lu\n", answer[0]);
}
