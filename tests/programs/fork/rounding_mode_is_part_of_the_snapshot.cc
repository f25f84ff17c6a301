// A child inherits the floating-point state, and its own changes reach neither its parent nor its siblings.
//
// flags: -frounding-math

#include <tine/tine.h>

#include <cassert>
#include <cfenv>

volatile double one = 1, three = 3;

int main() {
  const volatile double nearest = one / three;
  fesetround(FE_UPWARD);
  tine::parallel_for(8, [&](size_t) {
    assert(fegetround() == FE_UPWARD && one / three > nearest);
    fesetround(FE_DOWNWARD);
  });
  assert(fegetround() == FE_UPWARD && one / three > nearest);
}
