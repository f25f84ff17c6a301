// Endless children that are never joined hold every slot. Those being joined still run, at any depth, and the job ends.
//
// stdout: 6

#include <tine/tine.h>
#include <unistd.h>

#include <cstdio>

volatile bool forever = true;
void Spin(size_t) {
  while (forever) {
  }
}

int main() {
  auto endless = tine::fork_each(12, Spin);
  int total = 0;
  for (int i = 1; i <= 3; ++i) {
    total += tine::fork([=] {
               auto more = tine::fork_each(2, Spin);
               return tine::fork([=] { return i; }).join();
             }).join();
  }
  printf("%d\n", total);
}
