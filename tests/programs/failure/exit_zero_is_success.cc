// exit(0) ends a child well: its writes are merged.
//
// stdout: child 1

#include <tine/tine.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>

int written;

int main() {
  tine::fork([] {
    written = 1;
    printf("child ");
    exit(0);
  }).join();
  printf("%d\n", written);
}
