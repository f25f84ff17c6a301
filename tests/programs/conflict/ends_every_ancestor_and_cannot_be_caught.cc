// Each ancestor ends as it joins, with no handler or destructor run. Text and files from before, flushed or not, stay.
//
// conflict: task=0.1.0.1 other=0.1.0.0 symbol=shared
// stdout: root sibling root child grandchild first
// file: before=kept
// file: inner=kept

#include <tine/tine.h>
#include <unistd.h>

#include <cstdio>

int shared;

struct Loud {
  ~Loud() { puts("destructor"); }
} global;

void Race() {
  printf("grandchild ");
  fputs("kept", fopen("/out/inner", "w"));
  tine::parallel_for(2, [](size_t i) {
    shared = 1;
    if (i == 0) puts("first");
  });
}

int main() {
  Loud local;
  printf("root ");
  fputs("kept", fopen("/out/before", "w"));
  auto group = tine::fork_each(3, [](size_t i) {
    printf(i == 1 ? "child " : "sibling ");
    if (i == 2) fclose(fopen("/out/after", "w"));
    try {
      if (i == 1) tine::fork(Race, {.keep = tine::only()}).join();
    } catch (...) {
      puts("caught");
    }
  });
  group.join_next();
  printf("root ");
  try {
    (void)group.join_all();
  } catch (...) {
    puts("caught");
  }
}
