// A child that is never joined brings no writes, text, files, steps, failure or conflict.
//
// steps: 0.4.1 0.4 0.5

#include <tine/tine.h>
#include <unistd.h>

#include <cassert>
#include <cstdio>
#include <cstdlib>

int shared;

void MakeTrouble(size_t i) {
  puts("lost");
  fclose(fopen("/out/lost", "w"));
  shared = 1;
  if (i == 1) abort();
  if (i == 2) tine::parallel_for(2, [](size_t) { shared = 2; });
}

int main() {
  auto kept = tine::fork_each(3, MakeTrouble);
  (void)tine::fork([] { MakeTrouble(0); });
  tine::fork([] {
    (void)tine::fork_each(1, MakeTrouble);
    tine::fork([] {}).join();
  }).join();
  auto half_joined = tine::fork_each(3, [](size_t i) {
    if (i > 0) MakeTrouble(i);
  });
  half_joined.join_next();
  assert(shared == 0);
}
