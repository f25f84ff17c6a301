// A child that empties or refills a captured optional has destroyed its value, so the closure does not.

#include <tine/tine.h>

#include <array>
#include <cassert>
#include <memory>
#include <optional>
#include <string>

#include "handle.h"

int main() {
  std::optional<Handle> three[3] = {Handle(0), Handle(1), Handle(2)};
  tine::parallel_for(2, [handles = std::to_array(std::move(three))](size_t i) mutable {
    i == 0 ? handles[0].reset() : void(handles[1].emplace(3));
  });
  for (const int count : closings) assert(count == 1);

  const auto token = std::make_shared<int>();
  const auto spare = token;
  tine::parallel_for(2, [owned = std::make_unique<int>(), shared = std::optional(token)](size_t i) mutable {
    if (i == 1) shared.reset();
  });
  assert(token.use_count() == 2);

  tine::parallel_for(2, [scratch = std::optional<Handle>(), number = std::optional(1),
                         text = std::optional<std::string>("short")](size_t i) mutable {
    if (i == 0) scratch.emplace(-1), scratch.emplace(-2);
    if (i == 1) number.reset(), text.reset();
  });
}
