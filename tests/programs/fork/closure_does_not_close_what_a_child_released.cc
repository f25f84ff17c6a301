// Children may each release another capture, and all may use one. The closure then closes only what is left.

#include <tine/tine.h>

#include <array>
#include <cassert>

#include "handle.h"

struct Counter {
  int Take() { return std::exchange(count, 0); }
  int count = 5;
};

int main() {
  int taken[3];
  tine::parallel_for(
      3, [&, handles = std::array{Handle(0), Handle(1), Handle(2), Handle(3)}, counter = Counter()](size_t i) mutable {
        assert(handles[3].TakeEvents() == 5 && counter.Take() == 5);
        taken[i] = i == 0 ? handles[i].Release() : i == 1 ? handles[i].Exchange() : handles[i].Disown();
      });
  for (int i = 0; i < 3; ++i) assert(taken[i] == i && closings[i] == 0);
  assert(closings[3] == 1);
}
