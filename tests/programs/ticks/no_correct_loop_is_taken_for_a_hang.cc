// A loop whose length is worked out before it starts turns just as often as it should, whatever its type and shape.

#include <cassert>
#include <cstddef>

volatile int zero = 0, three = 3;

template <class T>
[[gnu::noinline]] void CheckLoops(T n, T step) {
  long turns = 0;
  const auto turn = [&] { turns += 1 + zero; };
  const auto expect = [&](long wanted) {
    assert(turns == wanted);
    turns = 0;
  };
  for (T i = 0; i < n; i += step) turn();
  expect((n + 2) / 3);
  for (T i = 0; i <= n; i += 2) turn();
  expect(n / 2 + 1);
  for (T i = n; i >= 3; i -= 3) turn();
  expect(n / 3);
  for (T i = 0; i != T(n / 3 * 3); i += 3) turn();
  expect(n / 3);
  for (T i = n; i-- != 0;) {
    for (T j = i; j < n; ++j) turn();
  }
  expect(long(n) * (n + 1) / 2);
  T i = 0;
  for (; i < n / 2; ++i) turn();
  for (; i < n; i += 2) turn();
  expect(n / 2 + (n - n / 2 + 1) / 2);
}

template <class... Types>
void CheckEach(int n) {
  (CheckLoops<Types>(n, three), ...);
}

int main() {
  for (int n = zero; n < 120; ++n)
    CheckEach<signed char, unsigned char, short, int, unsigned, long, size_t, __int128>(n);
}
