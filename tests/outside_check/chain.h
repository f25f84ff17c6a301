// What shapes.cc and chores.cc share: a test is a chain of blocks, each of which depends on all before it.
#pragma once

#include <cstdio>
#include <cstdlib>
#include <string>
#include <vector>

using u64 = unsigned long long;

inline u64 Mix(u64 x) {
  x += 0x9E3779B97F4A7C15;
  x = (x ^ x >> 30) * 0xBF58476D1CE4E5B9;
  x = (x ^ x >> 27) * 0x94D049BB133111EB;
  return x ^ x >> 31;
}

inline u64 Spin(u64 word, u64 turns) {
  while (turns-- > 0) word = Mix(word);
  return word;
}

u64 Fold(const auto& words) {
  u64 sum = 0;
  for (const u64 word : words) sum = Mix(sum + word);
  return sum;
}

// State that a checkpoint must bring back.
class Memory {
 public:
  // Takes about 25 ms.
  u64 Churn(u64 link, u64 turns = 5'000'000) {
    for (int turn = 0; turn < 2000; ++turn) link = words_[link % words_.size()] += Mix(link);
    return Spin(link, turns);
  }

 private:
  std::vector<u64> words_ = std::vector<u64>(1 << 17);
};

class Chain {
 public:
  // WAY KEY BLOCKS ENDING [TWIST]
  Chain(int argc, char** argv)
      : way_(argv[1]), ending_(argv[4]), key_(Number(argv[2])), blocks_(Number(argv[3])), link_(key_) {
    if (argc > 5) Stir(Number(argv[5]));
  }

  const std::string& way() const { return way_; }
  u64 key() const { return key_; }
  void Stir(u64 word) { link_ = Mix(link_ + word); }

  void Run(auto block) {
    std::FILE* const log = std::fopen("sim.log", "a");
    for (u64 index = 0; index < blocks_; ++index) {
      Stir(block(link_));
      std::printf("block %llu %llu\n", index, link_);
      std::fprintf(log, "%llu\n", link_);
      std::fflush(nullptr);
    }
    std::fclose(log);
  }

  // Returns the exit code.
  int End(bool has_flaw) const {
    if (ending_ == "known" || ending_ == "worse") std::puts("%Error: tb.sv:9: parity differs");
    if (ending_ == "worse") std::puts("%Error: tb.sv:11: lost beat");
    if (ending_ == "frail" && has_flaw) std::puts("%Error: tb.sv:7: wrong sum");
    std::fflush(nullptr);
    if (ending_ == "abort") std::abort();
    return ending_ == "exit" ? 3 : 0;
  }

 private:
  static u64 Number(const char* text) { return std::strtoull(text, nullptr, 10); }

  const std::string way_, ending_;
  const u64 key_, blocks_;
  u64 link_;
};
