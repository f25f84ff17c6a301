// Lopsided trees of many short tasks that allocate. Each prints one checksum.   small_trees NAME [TASKS]
#include <tine/tine.h>

#include <algorithm>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <list>
#include <map>
#include <memory>
#include <numeric>
#include <string>
#include <string_view>
#include <unordered_map>
#include <vector>

namespace {

using Word = std::uint64_t;

Word Mix(Word x) {
  x = (x ^ (x >> 31)) * 0x9e3779b97f4a7c15 + 1;
  return (x ^ (x >> 29)) * 0xbf58476d1ce4e5b9;
}

// About 2 ns a turn.
Word Churn(Word x, Word turns) {
  for (Word k = 0; k < turns; ++k) x = (x ^ (x >> 29)) * 0xbf58476d1ce4e5b9 + 1;
  return x;
}

// The sum of what f returns. The stand-in's parallel_for starts a thread for each core, which a recursion cannot
// afford.
Word SumOf(std::size_t count, auto f, [[maybe_unused]] bool by_reducer) {
  Word sum = 0;
#ifdef ON_THREADS
  std::vector<tine::Task<Word>> tasks;
  for (std::size_t i = 0; i < count; ++i) tasks.push_back(tine::fork([&f, i] { return f(i); }));
  for (auto& task : tasks) sum += task.join();
#else
  if (by_reducer) tine::parallel_for(count, [&](std::size_t i) { sum += f(i); }, {.reduce = {tine::sum(sum)}});
  if (!by_reducer) tine::parallel_for(count, f);
#endif
  return sum;
}

// From 55 to 85% of them, and at least one for each side.
Word LargerPart(Word seed, Word count) { return std::clamp<Word>(count * (55 + (Mix(seed) % 31)) / 100, 1, count - 1); }

// Every task sorts some scratch of its own, and hands up its best few.
std::vector<Word> Best(Word seed, Word tasks) {
  std::vector<Word> scratch(1000 + (Mix(seed) % 4000));
  for (Word& each : scratch) each = seed = Mix(seed);
  std::ranges::sort(scratch);
  std::vector<Word> best(scratch.begin(), scratch.begin() + 8);
  best[0] += Churn(seed, 60'000) % 2;
  if (tasks < 3) return best;
  const Word larger = LargerPart(seed, tasks - 1);
  auto left = tine::fork([=] { return Best(seed + 1, larger); });
  auto right = tine::fork([=] { return Best(seed + 2, tasks - 1 - larger); });
  for (const Word found : left.join()) best.push_back(found);
  for (const Word found : right.join()) best.push_back(found);
  std::ranges::sort(best);
  best.resize(12);
  return best;
}

// A task forks one side, and goes on with the other itself. Leaves count in a map.
Word Count(Word seed, Word tasks) {
  if (tasks == 1) {
    std::map<Word, Word> seen;
    for (int i = 0; i < 600; ++i) ++seen[(seed = Mix(seed)) % 400];
    return Churn(seen.size() + seen.begin()->first, 120'000);
  }
  const Word larger = LargerPart(seed, tasks);
  auto other = tine::fork([=] { return Count(Mix(seed + 1), larger); });
  const Word own = Count(Mix(seed + 2), tasks - larger);
  return Mix(own) + other.join();
}

// A search: one to four children, each with a copy of the path so far, and a text of what it found.
std::string Explore(std::vector<Word> path, Word tasks) {
  const Word seed = Churn(std::accumulate(path.begin(), path.end(), Word{7}), 130'000);
  std::vector<std::string> words;
  for (Word i = 0; i < 40; ++i) words.push_back(std::to_string(Mix(seed + i)) + " on the way");
  std::vector<Word> shares;
  for (Word rest = tasks - 1; rest > 0; rest -= shares.back()) {
    shares.push_back(rest == 1 || shares.size() == 3 ? rest : LargerPart(seed + rest, rest));
  }
  std::vector<std::string> found(shares.size());
  const auto explore = [&](std::size_t i) {
    std::vector<Word> longer = path;
    longer.push_back(Mix(seed + i));
    found[i] = Explore(std::move(longer), shares[i]);
    return Word{0};
  };
  SumOf(shares.size(), explore, /*by_reducer=*/false);
  found.push_back(std::ranges::min(words));
  return std::ranges::min(found);
}

// The tree is kept: each task's node points to its children's.
struct Node {
  Word value = 0;
  std::unique_ptr<Node> left;
  std::unique_ptr<Node> right;
};

std::unique_ptr<Node> Grow(Word seed, Word tasks) {
  auto node = std::make_unique<Node>();
  std::list<Word> steps;
  for (int i = 0; i < 100; ++i) steps.push_back(seed = Churn(seed, 1400));
  node->value = steps.back();
  if (tasks < 3) return node;
  const Word larger = LargerPart(seed, tasks - 1);
  auto left = tine::fork([&] { return Grow(seed + 1, larger); });
  auto right = tine::fork([&] { return Grow(seed + 2, tasks - 1 - larger); });
  node->left = left.join();
  node->right = right.join();
  return node;
}

Word Sum(const Node* node) { return node ? Mix(node->value + Sum(node->left.get())) + Sum(node->right.get()) : 0; }

// Leaves fill a hash table, and write their cell of the root's array. Totals come up by a reducer.
Word Tally(std::vector<Word>& cells, Word first, Word count) {
  if (count == 1) {
    std::unordered_map<Word, Word> table;
    for (Word i = 0; i < 1500; ++i) table[Mix(first + i) % 1000] += i;
    return cells[first] = Churn(table.size(), 250'000) % 1000;
  }
  const Word larger = LargerPart(first + count, count);
  const auto side = [&](std::size_t i) {
    return i == 0 ? Tally(cells, first, larger) : Tally(cells, first + larger, count - larger);
  };
  return SumOf(2, side, /*by_reducer=*/true);
}

// Leaves fill up to 300 KB of tables, and a text.
std::string Fill(Word seed, Word tasks) {
  if (tasks < 3) {
    std::vector<Word> table(8000 + (Mix(seed) % 24'000));
    std::vector<std::uint32_t> hits;
    for (Word& each : table) each = seed = Mix(seed);
    for (Word i = 0; i < 12'000; ++i) hits.push_back(table[(seed = Churn(seed, 15)) % table.size()]);
    return "the leaf found " + std::to_string(std::ranges::max(hits));
  }
  const Word larger = LargerPart(seed, tasks - 1);
  auto left = tine::fork([=] { return Fill(Mix(seed + 1), larger); });
  auto right = tine::fork([=] { return Fill(Mix(seed + 2), tasks - 1 - larger); });
  const std::string first = left.join();
  return std::min(first, right.join());
}

Word Digest(const auto& values) {
  return std::accumulate(values.begin(), values.end(), Word{0}, [](Word sum, Word each) { return Mix(sum + each); });
}

Word TallyAll(Word tasks) {
  std::vector<Word> cells(tasks / 2);
  const Word total = Tally(cells, 0, cells.size());
  return Digest(cells) + total;
}

}  // namespace

int main(int argc, char** argv) {
  const std::string_view name = argc > 1 ? argv[1] : "";
  const Word tasks = argc > 2 ? std::strtoull(argv[2], nullptr, 10) : 200'000;
  Word checksum = 0;
  if (name == "best") checksum = Digest(Best(1, tasks));
  if (name == "count") checksum = Count(1, tasks);
  if (name == "explore") checksum = Digest(Explore({}, tasks));
  if (name == "fill") checksum = Digest(Fill(1, tasks));
  if (name == "grow") checksum = Sum(Grow(1, tasks).get());
  if (name == "tally") checksum = TallyAll(tasks);
  if (checksum == 0) return std::fputs("usage: small_trees best|count|explore|fill|grow|tally [TASKS]\n", stderr), 2;
  std::printf("%016lx\n", checksum);
}
