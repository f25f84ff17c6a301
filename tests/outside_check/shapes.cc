// A bench that is built twice: by tine-c++, and by the host's compiler, for which each fork is a plain loop.
// Usage: shapes WAY KEY BLOCKS ENDING [TWIST]. It mixes in program.hex, if a step has left one.
#if __has_include(<tine/tine.h>)
#include <tine/tine.h>
#define FORKS 1
#endif

#ifndef FLAW
#define FLAW 0
#endif

#include <algorithm>
#include <array>
#include <bit>
#include <fstream>
#include <map>
#include <numeric>
#include <vector>

#include "chain.h"

void RunLanes(Chain& chain);  // In lanes.cpp.

namespace {

struct Tally {
  std::vector<u64> counts = std::vector<u64>(20'000);
  u64 least = ~0ULL, parity = 0;
  double weight = 0;

  void Note(u64 word) {
    counts[word % counts.size()] += word;
    least = std::min(least, word);
    parity ^= word;
    weight += 1.0 / static_cast<double>(1 + word % 1000);
  }
};

void Each(u64 count, auto body) {
#ifdef FORKS
  tine::parallel_for(count, body);
#else
  for (u64 i = 0; i < count; ++i) body(i);
#endif
}

void Reduce(u64 count, [[maybe_unused]] bool one_by_one, Tally& all, auto body) {
#ifdef FORKS
  tine::Group group = tine::fork_each(
      count, [&](u64 i) { body(i, all); },
      {.reduce = {tine::sum(all.counts), tine::min(all.least), tine::bit_xor(all.parity), tine::sum(all.weight)}});
  for (u64 i = 0; one_by_one && i < count; ++i) group.join_next();
  if (!group.join_all().empty()) std::abort();
#else
  for (u64 i = 0; i < count; ++i) {
    Tally own;
    body(i, own);
    std::ranges::transform(all.counts, own.counts, all.counts.begin(), std::plus{});
    all.least = std::min(all.least, own.least);
    all.parity ^= own.parity;
    all.weight += own.weight;
  }
#endif
}

// Short tasks that allocate, free and print. A few are long, so that an inline fork has to become a real one.
std::map<u64, std::string> Tree(u64 key, u64 depth) {
  if (key % 97 == 0) std::printf("leaf %llu\n", key), key = Spin(key, 4'000'000);
  if (depth == 0) return {{key % 50, std::string(key % 200, static_cast<char>('a' + key % 26))}};
  std::vector<std::map<u64, std::string>> parts(2 + key % 2);
  Each(parts.size(), [&](u64 i) { parts[i] = Tree(Mix(key + i), depth - 1); });
  for (u64 i = 1; i < parts.size(); ++i) {
    for (const auto& [place, text] : parts[i]) parts[0][place] = text + parts[0][place].substr(0, 40);
  }
  return std::move(parts[0]);
}

class Shapes {
 public:
  u64 Trees(u64 chain) {
    std::array<u64, 3> sums{};
    Each(sums.size(), [&](u64 i) {
      for (const auto& [place, text] : Tree(Mix(chain + i), 4)) {
        for (const char letter : text) sums[i] = Mix(sums[i] + place + letter);
      }
    });
    return Fold(sums);
  }

  u64 Table(u64 chain) {
    Reduce(8 + chain % 40, chain & 64, tally_, [&](u64 i, Tally& own) {
      const auto note = [&](u64 j, Tally& inner) {
        for (u64 turn = 0; turn < 1 + Mix(i) % 3000; ++turn) inner.Note(Mix(chain + i * 7919 + j + turn * 3));
      };
      i % 8 == 0 ? Reduce(3, false, own, note) : note(0, own);
    });
    return Fold(tally_.counts) + tally_.least + tally_.parity + std::bit_cast<u64>(tally_.weight);
  }

  // Each child reads the slice that some other child of the last fork wrote, so only a scout can tell its home.
  u64 Shuffle(u64 chain) {
    constexpr u64 kSlices = 48, kWords = 1 << 17;
    now_.resize(kSlices * kWords);
    next_.resize(kSlices * kWords);
    std::array<u64, kSlices> order{}, sums{};
    std::iota(order.begin(), order.end(), 0);
    std::ranges::sort(order, {}, [&](u64 slice) { return Mix(chain + slice); });
    Each(kSlices, [&](u64 i) {
      for (u64 at = 0; at < kWords; ++at)
        sums[i] += next_[i * kWords + at] = Mix(now_[order[i] * kWords + at] + i + at);
    });
    now_.swap(next_);
    return Fold(sums);
  }

 private:
  Tally tally_;
  std::vector<u64> now_, next_;
};

void WriteCoverage(u64 key) {
  std::ofstream file("coverage.dat");
  file << "# SystemC::Coverage-3\n";
  for (u64 line = 10; line < 70; ++line) {
    file << "C '\1f\2tb.sv\1l\2" << line << "\1n\2" << 3 << "\1page\2v_line/tb\1o\2block\1h\2top.tb' "
         << (Mix(key + line) % 4 == 0 ? line : 0) << "\n";
  }
}

}  // namespace

int main(int argc, char** argv) {
  Chain chain(argc, argv);
  std::ifstream program("program.hex");
  for (u64 word = 0; program >> std::hex >> word;) chain.Stir(word);
#ifdef RTL
  if (chain.way().ends_with("lanes")) return RunLanes(chain), chain.End(FLAW);
#endif
  Shapes shapes;
  Memory memory;
  chain.Run([&](u64 link) {
    if (chain.way() == "trees") return shapes.Trees(link);
    if (chain.way() == "table") return shapes.Table(link);
    if (chain.way() == "shuffle") return shapes.Shuffle(link);
    return memory.Churn(link);
  });
  WriteCoverage(chain.key());
  return chain.End(FLAW);
}
