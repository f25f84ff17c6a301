// A child's text appears in its parent's at the join. Text that was unflushed at the fork appears once.
//
// stdout: before between [a(a0)(a1)] after [b] end
// stderr_like: (?s)E1 E2 E3 E4

#include <tine/tine.h>
#include <unistd.h>

#include <cstdio>

int main() {
  printf("before ");
  fprintf(stderr, "E1 ");
  auto b = tine::fork([] {
    printf("[b] ");
    fprintf(stderr, "E4\n");
  });
  auto a = tine::fork([] {
    printf("[a");
    tine::parallel_for(2, [](size_t i) { printf("(a%zu)", i); });
    printf("] ");
    fprintf(stderr, "E3 ");
  });
  printf("between ");
  fprintf(stderr, "E2 ");
  a.join();
  printf("after ");
  b.join();
  puts("end");
}
