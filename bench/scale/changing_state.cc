// changing_state ALL_MIB CHANGING_MIB STRIDE LOG_MIB: writes every STRIDEth word of its memory, and a log of that size.
// Then, in each round, it changes the first part of that memory and adds a MiB to any log. It reads the clock after
// each.
#include <cstdint>
#include <cstdio>
#include <ctime>
#include <string>

namespace {

constexpr std::size_t kWordsPerMib = (1 << 20) / 8;
volatile std::uint64_t memory[1024 * kWordsPerMib];
std::uint64_t state = 1;

std::uint64_t Next() { return state = state * 6364136223846793005 + 1442695040888963407; }

void Change(std::size_t mib, std::size_t stride) {
  for (std::size_t at = 0; at < mib * kWordsPerMib; at += stride) memory[at] = Next();
}

void Log(std::FILE* log, std::size_t mib) {
  static std::uint64_t words[kWordsPerMib];
  for (std::size_t i = 0; i < mib; ++i) {
    for (std::uint64_t& word : words) word = Next();
    std::fwrite(words, sizeof words, 1, log);
  }
}

}  // namespace

int main(int /*count*/, char** arguments) {
  const auto number = [&](int place) { return std::stoul(arguments[place]); };
  std::FILE* log = std::fopen("/out/log", "w");
  for (int pass = 0; pass < 8; ++pass) Change(number(1), number(3));  // The first few only pass through the window.
  Log(log, number(4));
  for (int round = 0; round < 4; ++round) {
    Change(number(2), number(3));
    Log(log, number(4) > 0 ? 1 : 0);
    std::time(nullptr);
    std::remove("/out/none");  // A stop.
  }
  std::fclose(log);
}
