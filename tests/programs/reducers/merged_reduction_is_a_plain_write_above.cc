// Children that were forked without the reducer have each written the place, by merging it from their own children.
//
// conflict: task=0.1 other=0.0 symbol=total

#include <tine/tine.h>

int total;

int main() {
  tine::parallel_for(2, [](size_t) { tine::parallel_for(2, [](size_t) { ++total; }, {.reduce = {tine::sum(total)}}); });
}
