// The sums have the bits of a serial loop in join order, and the parent sees each partial sum.

#include <tine/tine.h>

#include <cassert>

double Term(size_t i) { return (i % 3 == 0 ? 1e16 : 1.0) * (i % 2 ? -1.1 : 1.3) / (i + 1); }

int main() {
  double wide = 0.1, serial_wide = 0.1;
  float narrow = 0.1f, serial_narrow = 0.1f;
  auto group = tine::fork_each(200,
                               [&](size_t i) {
                                 wide += Term(i);
                                 narrow += float(Term(i));
                               },
                               {.reduce = {tine::sum(wide), tine::sum(narrow)}});
  for (size_t i = 0; i < 200; ++i) {
    serial_wide += Term(i), serial_narrow += float(Term(i));
    if (i >= 20) continue;
    group.join_next();
    assert(wide == serial_wide && narrow == serial_narrow);
  }
  assert(group.join_all().empty() && wide == serial_wide && narrow == serial_narrow);
}
