// only() keeps no memory, but text, files, reductions and the return value arrive.
//
// stdout: text
// file: made=contents

#include <tine/tine.h>
#include <unistd.h>

#include <cassert>
#include <cstdio>

struct Verdict {
  int errors;
  double seconds;
};
int dropped, total = 1;

int main() {
  const Verdict verdict = tine::fork(
                              [] {
                                puts("text");
                                fputs("contents", fopen("/out/made", "w"));
                                dropped = total = 2;
                                return Verdict{3, 0.5};
                              },
                              {.keep = tine::only(), .reduce = {tine::sum(total)}})
                              .join();
  assert(dropped == 0 && total == 3 && verdict.errors == 3 && verdict.seconds == 0.5);
}
