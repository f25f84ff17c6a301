// The parent patches a log's header and goes back to the end. It writes on after its children's lines. But the C library
// read the file for that seek, so until the parent has written it is a reader, and has no one position to tell.
//
// failure: a child moved on in /out/log, so since its join there is no position there: seek
// stdout: 9
// file: log=N=2 0 1 . 0 1

#include <tine/tine.h>

#include <cstdio>

int main() {
  FILE* log = fopen("log", "w+");
  const auto run_tests = [=] {
    fseek(log, 0, SEEK_END);
    tine::parallel_for(2, [=](size_t i) { fprintf(log, " %zu", i); });
  };
  fputs("N=?", log);
  fseek(log, 2, SEEK_SET);
  fputs("2", log);
  run_tests();
  fputs(" .", log);
  fflush(log);
  printf("%ld\n", ftell(log));
  fseek(log, 0, SEEK_SET);
  run_tests();
  printf("%ld\n", ftell(log));
}
