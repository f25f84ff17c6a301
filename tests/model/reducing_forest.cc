// Random trees of small forks with reducers.   reducing_forest SEED [conflict]
// Forks overlap, share places, and are joined in part. With `conflict`, a child now and then stores to another fork's
// place.

#include <tine/tine.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <memory>
#include <string_view>
#include <vector>

namespace {

using Word = std::uint64_t;

struct Random {
  Word operator()(Word below) {
    return (state = (state * 6364136223846793005) + 1442695040888963407, state >> 33) % below;
  }
  Word state;
};

// Places that share lines with each other, and with bytes that are merged.
struct Totals {
  std::array<std::uint8_t, 3> flags{};
  std::array<std::uint8_t, 5> plain{};
  Word sum = 7;
  double real = -0.0;
  std::array<std::int16_t, 100> lowest{};
};

bool conflicts = false;
Word visits = 0;  // Every fork reduces it.

Word Digest(const auto& value) {
  return std::hash<std::string_view>()({reinterpret_cast<const char*>(&value), sizeof value});
}

void Contribute(Random& random, Totals& totals, std::vector<std::uint32_t>& counts, Word value) {
  if (random(2) == 0) totals.sum += value;
  if (random(3) == 0) totals.real += 1e16 / static_cast<double>(1 + random(1 << 20));
  if (random(3) == 0) totals.flags[random(3)] |= 1U << random(8);
  if (random(3) == 0) totals.lowest[random(100)] = static_cast<std::int16_t>(-random(1000));
  if (random(3) == 0) counts[random(counts.size())] += random(2);
  if (random(4) == 0) std::atomic_ref(totals.sum) += 1, std::atomic_ref(totals.sum) -= random(2);
}

Word Grow(Word seed, int depth) {
  Random random{seed};
  ++visits;
  if (depth == 0) return seed;
  Totals on_stack;
  const auto on_heap = std::make_unique<Totals>();
  Totals& totals = random(2) == 0 ? on_stack : *on_heap;
  std::vector<std::uint32_t> counts(random(30) == 0 ? 5000 : 1 + random(300), 3);
  std::vector<tine::Group> groups;
  for (Word left = 1 + random(2), next_plain = 0; left > 0; --left, next_plain += 2) {
    const auto each = [&, next_plain, first = random(1 << 30)](std::size_t i) {
      Random own{first + i};
      Contribute(own, totals, counts, Grow(first + i, own(4) == 0 ? 0 : depth - 1));
      if (own(2) == 0) totals.plain[next_plain + i] = own(256);
      if (own(300) == 0) std::abort();
    };
    const tine::Keep keep = random(2) == 0 ? tine::everything() : tine::only(totals.plain);
    groups.push_back(
        tine::fork_each(1 + random(2), each,
                        {.keep = keep,
                         .reduce = {tine::sum(visits), tine::sum(totals.sum), tine::sum(totals.real),
                                    tine::bit_or(totals.flags), tine::min(totals.lowest), tine::sum(counts)}}));
    Contribute(random, totals, counts, left);
  }
  if (conflicts && random(100) == 0) groups.push_back(tine::fork_each(1, [&](std::size_t) { totals.sum = 1; }));
  if (random(2) == 0) std::ranges::reverse(groups);
  Word digest = 0;
  for (tine::Group& group : groups) {
    try {
      if (random(2) == 0) group.join_next();
    } catch (const tine::TaskFailed& failed) {
      std::printf("%s failed\n", failed.task.c_str());
    }
    digest = (digest * 31) + Digest(totals);
    if (random(20) != 0) digest += group.join_all().size();
  }
  for (const std::uint32_t count : counts) digest = (digest * 31) + count;
  return digest + Digest(totals) + visits;
}

}  // namespace

int main(int argc, char** argv) {
  const Word seed = std::strtoul(argv[1], nullptr, 10);
  conflicts = argc > 2;
  const auto tree = [&](std::size_t i) { std::printf("%lx\n", Grow((seed * 100) + i, 2 + static_cast<int>(i % 5))); };
  const std::size_t failures = tine::fork_each(12, tree, {.reduce = {tine::sum(visits)}}).join_all().size();
  std::printf("%lu visits, %zu failures\n", visits, failures);
}
