// The report has the lowest conflicting byte among those that are kept.
//
// conflict: task=0.1 other=0.0 symbol=table+8

#include <tine/tine.h>

#include <cstring>

int table[4];

int main() {
  tine::parallel_for(2, [](size_t) { memset(table, 0, sizeof table); }, {.keep = tine::only(table[2])});
}
