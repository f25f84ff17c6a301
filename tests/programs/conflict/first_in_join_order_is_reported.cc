// The report is the first conflict in program order, although a later one is at a lower address and ready sooner.
//
// conflict: task=0.17 other=0.3 symbol=table+24

#include <tine/tine.h>

int table[10];

int main() {
  tine::parallel_for(40, [](size_t i) {
    if (i == 17)
      for (volatile int turn = 0; turn < 10000000;) turn = turn + 1;
    if (i == 3 || i == 17) table[6] = 1;
    if (i >= 18) table[0] = 1;
  });
}
