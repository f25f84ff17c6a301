// A stray pointer into the marks, about 64 TiB above the data, cannot tell which blocks are mapped or were spilled.
//
// stdout_like: (?s).+

#include <tine/tine.h>

#include <cstdio>
#include <vector>

#include "probe.h"

volatile char written[1 << 20], read_only[1 << 20], untouched[1 << 20];

void ShowMark(volatile char& byte) { printf("%d ", (&byte)[(size_t{64} << 40) - 65536]); }

int main() {
  auto group =
      tine::fork_each(24,
                      [](size_t i) {
                        written[500000] = read_only[500000];
                        if (i % 6 >= 3) {
                          std::vector<char> spills(48 << 20, 1);
                          Show(spills.data(), 1);
                        }
                        ShowMark(i % 3 == 0 ? written[500000] : i % 3 == 1 ? read_only[500000] : untouched[500000]);
                      },
                      {.keep = tine::only()});
  for (const auto& failed : group.join_all()) puts(failed.what());
}
