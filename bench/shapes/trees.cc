// Trees of small forks. Each kind prints one checksum.   trees KIND [SCALE]
#include <tine/tine.h>

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <map>
#include <memory>
#include <numeric>
#include <set>
#include <span>
#include <string>
#include <vector>

namespace {

using Word = std::uint64_t;

Word Churn(Word x, int turns) {
  for (int k = 0; k < turns; ++k) x = ((x ^ (x >> 29)) * 0xbf58476d1ce4e5b9) + 1;
  return x;
}

// The stand-in's parallel_for starts a thread for each core, which a recursion cannot afford.
void ForEach(std::size_t count, auto f) {
#ifdef ON_THREADS
  std::vector<tine::Task<int>> tasks;
  for (std::size_t i = 0; i < count; ++i) tasks.push_back(tine::fork([&f, i] { return f(i), 0; }));
  for (auto& task : tasks) task.join();
#else
  tine::parallel_for(count, f);
#endif
}

// Recursive bisection of a set of cells. Every task allocates, forks twice, and returns containers. Leaves take 1 ms.
struct Plan {
  Word cost = 0;
  std::map<std::size_t, Word> regions_by_size;
  std::string worst;
};

Plan Place(const std::vector<Word>& cells, const std::string& region) {
  if (cells.size() <= 48) {
    std::set<Word> rows;
    for (const Word cell : cells) rows.insert(Churn(cell, 10'000));
    return {rows.empty() ? 0 : *rows.begin() >> 32, {{cells.size(), 1}}, "the region at " + region};
  }
  std::vector<Word> sides[2];
  for (const Word cell : cells) sides[Churn(cell + cells.size(), 3) / 7 % 5 < 2 ? 1 : 0].push_back(cell);
  auto left = tine::fork([&] { return Place(sides[0], region + "L"); });
  auto right = tine::fork([&] { return Place(sides[1], region + "R"); });
  Plan plan = left.join();
  const Plan other = right.join();
  for (const auto [size, count] : other.regions_by_size) plan.regions_by_size[size] += count;
  if (other.cost > plan.cost) plan.worst = other.worst;
  plan.cost += other.cost;
  return plan;
}

Word Bisect(double scale) {
  std::vector<tine::Task<Plan>> chips;
  for (Word chip = 0; chip < static_cast<Word>(std::ceil(scale * 32)); ++chip) {
    chips.push_back(tine::fork([=] {
      std::vector<Word> cells(10'000);
      std::iota(cells.begin(), cells.end(), chip << 32);
      return Place(cells, "");
    }));
  }
  Word sum = 0;
  for (auto& chip : chips) {
    const Plan plan = chip.join();
    for (const auto [size, count] : plan.regions_by_size) sum = Churn(sum + (size * count), 2);
    for (const char c : plan.worst) sum = Churn(sum + c + plan.cost, 2);
  }
  return sum;
}

// Halves a range unevenly until it is short. Nothing is allocated, and leaves take 0.1 ms.
Word SumOver(Word begin, Word end) {
  if (end - begin <= 1) return Churn(begin, 60'000);
  const Word middle = begin + std::max<Word>((end - begin) * (2 + (Churn(begin ^ end, 3) / 3 % 5)) / 8, 1);
  auto left = tine::fork([=] { return SumOver(begin, middle); });
  auto right = tine::fork([=] { return SumOver(middle, end); });
  return (left.join() * 31) + right.join();
}

Word Halves(double scale) { return SumOver(0, static_cast<Word>(scale * 40'000)); }

// The tasks allocate a few containers, return one, and do next to nothing else: the fixed cost of one that allocates.
std::vector<Word> Gather(int depth, const std::string& path) {
  const std::map<std::string, Word> seen = {{path, depth}};
  if (depth == 0) return {path.size(), seen.size()};
  auto left = tine::fork([&] { return Gather(depth - 1, path + "left/"); });
  auto right = tine::fork([&] { return Gather(depth - 1, path + "right/"); });
  const std::vector<Word> a = left.join(), b = right.join();
  return {Churn(a[0], 1) + b[0], a[1] + b[1]};
}

Word Containers(double scale) { return Gather(scale < 1 ? 10 : 14, "/")[0]; }

// Nothing was tuned on the rest.

// An unbalanced search, in which a state has up to five successors. Each takes 0.2 ms.
Word Explore(Word state, int depth) {
  const Word mixed = Churn(state, 120'000);
  std::vector<Word> found(depth == 0 ? 0 : mixed / 11 % 6);
  ForEach(found.size(), [&](std::size_t i) { found[i] = Explore(mixed + i, depth - 1); });
  return std::accumulate(found.begin(), found.end(), mixed, [](Word sum, Word x) { return (sum * 31) + x; });
}

Word Search(double scale) {
  std::vector<Word> found(8);
  ForEach(found.size(), [&](std::size_t i) { found[i] = Explore(i, scale < 1 ? 6 : 9); });
  return std::accumulate(found.begin(), found.end(), Word{0});
}

// A merge sort, in which the parent takes one half itself, and sorted runs come back as vectors.
std::vector<Word> Sorted(std::span<const Word> keys) {
  if (keys.size() <= 64) {
    std::vector<Word> run;
    for (const Word key : keys) run.push_back(Churn(key, 3'000));
    std::ranges::sort(run);
    return run;
  }
  auto upper = tine::fork([=] { return Sorted(keys.subspan(keys.size() / 2)); });
  const std::vector<Word> low = Sorted(keys.first(keys.size() / 2)), high = upper.join();
  std::vector<Word> both(keys.size());
  std::ranges::merge(low, high, both.begin());
  return both;
}

Word Merge(double scale) {
  std::vector<Word> keys(static_cast<std::size_t>(scale * 1e6));
  std::iota(keys.begin(), keys.end(), 0);
  const std::vector<Word> sorted = Sorted(keys);
  return std::accumulate(sorted.begin(), sorted.end(), Word{0}, [](Word sum, Word x) { return (sum * 31) + x; });
}

// A clock tree, each of whose buffers is made by its own task and stays on the heap.
struct Buffer {
  Word delay = 0;
  std::unique_ptr<Buffer> left, right;
};

std::unique_ptr<Buffer> Synthesise(Word seed, int depth) {
  auto buffer = std::make_unique<Buffer>(Churn(seed, 200'000));
  if (depth == 0) return buffer;
  auto left = tine::fork([=] { return Synthesise(2 * seed, depth - 1); });
  auto right = tine::fork([=] { return Synthesise((2 * seed) + 1, depth - 1); });
  buffer->left = left.join();
  buffer->right = right.join();
  buffer->delay += buffer->left->delay ^ buffer->right->delay;
  return buffer;
}

Word Clocks(double scale) { return Synthesise(1, scale < 1 ? 9 : 13).release()->delay; }

// Fills the quarters of a picture in place, down to tiles of 32 by 32.
void Shade(std::vector<std::uint32_t>& pixels, std::size_t width, std::size_t x, std::size_t y, std::size_t side) {
  if (side > 32) {
    const std::size_t half = side / 2;
    return ForEach(4, [&](std::size_t i) { Shade(pixels, width, x + (i % 2 * half), y + (i / 2 * half), half); });
  }
  for (std::size_t row = y; row < y + side; ++row) {
    for (std::size_t at = (row * width) + x; at < (row * width) + x + side; ++at)
      pixels[at] = Churn(at, 300 + (row % 400));
  }
}

Word Quarters(double scale) {
  const std::size_t width = scale < 1 ? 512 : 2048;
  std::vector<std::uint32_t> pixels(width * width);
  Shade(pixels, width, 0, 0, width);
  return std::accumulate(pixels.begin(), pixels.end(), Word{0}, [](Word sum, Word x) { return (sum * 31) + x; });
}

}  // namespace

int main(int argc, char** argv) {
  const std::map<std::string, Word (*)(double)> kinds = {
      {"bisect", Bisect}, {"halves", Halves}, {"containers", Containers}, {"search", Search},
      {"merge", Merge},   {"clocks", Clocks}, {"quarters", Quarters}};
  if (argc < 2 || !kinds.contains(argv[1])) return std::fputs("usage: trees KIND [SCALE]\n", stderr), 2;
  std::printf("%016lx\n", kinds.at(argv[1])(argc > 2 ? std::atof(argv[2]) : 1));
}
