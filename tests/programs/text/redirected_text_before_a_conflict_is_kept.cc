// Text from before the join that conflicts is kept, also where it was sent to a file.
//
// conflict: task=0.2 other=0.1
// file: log=0\n1\n

#include <tine/tine.h>

#include <cstdio>

int shared;

int main() {
  std::freopen("/out/log", "w", stdout);
  tine::parallel_for(3, [](size_t i) {
    std::printf("%zu\n", i);
    if (i > 0) shared = 1;
  });
}
