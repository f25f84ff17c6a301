// Jumps into the monitor, or scribbles on it, at a place that the seed picks.

#include <tine/tine.h>

#include <cstdint>

#include "abi/calls.h"

int main() {
  tine::fork([] {
    const std::uint64_t choice = tine::io::random();
    if (choice % 2) reinterpret_cast<void (*)(std::uint64_t)>(tine::abi::kGate + choice / 2 % 4096)(choice);
    auto* words = reinterpret_cast<volatile std::uint64_t*>(tine::abi::kGate + 4096 * (2 + choice / 2 % 10));
    for (std::uint64_t at = 0;; ++at) {
      std::uint64_t garbage = choice * (at + 1) >> choice % 61;
      asm volatile("xchg %0, %1" : "+r"(garbage), "+m"(words[at]));  // Assembly, since a store's mark would fault.
    }
  }).join();
}
