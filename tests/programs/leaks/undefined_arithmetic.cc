// What C++ leaves undefined or IEEE 754 leaves open still has one answer, on any processor.
//
// flags: -march=x86-64
// stdout_like: ([0-9a-f]+ )+

#include <cfenv>
#include <cmath>
#include <cstdint>
#include <limits>

#include "probe.h"

template <class T>
T Opaque(T value) {
  volatile T unknown = value;
  return unknown;
}

template <class T>
void ShowReal(T value) {
  Show(&value, sizeof(T) == 16 ? 10 : sizeof(T));
}

template <class T>
void ShowCorners() {
  using Limits = std::numeric_limits<T>;
  const T corners[] = {0,
                       -1,
                       3,
                       Limits::denorm_min(),
                       Limits::max(),
                       Limits::infinity(),
                       T(std::nan("1")),
                       -T(std::nan("2")),
                       Limits::signaling_NaN()};
  for (T x : corners) {
    for (T y : corners) {
      const T a = Opaque(x), b = Opaque(y);
      for (T result : {a + b, a * b, a / b, std::fma(a, b, a), std::fmod(a, b), std::remainder(a, b), std::fmin(a, b),
                       std::sqrt(a)})
        ShowReal(result);
      Show(int(a)), Show(uint64_t(b)), Show(fetestexcept(FE_ALL_EXCEPT)), feclearexcept(FE_ALL_EXCEPT);
    }
  }
}

int main() {
  Show(__builtin_clz(Opaque(0))), Show(__builtin_ctzll(Opaque(0))), Show(1 << Opaque(40)),
      Show(Opaque(__int128{1}) << Opaque(200));
  ShowCorners<float>();
  ShowCorners<double>();
  ShowCorners<long double>();
}
