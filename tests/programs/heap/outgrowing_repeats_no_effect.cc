// A child that asks for more heap several times keeps its clock readings, random numbers, files and joined children.
//
// logged: yes
// stdout_like: (\d+ \d+\n){3}
// file: marks=xxx
// steps: 0.0.0 0.0.1 0.0.2 0.0

#include <tine/tine.h>
#include <unistd.h>

#include <cstdio>

int main() {
  auto group = tine::fork_each(5000, [](size_t i) {
    FILE* file = fopen("/out/marks", "a");
    for (int round = 0; round < 3 && i == 0; ++round) {
      tine::fork([] { printf("%ld ", tine::io::now().time_since_epoch().count()); }).join();
      printf("%lu\n", tine::io::random());
      fputs("x", file);
      char* volatile block = new char[size_t{1} << (36 + 3 * round)];
      *block = 1;
    }
  });
  group.join_next();
}
