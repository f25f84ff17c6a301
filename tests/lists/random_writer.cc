// Makes argv[2] seeded writes of up to argv[3] bytes, to its text and to the ends of its files, and flushes each. After
// argv[4] of them it says so on stderr. With a fifth argument it then ends, and otherwise it hangs after the last.
#include <array>
#include <cstdio>
#include <random>
#include <string>

int main(int argc, char** argv) {
  std::mt19937_64 random(std::stoul(argv[1]));
  const std::array<std::FILE*, 4> files = {stdout, std::fopen("sim.log", "w"), std::fopen("wave.vcd", "w"), stdout};
  const unsigned long count = std::stoul(argv[2]);
  for (unsigned long done = 0; done <= count; ++done) {
    if (done == std::stoul(argv[4])) std::fputs("reached\n", stderr);
    if (done == count || (argc > 5 && done == std::stoul(argv[4]))) break;
    const std::size_t most = random() % 4 == 0 ? std::stoul(argv[3]) : 100;
    std::string bytes(random() % most, '\n');
    for (std::size_t i = 0; i + 1 < bytes.size(); ++i)
      bytes[i] = i % 64 == 63 ? '\n' : static_cast<char>('0' + random() % 10);
    std::FILE* const own = random() % 8 == 0 ? std::fopen(("part" + std::to_string(done)).c_str(), "w") : nullptr;
    std::FILE* const file = own != nullptr ? own : files[random() % files.size()];
    std::fwrite(bytes.data(), 1, bytes.size(), file);
    own != nullptr ? std::fclose(own) : std::fflush(file);
    for (volatile long turn = 0; turn < 5'000'000;) turn = turn + 1;
  }
  for (volatile bool hangs = argc <= 5; hangs;) continue;
}
