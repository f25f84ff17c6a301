// A static that a child initialised is destroyed when the root exits, as if there had been no fork. Handlers are dropped
// whenever the child's writes are.
//
// stdout: main ends
// stdout: last handler
// stdout: 2 errors
// stdout: 100 handlers

#include <tine/tine.h>

#include <cassert>
#include <cstdio>
#include <cstdlib>

struct Report {
  ~Report() { printf("%d errors\n", errors); }
  int errors = 0;
};

Report& TheReport() {
  static Report report;
  return report;
}

int handlers;

int main() {
  atexit([] { printf("%d handlers\n", handlers); });
  tine::parallel_for(100, [](size_t) { atexit([] { ++handlers; }); });
  tine::fork([] { ++TheReport().errors; }, {.keep = tine::only()}).join();
  assert(tine::fork_each(1, [](size_t) { ++TheReport().errors, abort(); }).join_all().size() == 1);
  tine::fork([] { tine::fork([] { ++TheReport().errors; }).join(); }).join();
  ++TheReport().errors;
  atexit([] { puts("last handler"); });
  puts("main ends");
}
