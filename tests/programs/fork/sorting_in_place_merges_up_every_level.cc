// Each level swaps some of its part of an array and forks. However much of a block a level writes before it forks,
// exactly the words that it stored are merged.

#include <tine/tine.h>

#include <algorithm>
#include <cassert>
#include <numeric>
#include <random>
#include <span>
#include <vector>

void Quicksort(std::span<unsigned long> part) {
  if (part.size() <= 20'000) return std::sort(part.begin(), part.end());
  const auto middle =
      std::partition(part.begin(), part.end(),
                     [pivot = std::midpoint(part.front(), part.back())](auto word) { return word <= pivot; });
  auto left = tine::fork([=] { Quicksort({part.begin(), middle}); });
  auto right = tine::fork([=] { Quicksort({middle, part.end()}); });
  left.join();
  right.join();
}

int main() {
  std::vector<unsigned long> words(300'000);
  std::ranges::generate(words, std::mt19937_64());
  std::vector<unsigned long> expected = words;

  const auto flip_where = [](std::vector<unsigned long>& all, const std::vector<unsigned long>& keys, unsigned key) {
    for (size_t i = 0; i < all.size(); ++i) {
      if (keys[i] % 4 == key) static_cast<volatile unsigned long&>(all[i]) = ~all[i];
    }
  };
  const std::vector<unsigned long> keys = words;
  auto child = tine::fork([&] { flip_where(words, keys, 0), tine::fork([] {}).join(); });
  flip_where(words, keys, 1);
  child.join();
  for (const unsigned key : {0, 1}) flip_where(expected, keys, key);
  assert(words == expected);

  Quicksort(words);
  std::ranges::sort(expected);
  assert(words == expected);
}
