// Below the stack pointer lies nothing that depends on page faults, signals, or what the sandbox ran before.
//
// stdout_like: (?s).+

#include <cpuid.h>
#include <tine/tine.h>
#include <unistd.h>

#include <vector>

#include "probe.h"

[[gnu::noinline]] void ShowBelow() { Show(static_cast<char*>(__builtin_frame_address(0)) - 200000, 199000); }
[[gnu::noinline]] void ShowUninitialised() {
  char frame[4096];
  asm volatile("" : : "r"(frame) : "memory");
  Show(frame);
}
[[gnu::noinline]] void Litter(size_t value) {
  volatile size_t frame[20000];
  for (auto& word : frame) word = value;
}

int main() {
  ShowBelow();
  std::vector<char> untouched(4 << 20);
  tine::parallel_for(24, [&](size_t i) {
    ShowBelow();
    for (size_t at = i; at < untouched.size(); at += 65536) untouched[at] = 1;
    ShowUninitialised();
    unsigned r[4];
    __cpuid(1, r[0], r[1], r[2], r[3]);
    getpid();
    ShowUninitialised();
    if (i % 3 == 0)
      tine::fork([=] {
        ShowBelow();
        Litter(i);
      }).join();
    ShowBelow();
    Litter(i);
  });
  ShowUninitialised();
  ShowBelow();
}
