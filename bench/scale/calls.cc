// Benches that make a system call in every cycle. calls.py times each against its plain build.
//
//   calls SHAPE COUNT [CHILDREN]
#include <fcntl.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <chrono>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <fstream>
#include <map>
#include <random>
#include <string>

#ifdef __TINE__
#include <tine/tine.h>
#endif

namespace {

using Word = unsigned long;

Word Simulate(Word state, int gates) {
  for (int gate = 0; gate < gates; ++gate) state = state * 6364136223846793005 + (state >> 7);
  return state;
}

void PrintLine(std::FILE* to, long cycle) { std::fprintf(to, "cycle %ld pc %lx\n", cycle, 0x80000000 + 4 * cycle); }

void Flushed(long count, const std::string& name) {
  std::FILE* log = std::fopen(name.c_str(), "w");
  for (long cycle = 0; cycle < count; ++cycle) PrintLine(log, cycle), std::fflush(log);
  std::fclose(log);
}

void Reopened(long count, const std::string& name) {
  for (long cycle = 0; cycle < count; ++cycle) {
    std::FILE* log = std::fopen(name.c_str(), "a");
    PrintLine(log, cycle);
    std::fclose(log);
  }
}

void Printed(long count, const std::string& /*name*/) {
  for (long cycle = 0; cycle < count; ++cycle) PrintLine(stdout, cycle), std::fflush(stdout);
}

void Interleaved(long count, const std::string& name) {
  std::ofstream bus(name + ".bus"), core(name + ".core");
  for (long cycle = 0; cycle < count; ++cycle) {
    bus << "read " << cycle << '\n' << std::flush;
    core << "retire " << cycle << '\n' << std::flush;
    PrintLine(stdout, cycle), std::fflush(stdout);
  }
}

// In the pieces of Verilator's VCD writer, but with next to no work for each.
void Waveform(long count, const std::string& name) {
  static std::array<Word, 6 << 10> piece;
  const int file = open(name.c_str(), O_CREAT | O_WRONLY | O_TRUNC, 0666);
  for (Word state = std::random_device()(); count > 0; --count) {
    for (Word& digits : piece) {
      state = state * 6364136223846793005 + 1;
      digits = (state >> 7 & 0x0101010101010101) | 0x3030303030303030;
    }
    if (write(file, piece.data(), sizeof piece) != sizeof piece) std::abort();
  }
}

template <int kGates>
void Clock(long count, const std::string& /*name*/) {
  const auto start = std::chrono::steady_clock::now();
  Word state = 1;
  while (count-- > 0 && std::chrono::steady_clock::now() - start < std::chrono::hours(1)) {
    state = Simulate(state, kGates);
  }
  std::printf("%lx\n", state);
}

}  // namespace

int main(int argc, char** argv) {
  const std::map<std::string, void (*)(long, const std::string&)> shapes = {
      {"flushed", Flushed},   {"reopened", Reopened}, {"printed", Printed},     {"interleaved", Interleaved},
      {"waveform", Waveform}, {"clock", Clock<1000>}, {"fast_clock", Clock<50>}};
  if (argc < 3 || !shapes.contains(argv[1])) return std::fputs("usage: calls SHAPE COUNT [CHILDREN]\n", stderr), 2;
  const auto run = [&](std::size_t child) { shapes.at(argv[1])(std::stol(argv[2]), "log" + std::to_string(child)); };
  if (argc < 4) return run(0), 0;
#ifdef __TINE__
  tine::parallel_for(std::stoul(argv[3]), run, {.keep = tine::only()});
#else
  for (std::size_t child = 0; child < std::stoul(argv[3]); ++child) {
    if (fork() == 0) return run(child), 0;
    wait(nullptr);
  }
#endif
}
