// Forks a child that uses up whatever its argument names, and never joins it. The rest of the job takes a while, and
// needs a little of each thing too.

#include <tine/tine.h>
#include <unistd.h>

#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <string>

#include "toolchain/guest/gate.h"

namespace {

constexpr std::size_t kTerabyte = std::size_t{1} << 40;

void Wide(std::size_t) { tine::parallel_for(16, Wide); }

void Hog(std::string_view what) {
  char* const huge = static_cast<char*>(malloc(kTerabyte));
  const std::uint64_t first = tine::io::random();  // No two blocks are alike, so none is stored for free.
  for (std::uint64_t i = 0; i < kTerabyte >> 16; ++i) {
    if (what == "log") tine::guest::CallNode(tine::abi::Call::kNow);  // Most readings by the API log nothing.
    if (what == "memory") *reinterpret_cast<volatile std::uint64_t*>(huge + (i << 16)) = first + i;
    if (what == "disk") *static_cast<volatile std::uint64_t*>(memset(huge + (i << 16), 1, 1 << 16)) = first + i;
    if (what == "text") printf("%1000lx\n", first + i);
    if (what == "files") tine::output(std::to_string(i) + std::string(200, 'x'), {});
    if (what == "forks") new tine::Task<void>(tine::fork([] {}));
    if (what == "joins") tine::fork([] {}).join();
    if (what == "tree") Wide(0);
    if (what == "loggers") tine::parallel_for(1 << 20, [](std::size_t) { Hog("log"); });
  }
}

void WorkFor(std::chrono::milliseconds time) {
  for (const auto end = tine::io::now() + time; tine::io::now() < end;) {
    for (volatile int i = 0; i < 10'000'000; i = i + 1) {
    }
  }
}

}  // namespace

int main(int, char** argv) {
  const std::chrono::milliseconds time(atoi(argv[2]));
  const auto never_joined = tine::fork_each(2, [&](std::size_t) { Hog(argv[1]); });
  tine::fork([&] { WorkFor(time); }).join();
  std::vector<std::uint64_t> numbers(1 << 20);
  tine::parallel_for(8, [&](std::size_t part) {
    WorkFor(time / 50);
    tine::parallel_for(2, [&](std::size_t half) { std::fill_n(&numbers[(2 * part + half) << 16], 1 << 16, part); });
  });
  printf("%lu", numbers.back());
}
