// Rounds of children that take pieces of an array in some order, and do something else first.   scouted SEED
// The seed chooses all of that. Each of those things would show in the answer if a scout did it too.
#include <sys/mman.h>
#include <tine/tine.h>

#include <algorithm>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <fstream>
#include <numeric>
#include <random>
#include <string>
#include <vector>

namespace {

using std::size_t;
using Word = std::uint64_t;

constexpr size_t kPieces = 128, kRounds = 5, kKindsOfPrelude = 15;

Word scribbled[kPieces * 2];
Word counted = 0;
Word clashing = 0;

Word Mix(Word x) {
  x = (x ^ (x >> 30)) * 0xbf58476d1ce4e5b9;
  x = (x ^ (x >> 27)) * 0x94d049bb133111eb;
  return x ^ (x >> 31);
}

Word Prelude(size_t kind, size_t i, const std::vector<Word>& table) {
  switch (kind) {
    case 0:
      return std::printf("child %zu\n", i);
    case 1:
      return (std::ofstream("/out/" + tine::task_id()) << i).good();
    case 2:
      return tine::io::read("live", i % 8, 3).size();
    case 3:
      return tine::io::random();
    case 4:
      return tine::fork([i] { return Mix(i); }).join();
    case 5:
      return ++counted;
    case 6:
      return scribbled[i] += i + 1;
    case 7: {
      std::vector<Word> own(100 << i % 10, i);
      return Mix(own[Mix(i) % own.size()]);
    }
    case 8: {
      Word x = i;
      for (int turn = 0; turn < 500'000; ++turn) x = Mix(x + 1);
      return x;
    }
    case 9:
      return mmap(nullptr, 1 << 20, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) != MAP_FAILED;
    case 10:
      return table[i % 100];
    case 11:
      return static_cast<Word>(tine::input("given")[i]);
    case 12:
      return *reinterpret_cast<volatile Word*>(8 + i);
    case 13:
      throw std::runtime_error("thrown by " + std::to_string(i));
    case 14:
      std::abort();
    default:
      return 0;
  }
}

std::vector<size_t> SomeOrder(size_t count, bool must_scatter, std::mt19937_64& random) {
  std::vector<size_t> order(count);
  std::iota(order.begin(), order.end(), 0);
  const Word kind = must_scatter ? 2 : random() % 4;
  if (kind == 0) std::ranges::reverse(order);
  if (kind == 1) std::ranges::rotate(order, order.begin() + static_cast<long>(count / 3));
  if (kind >= 2) std::ranges::shuffle(order, random);
  return order;
}

}  // namespace

int main(int /*argc*/, char** argv) {
  std::mt19937_64 random(std::atoi(argv[1]));
  const size_t words = 36'000 + random() % 9000;
  const bool clashes = random() % 4 == 0;
  std::vector<Word> all(kPieces * words), table(40'000);
  tine::parallel_for(2, [&](size_t half) { std::iota(&table[half * 20'000], &table[half * 20'000] + 20'000, half); });
  tine::parallel_for(kPieces, [&](size_t i) { std::iota(&all[i * words], &all[i * words] + words, i << 32); });

  for (size_t round = 0; round < kRounds; ++round) {
    // In the first round nothing puts the scouts off.
    const size_t lanes = round == 0 ? 1 : 1 + random() % 2, usual = round == 0 ? 5 + random() % 3 : random() % 12;
    const Word salt = random(), rarity = round == 0 ? 12 : 1 + random() % 12;
    const bool writes = random() % 3 != 0, is_last = round == kRounds - 1;
    const std::vector<size_t> order = SomeOrder(kPieces * lanes, round == 0, random);
    const size_t joined = is_last && !clashes ? order.size() - random() % 20 : order.size();
    std::vector<Word> sums(order.size());
    const auto child = [&](size_t i) {
      if (clashes && is_last && Mix(salt + i) % 16 == 0) clashing = i;
      for (volatile bool is_endless = i >= joined && i % 8 == 0; is_endless;) {
      }
      Word x = Prelude(Mix(salt ^ i) % rarity == 0 ? Mix(salt - i) % kKindsOfPrelude : usual, i, table);
      Word* piece = &all[order[i] / lanes * words];
      for (size_t k = order[i] % lanes; k < words; k += lanes) {
        x = Mix(x + piece[k]);
        if (writes) piece[k] = x;
      }
      sums[i] = x;
    };
    tine::Group group = tine::fork_each(order.size(), child, {.reduce = {tine::sum(counted)}});
    if (joined == order.size()) {
      for (const tine::TaskFailed& failed : group.join_all()) std::printf("%zu failed\n", failed.index);
    }
    for (size_t i = 0; joined < order.size() && i < joined; ++i) {
      try {
        group.join_next();
      } catch (const tine::TaskFailed& failed) {
        std::printf("%zu failed\n", failed.index);
      }
    }
    const auto fold = [](Word sum, Word word) { return Mix(sum + word); };
    std::printf("round %zu: %lx %lx %lu\n", round, std::accumulate(sums.begin(), sums.end(), Word{0}, fold),
                std::accumulate(std::begin(scribbled), std::end(scribbled), Word{0}, fold), counted);
    std::fflush(stdout);
  }
}
