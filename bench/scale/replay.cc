// Three rounds over one large state. Each task computes for a while, reads the rows of several tasks of the round
// before, and rewrites its own, unaligned. So a task of the last round rests on many of the first.
#include "../../examples/flags.h"
#include "workload.h"

constexpr std::size_t kMostRows = 20000;
constexpr std::size_t kRowWords = 6750;
constexpr int kRounds = 3;

std::uint64_t state[kMostRows][kRowWords];
std::uint64_t checksum;

[[gnu::noinline]] void Advance(std::size_t row, std::size_t rows, std::uint64_t reads, std::uint64_t turns) {
  std::uint64_t seed = Spin(turns, tine::io::random());
  for (std::uint64_t read = 0; read < reads; ++read) {
    for (const std::uint64_t word : state[Mix(seed) % rows]) seed += word;
    seed = Mix(seed + 1);
  }
  const Noise noise(seed);
  for (std::size_t at = 0; at < kRowWords; ++at) state[row][at] = noise.Word(at);
  checksum ^= state[row][0];
}

int main(int argc, char** argv) {
  Flags flags(argc, argv);
  const std::uint64_t rows = std::min(kMostRows, flags.Number("--rows", kMostRows));
  const std::uint64_t reads = flags.Number("--reads", 16);
  const std::uint64_t turns = flags.Number("--turns", 5'000'000);
  flags.RejectTheRest();

  for (int round = 0; round < kRounds; ++round) {
    checksum = 0;
    tine::parallel_for(rows, [&](std::size_t row) { Advance(row, rows, reads, turns); },
                       {.reduce = {tine::bit_xor(checksum)}});
  }
}
