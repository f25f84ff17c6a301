// Long jobs that a fault is aimed at: exposed KIND MEBIBYTES. Each says "exposed" when a loss would cost it most, and
// stays so for some seconds. The size is more than a node's memory. See remaking.py.

#include <cstdlib>
#include <map>
#include <string>

#include "counted.h"

const std::uint64_t kSalt = 0x9e3779b97f4a7c15;

std::uint64_t Next(std::uint64_t word, std::size_t at) { return word * 6364136223846793005 + at + kSalt; }

std::uint64_t After(std::size_t turns, std::size_t at) {
  std::uint64_t word = 0;
  for (; turns > 0; --turns) word = Next(word, at);
  return word;
}

void Advance(std::span<std::uint64_t> words, std::size_t part = 0, std::size_t parts = 1) {
  for (std::size_t i = part * words.size() / parts; i < (part + 1) * words.size() / parts; ++i) {
    words[i] = Next(words[i], i);
  }
}

void Check(std::span<const std::uint64_t> words, std::size_t turns, std::size_t part = 0, std::size_t parts = 1) {
  for (std::size_t i = part * words.size() / parts; i < (part + 1) * words.size() / parts; ++i) {
    wrong += words[i] != After(turns, i);
  }
}

// For about that long, on an idle core.
void Compute(double seconds) {
  std::uint64_t x = 1;
  for (auto turns = std::uint64_t(2e9 * seconds); turns > 0; --turns) asm volatile("" : "+r"(x *= 3) : : "memory");
}

void SayExposed() {
  std::puts("exposed");
  std::fflush(stdout);
}

// The root overwrites its table a slice at a time, with a fork after each, so it retires blobs for some seconds. A new
// root lives on those very blobs for a long time.
std::size_t Sweep(std::size_t size_words) {
  constexpr std::size_t kSlices = 16, kChildren = 24;
  Words table(size_words);
  Advance(table);
  tine::parallel_for(kChildren, [](std::size_t i) { Work(i), Compute(0.1); }, Counted());
  Compute(12);
  SayExposed();
  for (std::size_t slice = 0; slice < kSlices; ++slice) {
    Compute(0.35);
    Advance(table, slice, kSlices);
    tine::fork([&] { Work(slice, 1000); }, Counted()).join();
  }
  Check(table, 2);
  return kChildren + kSlices;
}

// Children make a table from the root's data, which many rounds then retire. Others print that table, and wait for
// their joins behind a long sibling.
std::size_t Printers(std::size_t /*size_words*/) {
  constexpr std::size_t kChildren = 24, kRounds = 300, kPartWords = 1 << 16;
  Words data(kChildren * kPartWords), table(data.size());
  Advance(data);
  const auto fill = [&](std::size_t child) {
    Work(child), Compute(0.1);
    for (std::size_t i = child * kPartWords; i < (child + 1) * kPartWords; ++i) table[i] = Next(data[i], i);
  };
  tine::parallel_for(kChildren, fill, Counted());
  for (std::size_t round = 0; round < kRounds; ++round) {
    for (std::size_t i = 0; i < data.size(); i += 512) data[i] = round;
    tine::fork([] {}).join();
  }
  const auto print = [&](std::size_t child) {
    Work(child), Compute(child == 0 ? 10 : 0.05);
    for (std::size_t i = child * kPartWords; i < (child + 1) * kPartWords; i += 256) std::printf("%lx\n", table[i]);
  };
  auto printers = tine::fork_each(kChildren, print, Counted());
  SayExposed();
  wrong += printers.join_all().size();
  Check(table, 2);
  return 2 * kChildren;
}

// Rounds that each read what the last wrote. In the second, some children have a second try. The last few are nested.
std::size_t SecondTries(std::size_t /*size_words*/) {
  constexpr std::size_t kStripes = 64, kStripeWords = 8192, kCrowd = 5000, kPlain = 38, kNested = 4;
  alignas(1 << 16) static std::uint64_t stripes[kStripes * 4 * kStripeWords];  // With gaps: nobody must read ahead.
  static void* volatile kept[kStripes];
  const auto advance_all = [&] {
    Work(0, 1'000'000);
    for (std::size_t i = 0; i < kStripes; ++i) Advance(stripes, 4 * i, 4 * kStripes);
  };
  for (std::size_t i = 0; i < kStripes; ++i) {
    tine::fork([&] { Work(i, 1'000'000), Advance(stripes, 4 * i, 4 * kStripes); }, Counted()).join();
  }
  const auto collide = [&](std::size_t i) {
    if (i >= kStripes) return;
    kept[i] = std::calloc(std::size_t{60} << 30, 1);  // Only addresses, but so many that some children pick the same.
    Work(i, 1'000'000), Advance(stripes, 4 * i, 4 * kStripes);
  };
  tine::parallel_for(kCrowd, collide, Counted());
  for (std::size_t round = 0; round < kPlain; ++round) tine::fork(advance_all, Counted()).join();
  for (std::size_t round = 0; round < kNested; ++round) {
    tine::fork([&] { tine::fork(advance_all, Counted()).join(); }, Counted()).join();
  }
  SayExposed();
  Compute(8);
  for (std::size_t i = 0; i < kStripes; ++i) Check(stripes, 2 + kPlain + kNested, 4 * i, 4 * kStripes);
  return 2 * kStripes + kPlain + kNested;
}

// A child that never forks fills a table, and reads it back much later.
std::size_t Spiller(std::size_t size_words) {
  const auto child = [&] {
    Words table(size_words);
    Advance(table);
    Work(0), Compute(8);
    Check(table, 1);
  };
  SayExposed();
  tine::fork(child, Counted()).join();
  return 1;
}

// A boot and some tests that are long enough for checkpoints. Their memory, their text and their files keep changing.
std::size_t LongTests(std::size_t /*size_words*/) {
  constexpr std::size_t kTests = 4;
  const auto simulate = [](std::size_t turns, std::size_t number) {
    Words table(1 << 16);
    std::FILE* log = std::fopen(("/out/" + std::to_string(number)).c_str(), "w");
    for (std::size_t turn = 0; turn < turns; ++turn) {
      Compute(0.1), Advance(table);
      for (std::FILE* file : {stdout, log}) std::fprintf(file, "%lx\n", table[number]), std::fflush(file);
    }
    std::fclose(log);
    Check(table, turns);
  };
  simulate(50, kTests);
  SayExposed();
  tine::parallel_for(kTests, [&](std::size_t i) { Work(i), simulate(200, i); }, Counted());
  return kTests;
}

int main(int, char** argv) {
  const std::map<std::string, std::size_t (*)(std::size_t)> kinds = {{"sweep", Sweep},
                                                                     {"printers", Printers},
                                                                     {"second_tries", SecondTries},
                                                                     {"spiller", Spiller},
                                                                     {"long_tests", LongTests}};
  Report(kinds.at(argv[1])(std::stoul(argv[2]) << 17));
}
