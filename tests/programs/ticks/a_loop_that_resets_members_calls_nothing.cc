// A member function that may be a release tells the runtime so. That is no call of the program's: 64 turns are a tick.

#include <tine/tine.h>

#include <cassert>
#include <utility>
#include <vector>

struct Cell {
  int Take() { return std::exchange(value, 0); }
  int value = 1;
};

volatile size_t count = 640'000;

int main() {
  std::vector<Cell> cells(count);
  const auto total = [&] {
    size_t sum = 0;
    for (Cell& cell : cells) sum += cell.Take();
    return sum;
  };
  assert(tine::fork(total, {.max_ticks = 11'000}).join() == count);
}
