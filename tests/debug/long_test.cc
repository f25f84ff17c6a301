// A test that computes and logs for about as many milliseconds as its first argument says, and then ends as the second
// does. With a third, it is a child.
#include <tine/tine.h>

#include <chrono>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <string>

std::uint64_t state = 1;
std::uint64_t rounds = 0;
std::uint64_t first_state = 0;
std::uint64_t read_back = 0;

namespace {

[[gnu::noinline]] void EndRound(std::FILE* log, std::FILE* scratch) {
  if (++rounds == 1) first_state = state;
  for (std::FILE* file : {log, scratch}) std::fprintf(file, "%-4000lu\n", file == log ? state : ~state);
}

// Both lie in chunks that checkpoints leave out, and only one is among the outputs.
void ReadBack(std::FILE* log, std::FILE* scratch) {
  for (std::FILE* file : {log, scratch}) {
    std::uint64_t first = 0;
    std::fseek(file, 0, SEEK_SET);
    if (std::fscanf(file, "%lu", &first) == 1) read_back += first == (file == log ? first_state : ~first_state) ? 1 : 0;
  }
}

int Test(std::chrono::milliseconds time, const std::string& ending) {
  std::FILE* log = std::fopen("sim.log", "w+");
  std::FILE* scratch = std::tmpfile();
  std::puts("it has begun");
  std::fflush(stdout);
  for (; time.count() > 0; --time) {
    state += tine::io::now().time_since_epoch().count();
    for (int i = 0; i < 600'000; ++i) state = (state ^ state >> 29) * 0x9e3779b97f4a7c15;
    EndRound(log, scratch);
  }
  ReadBack(log, scratch);
  std::printf("%lu rounds, from %lu to %lu\n", rounds, first_state, state);
  if (ending == "abort") std::abort();                                // abort
  if (ending == "crash") *reinterpret_cast<volatile int*>(0x10) = 1;  // crash
  return ending == "pass" ? 0 : 1;
}

}  // namespace

int main(int argc, char** argv) {
  const auto test = [=] { return Test(std::chrono::milliseconds(std::atoi(argv[1])), argv[2]); };
  return argc > 3 ? tine::fork(test).join() : test();
}
