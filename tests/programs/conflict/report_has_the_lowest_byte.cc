// Of many conflicting bytes in several blocks, the report has the lowest, and the task that wrote that one.
//
// conflict: task=0.3 other=0.1 symbol=table+70003

#include <tine/tine.h>

#include <cstring>

char table[400000];

int main() {
  tine::parallel_for(5, [](size_t i) {
    if (i == 0) memset(table + 300000, 1, 100);
    if (i == 1) memset(table + 70003, 1, 4);
    if (i == 2) memset(table + 70007, 1, 100000);
    if (i == 3) memset(table + 1000, 1, 399000);
    if (i == 4) table[300000] = 1;
  });
}
