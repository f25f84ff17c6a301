// A child finds the identity, and its join combines what it left there with the parent's value.

#include <tine/tine.h>

#include <cassert>
#include <cstdint>
#include <limits>

template <class T>
void Check() {
  using Limits = std::numeric_limits<T>;
  T sum = Limits::max(), low = 50, high = 50, any = 64, all = 127, odd = 1;
  tine::parallel_for(
      3,
      [&](size_t i) {
        assert(sum == 0 && low == Limits::max() && high == Limits::min() && any == 0 && all == T(~T{0}) && odd == 0);
        sum = 1;
        low = high = i == 0 ? T(-1) : T(40 + 10 * i);
        any = odd = 1 << i;
        all = ~(1 << i);
      },
      {.reduce = {tine::sum(sum), tine::min(low), tine::max(high), tine::bit_or(any), tine::bit_and(all),
                  tine::bit_xor(odd)}});
  assert(sum == Limits::min() + 2 && any == 71 && all == 120 && odd == 6);
  assert(Limits::is_signed ? low == T(-1) && high == 60 : low == 50 && high == T(-1));
}

int main() {
  [](auto... types) { (Check<decltype(types)>(), ...); }(int8_t{}, uint8_t{}, int16_t{}, uint16_t{}, int32_t{},
                                                         uint32_t{}, int64_t{}, uint64_t{}, char{}, 0LL);
}
