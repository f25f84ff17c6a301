// Children of a closure that cannot be copied may each take another capture, and may all move a pointer about.

#include <tine/tine.h>

#include <array>
#include <cassert>
#include <memory>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

std::unique_ptr<int> One() { return std::make_unique<int>(1); }

int main() {
  std::unique_ptr<int> out[3];
  tine::parallel_for(3,
                     [&, owned = std::array{One(), One(), One()}](size_t i) mutable { out[i] = std::move(owned[i]); });
  for (const auto& taken : out) assert(*taken == 1);

  for (const size_t size : {4, 100'000}) {
    std::vector<int> before(size), numbers(size), after(size);
    tine::parallel_for(4, [owned = One(), next = numbers.begin(), last = numbers.end()](size_t i) mutable {
      next += i + 1;
      last -= i + 1;
    });
    tine::parallel_for(4, [owned = One(), stack = std::move(numbers)](size_t i) mutable {
      i < 2 ? stack.clear() : stack.resize(stack.size() - i);
    });
  }

  const std::string text(100, 'x');
  tine::parallel_for(4, [owned = One(), rest = std::string_view(text)](size_t i) mutable { rest.remove_prefix(i); });

  // The unused part of a short string holds nothing of what was on the heap there before.
  std::vector<std::vector<const char*>>(2000, std::vector(6, text.data()));
  tine::parallel_for(
      4, [owned = One(), scratch = std::string(), more = 0L](size_t i) mutable { scratch.assign(12 + 10 * i, 'y'); });
}
