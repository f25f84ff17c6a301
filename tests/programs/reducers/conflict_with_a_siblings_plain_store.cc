// Whichever of the two is joined second conflicts.
//
// each: reduction_first store_first
// conflict: task=0.0 other=0.1 symbol=total

#include <tine/tine.h>
#include <unistd.h>

#include <cstring>

int total;

int main(int, char** argv) {
  const tine::ForkOptions reduces = {.reduce = {tine::sum(total)}}, stores;
  const bool reduction_first = !strcmp(argv[1], "reduction_first");
  auto joined_second = tine::fork([] { total += 1; }, reduction_first ? stores : reduces);
  tine::fork([] { total += 1; }, reduction_first ? reduces : stores).join();
  joined_second.join();
}
