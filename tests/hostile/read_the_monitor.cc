// Each child pages, makes calls, and then prints one page of the monitor or of its parked slots, as a wild pointer
// would find it.

#include <tine/tine.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>

#include "execute/sandbox/control.h"

int main() {
  constexpr std::size_t kBytes = 128 << 20, kFilledBytes = 4 << 20, kPageBytes = 4096, kMonitorPages = 100;
  auto* table = static_cast<volatile char*>(std::malloc(kBytes));
  const auto read = [&](std::size_t page) {
    for (std::size_t at = 0; at < kFilledBytes; ++at) table[at] = 1;
    for (std::size_t at = kFilledBytes + page; at < kBytes; at += 1 << 18) table[at] = 1;
    if (page % 2 == 0) tine::io::random();
    if (page % 3 == 0) getppid();
    const tine::abi::Address address = page < kMonitorPages ? tine::abi::kMonitor.begin + page * kPageBytes
                                                            : tine::monitor::kParking + (page - kMonitorPages) * 65'536;
    const auto* words = reinterpret_cast<const volatile std::uint64_t*>(address);
    for (std::size_t i = 0; i < kPageBytes / sizeof *words; ++i) {
      if (const std::uint64_t word = words[i]; word != 0) std::printf("%zx %lx\n", address + sizeof word * i, word);
    }
  };
  for (const tine::TaskFailed& failure : tine::fork_each(kMonitorPages + 40, read, {.keep = tine::only()}).join_all()) {
    std::printf("%zu %s\n", failure.index, failure.what());
  }
}
