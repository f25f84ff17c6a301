// Reads where only a rare wild pointer would: in the marks of blocks that only a large node still has mapped.

#include <tine/tine.h>

#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <string_view>

#include "abi/layout.h"

namespace {

constexpr std::size_t kBytes = 96 << 20;

volatile unsigned char* MarksOf(unsigned char* table) { return table + tine::abi::kMarksOffset; }

// As a library would, which has no marks.
void StoreUnmarked(const volatile unsigned char* place, unsigned char value) {
  asm volatile("movb %1, (%0)" : : "r"(place), "r"(value) : "memory");
}

// Whether the pattern stores to this byte.
bool IsStored(std::string_view pattern, std::size_t at) {
  if (pattern == "sparse") return at % 65'536 == 1'024;
  if (pattern == "uneven") return (at * at * 0x9e37'79b9'7f4a'7c15) >> 62 == 0;
  return pattern == "zeros" || (pattern == "strided" && at % 64 == 0);
}

// Prints how many marks are not as the stores have left them.
void StoreAndRead(std::string_view pattern, unsigned char* table) {
  constexpr std::size_t kWildSpacing = (1 << 20) + 1;
  if (pattern == "zeros") {
    std::memset(table, 0, kBytes);
    // The node has marked its whole blocks. This function has assembly, and so always marks.
    volatile unsigned char* ends = table;
    for (std::size_t at = 0; at < tine::abi::kBlockBytes; ++at) {
      ends[at] = 0;
      ends[kBytes - 1 - at] = 0;
    }
  }
  for (std::size_t at = 0; at < kBytes; at += pattern == "uneven" ? 1 : 64) {
    if (pattern != "zeros" && IsStored(pattern, at)) static_cast<volatile unsigned char*>(table)[at] = at >> 24 & 1;
  }
  for (std::size_t at = 0; at < kBytes; at += kWildSpacing) StoreUnmarked(&MarksOf(table)[at], 7);
  std::size_t wrong = 0;
  for (std::size_t at = 0; at < kBytes; ++at) {
    wrong += MarksOf(table)[at] != (at % kWildSpacing == 0 ? 7 : IsStored(pattern, at) ? 0xff : 0) ? 1 : 0;
  }
  std::printf("%zu\n", wrong);
}

}  // namespace

int main(int /*count*/, char** argv) {
  auto* volatile table = static_cast<unsigned char*>(std::malloc(kBytes));
  tine::parallel_for(2, [&](std::size_t /*i*/) { StoreAndRead(argv[1], table); }, {.keep = tine::only()});
  StoreAndRead(argv[1], table);
}
