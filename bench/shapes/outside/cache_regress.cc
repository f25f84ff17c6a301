// A constrained-random regression of a write-back last-level cache and its DRAM, from a checkpoint.
// The model is warmed up once. Every test starts from that state, drives its own mix of traffic,
// checks each load against a scoreboard and gathers coverage.  Usage: cache_regress [tests]
#include <tine/tine.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <deque>
#include <mutex>
#include <random>
#include <vector>

constexpr uint32_t kWords = 16 << 20, kLineWords = 8, kSets = 4096, kWays = 8;  // 128 MB behind 2 MB.
constexpr int kWarmUpAccesses = 2'000'000, kTestAccesses = 200'000;
constexpr int kBins = kSets * kWays * 2 * 3;  // Set x way x load or store x hit, clean miss or dirty miss.

// Word-addressed memory. On threads, it journals its writes so that a test can be undone.
struct Memory {
  std::vector<uint64_t> word = std::vector<uint64_t>(kWords);
#ifdef ON_THREADS
  std::vector<std::pair<uint32_t, uint64_t>> journal;
  void write(uint32_t address, uint64_t data) {
    journal.emplace_back(address, word[address]);
    word[address] = data;
  }
  void roll_back() {
    for (; !journal.empty(); journal.pop_back()) word[journal.back().first] = journal.back().second;
  }
#else
  void write(uint32_t address, uint64_t data) { word[address] = data; }
#endif
};

struct Line {
  uint32_t tag = ~0u, last_use = 0;
  bool dirty = false;
  std::array<uint64_t, kLineWords> data{};
};
struct Result {
  uint64_t signature = 0, mismatches = 0;
};

struct Bench {
  std::vector<std::array<Line, kWays>> sets{kSets};
  Memory dram, scoreboard;
  uint32_t now = 0;

  // The design under test: returns the cached word, evicting the least recently used line on a miss.
  uint64_t& access(uint32_t address, bool store, std::vector<uint32_t>& coverage) {
    uint32_t tag = address / kLineWords, index = tag % kSets, outcome = 0;
    auto& set = sets[index];
    auto line = std::ranges::find(set, tag, &Line::tag);
    if (line == set.end()) {
      line = std::ranges::min_element(set, {}, &Line::last_use);
      outcome = 1 + line->dirty;
      for (uint32_t w = 0; w < kLineWords; w++) {
        if (line->dirty) dram.write(line->tag * kLineWords + w, line->data[w]);
        line->data[w] = dram.word[tag * kLineWords + w];
      }
      line->tag = tag, line->dirty = false;
    }
    line->last_use = ++now;
    line->dirty |= store;
    coverage[((index * kWays + (line - set.begin())) * 2 + store) * 3 + outcome]++;
    return line->data[address % kLineWords];
  }

  // Drives bursts and strides inside a randomly placed window of `window` words.
  Result run(uint64_t seed, int accesses, uint32_t window, std::vector<uint32_t>& coverage) {
    std::mt19937_64 rng(seed);
    uint32_t base = rng() % kWords, store_percent = 10 + rng() % 60, stride = 1 << rng() % 5, offset = 0;
    Result result;
    for (int i = 0; i < accesses; i++) {
      offset = (rng() % 8 ? offset + stride : rng()) % window;
      uint32_t address = (base + offset) % kWords;
      bool store = rng() % 100 < store_percent;
      uint64_t& word = access(address, store, coverage);
      if (store) scoreboard.write(address, word = rng());
      result.mismatches += word != scoreboard.word[address];
      result.signature = result.signature * 31 + word;
    }
    return result;
  }
};

int main(int argc, char** argv) {
  const int tests = argc > 1 ? atoi(argv[1]) : 1500;
  Bench bench;
  std::vector<uint32_t> coverage(kBins);
  bench.run(0, kWarmUpAccesses, kWords, coverage);
  std::ranges::fill(coverage, 0);

  std::vector<Result> results(tests);
  auto test = [&](size_t i, Bench& on, std::vector<uint32_t>& bins) {
    results[i] = on.run(i + 1, kTestAccesses, 1u << (14 + i % 9), bins);  // Windows of 128 KB to 32 MB.
  };
#ifdef ON_THREADS
  bench.dram.journal = {}, bench.scoreboard.journal = {};
  std::mutex lock;
  std::deque<std::vector<uint32_t>> thread_coverage;
  tine::parallel_for(tests, [&](size_t i) {
    thread_local Bench mine = bench;
    thread_local std::vector<uint32_t>* bins = nullptr;
    if (!bins) {
      std::lock_guard guard(lock);
      bins = &thread_coverage.emplace_back(kBins);
    }
    test(i, mine, *bins);
    mine.dram.roll_back(), mine.scoreboard.roll_back();
    mine.sets = bench.sets, mine.now = bench.now;
  });
  for (auto& bins : thread_coverage)
    for (int b = 0; b < kBins; b++) coverage[b] += bins[b];
#else
  tine::parallel_for(tests, [&](size_t i) { test(i, bench, coverage); },
                     {.keep = tine::only(results), .reduce = {tine::sum(coverage)}});
#endif

  Result total;
  for (const Result& r : results)
    total.signature = total.signature * 33 + r.signature, total.mismatches += r.mismatches;
  printf("%d tests, %lu mismatches, signature %016lx\n", tests, total.mismatches, total.signature);
  printf("%td of %d bins hit 100 times or more\n", std::ranges::count_if(coverage, [](uint32_t n) { return n >= 100; }),
         kBins);
}
