// A bench that flushes random pieces of text to both streams and to sim.log. Its arguments are a seed, how many pieces
// it writes, and "hang" or "end". Some pieces have the time, so two attempts write the same only by the input log.
#include <tine/tine.h>

#include <array>
#include <cstdio>
#include <random>
#include <string>

namespace {

volatile std::uint64_t turns;

void Spin(std::uint64_t count) {
  for (turns = 0; turns < count;) turns = turns + 1;
}

}  // namespace

int main(int /*argc*/, char** argv) {
  std::mt19937_64 random(std::stoull(argv[1]));
  const std::array files = {stdout, stdout, stderr, std::fopen("sim.log", "w")};
  for (std::uint64_t piece = 0, count = std::stoull(argv[2]); piece < count; ++piece) {
    // A burst is gathered in the task's own memory before its node hears of it.
    const std::uint64_t writes = random() % 8 == 0 ? 300 : 1;
    for (std::uint64_t write = 0; write < writes; ++write) {
      std::string text = std::to_string(piece) + " é ";
      if (random() % (4 * writes) == 0) text += std::to_string(tine::io::now().time_since_epoch().count());
      text.append(random() % 40, '.');
      if (random() % 4 != 0) text += '\n';
      std::FILE* file = files[random() % files.size()];
      std::fputs(text.c_str(), file);
      std::fflush(file);
    }
    Spin(random() % 2'000'000);
  }
  for (std::FILE* file : files) {
    std::fputs("done\n", file);
    std::fflush(file);
  }
  while (argv[3] == std::string("hang")) Spin(1'000'000);
}
