// Children may each release another capture. The closure then closes only what is left.

#include <tine/tine.h>

#include <array>
#include <cassert>

#include "handle.h"

int main() {
  int taken[3];
  tine::parallel_for(3, [&, handles = std::array{Handle(0), Handle(1), Handle(2), Handle(3)}](size_t i) mutable {
    taken[i] = i == 0 ? handles[i].Release() : i == 1 ? handles[i].Exchange() : handles[i].Disown();
  });
  for (int i = 0; i < 3; ++i) assert(taken[i] == i && closings[i] == 0);
  assert(closings[3] == 1);
}
