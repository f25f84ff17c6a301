// Children of a closure that cannot be copied may each take another capture.

#include <tine/tine.h>

#include <array>
#include <cassert>
#include <memory>
#include <utility>

std::unique_ptr<int> One() { return std::make_unique<int>(1); }

int main() {
  std::unique_ptr<int> out[3];
  tine::parallel_for(3,
                     [&, owned = std::array{One(), One(), One()}](size_t i) mutable { out[i] = std::move(owned[i]); });
  for (const auto& taken : out) assert(*taken == 1);
}
