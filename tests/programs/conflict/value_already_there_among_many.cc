// A store of the value already there is a write even as one of hundreds, far apart, or as part of a long memset.
//
// each: store memset
// stdout_like: 0x[0-9a-f]+\n
// conflict: task=0.5 other=0.2 address=stdout

#include <tine/tine.h>

#include <cstdio>
#include <cstring>
#include <vector>

int main(int, char** argv) {
  constexpr std::size_t kRows = 200, kRowBytes = 70'000, kShared = 150 * kRowBytes + 2;
  const bool fills = strcmp(argv[1], "memset") == 0;
  std::vector<char> table(kRows * kRowBytes + (4 << 20));
  volatile char* const bytes = table.data();
  const std::size_t shared = fills ? table.size() - (1 << 20) : kShared;
  printf("%p\n", &table[shared]);
  tine::parallel_for(8, [&](std::size_t child) {
    for (std::size_t row = 0; row < kRows; ++row) bytes[row * kRowBytes + child] = 0;
    if (child == 5 || child == 2) bytes[child == 2 && fills ? 2 : shared] = 0;
    if (child == 2 && fills) memset(&table[kRows * kRowBytes], 0, 4 << 20);
  });
}
