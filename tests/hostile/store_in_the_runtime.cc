// Stores where only a one-in-millions wild pointer would: in marks that may or may not be mapped, or in the monitor.

#include <tine/tine.h>

#include <cstdio>
#include <cstring>
#include <string_view>
#include <vector>

#include "abi/layout.h"

int main(int argc, char** argv) {
  using namespace tine::abi;
  const std::string_view target = argv[1], how = argv[2];
  const bool needs_marks = argc == 3;
  const tine::Group outstanding = tine::fork_each(needs_marks ? 1 : 0, [](size_t) {});
  std::vector<char> written(1000, 1);
  asm volatile("" : : "r"(written.data()) : "memory");
  const Address address = target == "monitor"  ? kMonitor.begin + (32 << 10)  // The far end of its stack for signals.
                          : target == "mapped" ? reinterpret_cast<Address>(written.data()) + kMarksOffset
                                               : kHeap.begin + kTiB + kMarksOffset;
  std::printf("%#lx", address);
  const volatile size_t size = 300;
  if (how == "store") *reinterpret_cast<volatile char*>(address) = 7;
  if (how == "memset") std::memset(reinterpret_cast<char*>(address), 7, size);
  const std::vector<char> evicts(96 << 20, 1);
  asm volatile("" : : "r"(evicts.data()) : "memory");
  std::printf(" has %d", *reinterpret_cast<volatile char*>(address));
}
