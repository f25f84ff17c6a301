// Random trees of forks, whose tasks do most of what a task can.   forest SEED TREES RARITY [conflict]
// One task in RARITY does something that an inline task cannot. The output has addresses, and all that was returned.

#include <sys/mman.h>
#include <tine/tine.h>
#include <xmmintrin.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cfenv>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <map>
#include <memory>
#include <span>
#include <string>
#include <vector>

using Word = std::uint64_t;

Word last_of_each[64];  // For peek and blame: written by a leaf of each tree.

namespace {

Word rarity = 0;
bool conflicts = false;
std::uint8_t wide[40][65536];

struct Random {
  Word operator()(Word below) {
    return (state = (state * 6364136223846793005) + 1442695040888963407, state >> 33) % below;
  }
  Word state;
};

struct Node {
  Word value = 0;
  std::string name;
  std::map<Word, Word> table;
  std::vector<std::uint8_t> bulk;
  std::vector<std::unique_ptr<Node>> kept;
  const volatile Word* dangling = nullptr;
};

Word Sum(const Node& node) {
  Word sum = node.value + reinterpret_cast<Word>(&node) + std::hash<std::string>()(node.name);
  for (const auto [key, value] : node.table) sum = (sum * 31) + key + value;
  for (const std::uint8_t byte : node.bulk) sum = (sum * 31) + byte;
  for (const auto& child : node.kept) sum = (sum * 31) + Sum(*child);
  return sum;
}

// What a task and its descendants may write.
struct Share {
  std::span<std::uint8_t> bytes;  // Of an ancestor's stack or heap.
  std::span<std::unique_ptr<std::string>> strings;
  std::size_t column, columns;  // Of `wide`.
  Word* last;
  std::atomic<int>* count;

  Share Part(std::size_t index, std::size_t parts) const {
    const auto cut = [&](auto all) { return all.subspan(all.size() / parts * index, all.size() / parts); };
    return {cut(bytes), cut(strings), column + (columns / parts * index), columns / parts, index == 0 ? last : nullptr,
            count};
  }
};

[[gnu::noinline]] Word ReadUninitialised() {
  volatile Word words[64];
  Word sum = 0;
  for (const volatile Word& word : words) sum += word;
  return sum;
}

void DoSomethingRare(Random& random, Node& node) {
  static Word total = 0;
  switch (random(12)) {
    case 0:
      throw std::runtime_error("as planned");
    case 1:
      std::abort();
    case 2:
      return tine::output(tine::task_id(), std::as_bytes(std::span(node.name)));
    case 3:
      node.value += tine::io::random();
      return;
    case 4:
      node.value += *reinterpret_cast<volatile Word*>((5 + random(50)) << 40);
      return;
    case 5: {
      Word sum = 0;
      tine::parallel_for(3, [&](std::size_t i) { sum += i + total; }, {.reduce = {tine::sum(sum)}});
      node.value += sum;
      return;
    }
    case 6:
      tine::fork(
          [] {
            for (volatile bool on = true; on;) continue;
          },
          {.max_ticks = 100'000})
          .join();
      return;
    case 7:
      return void(std::printf("%s\n", std::string(3000, 'x').c_str()));
    case 8:
      return node.bulk.resize(300'000, 7);
    case 9:
      for (const auto& child : node.kept) node.value += *child->dangling;
      return;
    case 10:
      return void(mprotect(mmap(nullptr, 4096, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), 4096, PROT_NONE));
    default:
      return std::free(std::memset(std::malloc(3 << 20), 1, 3 << 20));
  }
}

void Write(Random& random, Node& node, const Share& share) {
  const std::size_t at = random(share.bytes.size() + 1), size = random(share.bytes.size() - at + 1);
  switch (random(12)) {
    case 0:
      return void(std::memset(share.bytes.data() + at, static_cast<int>(random(3)), size));
    case 1:
      for (std::uint8_t& byte : share.bytes.subspan(at, std::min<std::size_t>(size, 100))) std::atomic_ref(byte) += 128;
      return;
    case 2:
      if (share.strings.empty()) return;
      share.strings[random(share.strings.size())] = std::make_unique<std::string>(random(200), 's');
      return;
    case 3:
      for (Word row = random(4) == 0 ? 0 : 38; row < 40 && share.columns > 0; ++row)
        wide[row][share.column] = random(3);
      return;
    case 4:
      return node.bulk.resize(std::array{10, 500, 3'000, 40'000}[random(random(8) == 0 ? 4 : 3)], random(2));
    case 5:
      return void(std::fprintf(random(4) == 0 ? stderr : stdout, "%s %p\n", tine::task_id().c_str(), &node));
    case 6:
      node.value += ReadUninitialised();
      return;
    case 7:
      return void(std::fesetround(random(2) == 0 ? FE_UPWARD : FE_TOWARDZERO));
    case 8:
      if (share.last != nullptr) *share.last = random(1000);
      return;
    case 9:
      ++*share.count, --*share.count;
      return;
    default:
      node.table[random(20)] += static_cast<Word>(1e18 / static_cast<double>(3 + random(100)));
      node.name += static_cast<char>('a' + random(26));
  }
}

std::unique_ptr<Node> Grow(Word seed, int depth, const Share& share);

// Forks, works meanwhile, and joins in some order.
void Branch(Random& random, Node& node, int depth, const Share& share) {
  const std::size_t count = 1 + random(3);
  const auto part = [&](std::size_t index) { return share.Part(conflicts && random(200) == 0 ? 0 : index, count + 1); };
  std::vector<tine::Task<std::unique_ptr<Node>>> tasks;
  std::vector<Word> sums(count);
  tine::Group group;
  const Word kind = random(5), seed = random(1 << 30);
  for (std::size_t i = 0; i < count && kind < 3; ++i) {
    tasks.push_back(
        tine::fork([=, own = part(i), name = node.name] { return Grow(seed + i + name.size(), depth - 1, own); }));
    Write(random, node, part(count));
  }
  if (kind >= 3) {
    const auto each = [&](std::size_t i) { sums[i] = Sum(*Grow(seed + i, depth - 1, share.Part(i, count + 1))); };
    group = tine::fork_each(count, each, {.keep = kind == 3 ? tine::everything() : tine::only(sums)});
    Write(random, node, part(count));
  }
  if (random(2) == 0) std::ranges::reverse(tasks);
  if (random(20) == 0 && !tasks.empty()) tasks.pop_back();
  try {
    for (auto& task : tasks) {
      std::unique_ptr<Node> child = task.join();
      node.value += Sum(*child);
      if (random(3) == 0) node.kept.push_back(std::move(child));
    }
    if (group.size() > 0 && random(2) == 0) group.join_next();
    node.value += group.join_all().size();
  } catch (const tine::TaskFailed& failed) {
    std::printf("%s failed: %s\n", failed.task.c_str(), failed.what());
  }
  for (const Word sum : sums) node.value = (node.value * 31) + sum;
}

std::unique_ptr<Node> Grow(Word seed, int depth, const Share& share) {
  Random random{seed};
  auto node = std::make_unique<Node>();
  const volatile Word local = seed;
  node->dangling = &local;
  for (Word left = random(4); left > 0; --left) Write(random, *node, share);
  for (Word left = depth == 0 ? 0 : 1 + (random(4) / 3); left > 0; --left) Branch(random, *node, depth, share);
  if (random(rarity) == 0) DoSomethingRare(random, *node);
  for (Word left = random(3); left > 0; --left) Write(random, *node, share);
  node->value += _mm_getcsr() + tine::ticks();
  return node;
}

// A long chain runs out of addresses, and has to pick some.
std::unique_ptr<Node> GrowAfter(int links, Word seed, const Share& share) {
  if (links > 0) return tine::fork([&] { return GrowAfter(links - 1, seed, share); }).join();
  return Grow(seed, 1 + static_cast<int>(seed / 7 % 4), share);
}

std::unique_ptr<Node> Plant(Word seed, std::size_t tree) {
  std::array<std::uint8_t, 3000> on_stack{};
  std::vector<std::uint8_t> on_heap(seed % 5 == 0 ? 150'000 : 5'000);
  std::array<std::unique_ptr<std::string>, 128> strings;
  for (std::size_t i = 0; i < strings.size(); i += 2) strings[i] = std::make_unique<std::string>(i, 'i');
  std::atomic<int> count = 0;
  const std::span<std::uint8_t> bytes = seed % 2 == 0 ? std::span<std::uint8_t>(on_stack) : on_heap;
  const Share share = {bytes, strings, tree * 1024, 1024, &last_of_each[tree], &count};
  std::unique_ptr<Node> node = GrowAfter(seed % 11 == 0 ? 16 : 0, seed, share);
  node->bulk.insert(node->bulk.end(), bytes.begin(), bytes.begin() + 3000);
  for (const auto& text : strings) node->name += text ? text->substr(0, 1) : "-";
  return node;
}

}  // namespace

int main(int argc, char** argv) {
  Random random{std::strtoul(argv[1], nullptr, 10)};
  rarity = std::strtoul(argv[3], nullptr, 10);
  conflicts = argc > 4;
  std::vector<tine::Task<std::unique_ptr<Node>>> trees;
  for (std::size_t tree = 0; tree < std::strtoul(argv[2], nullptr, 10); ++tree) {
    trees.push_back(tine::fork([tree, seed = random(1 << 30)] { return Plant(seed, tree); }));
  }
  for (auto& tree : trees) {
    try {
      std::printf("%lx\n", Sum(*tree.join()));
    } catch (const tine::TaskFailed& failed) {
      std::printf("%s failed: %s\n", failed.task.c_str(), failed.what());
    }
  }
  std::printf("%zx\n", std::hash<std::string_view>()({reinterpret_cast<const char*>(wide), sizeof wide}));
}
