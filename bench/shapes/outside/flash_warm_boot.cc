// A flash translation layer is filled and aged once, until it must collect garbage. Thousands of short tests are forked
// from that state. Each writes, trims and reads at random against a scoreboard, and their coverage is summed.
// Usage: flash_warm_boot [tests]
#include <tine/tine.h>

#include <array>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <deque>
#include <map>
#include <random>
#include <vector>

constexpr uint32_t kBlocks = 16384, kBlockPages = 128, kPages = kBlocks * kBlockPages, kSectors = kPages / 4 * 3;
constexpr uint32_t kNone = UINT32_MAX;
constexpr int kCommandsPerTest = 300;

std::array<uint64_t, kBlockPages + 1> victims_by_live_pages;  // The coverage.

// The check word of a sector, whose 4 KiB are made from its tag.
uint64_t CheckWord(uint64_t tag) {
  uint64_t check = 0;
  for (int word = 0; word < 512; ++word) {
    tag ^= tag << 13, tag ^= tag >> 7, tag ^= tag << 17;
    check = (check ^ tag) * 0x100000001b3;
  }
  return check;
}

class Flash {
 public:
  Flash() {
    for (uint32_t block = 1; block < kBlocks; ++block) erased_.push_back(block);
  }
  uint64_t Read(uint32_t sector) const { return page_of_[sector] == kNone ? 0 : pages_[page_of_[sector]].tag; }
  void Write(uint32_t sector, uint64_t tag) {
    while (erased_.size() < 8) Collect();
    Program(sector, tag);
  }
  void Trim(uint32_t sector) {
    if (page_of_[sector] != kNone) --blocks_[page_of_[sector] / kBlockPages].live;
    page_of_[sector] = kNone;
  }

 private:
  struct Page {
    uint32_t sector = kNone;
    uint64_t tag = 0;
  };
  struct Block {
    uint32_t used = 0, live = 0;
  };

  void Program(uint32_t sector, uint64_t tag) {
    Trim(sector);
    const uint32_t page = open_ * kBlockPages + blocks_[open_].used++;
    ++blocks_[open_].live;
    pages_[page] = {sector, tag};
    page_of_[sector] = page;
    if (blocks_[open_].used < kBlockPages) return;
    open_ = erased_.front();
    erased_.pop_front();
  }

  void Collect() {
    uint32_t victim = 0, least = kNone;
    for (uint32_t block = 0; block < kBlocks; ++block)
      if (blocks_[block].used == kBlockPages && blocks_[block].live < least)
        victim = block, least = blocks_[block].live;
    ++victims_by_live_pages[least];
    for (uint32_t page = victim * kBlockPages; page < (victim + 1) * kBlockPages; ++page)
      if (page_of_[pages_[page].sector] == page) Program(pages_[page].sector, pages_[page].tag);
    blocks_[victim] = {};
    erased_.push_back(victim);
  }

  std::vector<uint32_t> page_of_ = std::vector<uint32_t>(kSectors, kNone);
  std::vector<Page> pages_{kPages};
  std::vector<Block> blocks_{kBlocks};
  std::deque<uint32_t> erased_;
  uint32_t open_ = 0;
};

struct Verdict {
  uint64_t signature = 0, errors = 0;
};

Verdict RunTest(Flash& flash, uint64_t seed) {
  std::mt19937_64 random(seed);
  std::map<uint32_t, uint64_t> expected;
  uint32_t sector = 0;
  for (int command = 0; command < kCommandsPerTest; ++command) {
    sector = (random() % 4 == 0 ? random() : sector + 1) % kSectors;
    const uint64_t tag = random() % 10 == 0 ? 0 : random();
    tag == 0 ? flash.Trim(sector) : flash.Write(sector, tag);
    expected[sector] = CheckWord(tag);
  }
  Verdict verdict;
  for (const auto& [written, check] : expected) {
    const uint64_t found = CheckWord(flash.Read(written));
    verdict.errors += found != check;
    verdict.signature = verdict.signature * 31 + found;
  }
  return verdict;
}

int main(int argc, char** argv) {
  Flash flash;
  std::mt19937_64 random(0);
  for (uint32_t sector = 0; sector < kSectors; ++sector) flash.Write(sector, random());
  for (uint32_t i = 0; i < kSectors; ++i) flash.Write(random() % kSectors, 1 + i);
  victims_by_live_pages = {};

  std::vector<Verdict> verdicts(argc > 1 ? std::atoi(argv[1]) : 3000);
  tine::parallel_for(verdicts.size(), [&](size_t i) { verdicts[i] = RunTest(flash, 1 + i); },
                     {.keep = tine::only(verdicts), .reduce = {tine::sum(victims_by_live_pages)}});

  Verdict all;
  for (const Verdict& verdict : verdicts) all = {all.signature * 31 + verdict.signature, all.errors + verdict.errors};
  for (uint32_t live = 0; live <= kBlockPages; ++live)
    if (victims_by_live_pages[live]) std::printf("%u live pages: %lu blocks\n", live, victims_by_live_pages[live]);
  std::printf("%zu tests, %lu errors, signature %016lx\n", verdicts.size(), all.errors, all.signature);
  return all.errors != 0;
}
