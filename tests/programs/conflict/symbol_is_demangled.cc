// The report names a variable as its author would.
//
// conflict: task=0.1 other=0.0 symbol=soc::Bus::counters+16

#include <tine/tine.h>

namespace soc {
struct Bus {
  static inline long counters[4];
};
}  // namespace soc

int main() {
  tine::parallel_for(2, [](size_t) { ++soc::Bus::counters[2]; });
}
