// A silent child leaves a redirected stdout where it was, and ftell counts what another one added.
//
// file: log=count=42 body, child

#include <tine/tine.h>

#include <cassert>
#include <cstdio>

int main() {
  freopen("/out/log", "w", stdout);
  printf("count=?? body");
  fseek(stdout, 6, SEEK_SET);
  tine::fork([] {}).join();
  printf("42");
  fseek(stdout, 0, SEEK_END);
  tine::fork([] { printf(", child"); }).join();
  assert(ftell(stdout) == 20);
}
