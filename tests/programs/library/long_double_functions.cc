// <cmath> works for long double, to nearly its full precision, without the x87 instructions that differ by vendor.
//
// stdout: 2.71828182845904524 0.69314718055994531 0.78539816339744831 0.84147098480789651 1.41421356237309505
// flags: -fno-builtin

#include <cassert>
#include <cmath>
#include <cstdio>

bool Near(long double value, long double exact) { return std::fabs(value - exact) <= 1e-18L * std::fabs(exact); }

int main() {
  printf("%.17Lf %.17Lf %.17Lf %.17Lf %.17Lf\n", expl(1), logl(2), atanl(1), sinl(1), powl(2, 0.5));
  const long double x = 0.375L;
  assert(Near(log2l(exp2l(x)), x) && Near(log10l(exp10l(x)), x) && Near(log1pl(expm1l(x)), x));
  assert(Near(asinl(sinl(x)), x) && Near(acosl(cosl(1)), 1) && Near(atanl(tanl(x)), x) && Near(atan2l(1, 1), atanl(1)));
  assert(Near(asinhl(sinhl(x)), x) && Near(acoshl(coshl(2)), 2) && Near(atanhl(tanhl(x)), x) && Near(cbrtl(27), 3));
  assert(Near(tgammal(6), 120) && Near(lgammal(6), logl(120)) && Near(erfl(x) + erfcl(x), 1) && Near(hypotl(3, 4), 5));
  assert(fmodl(7.5L, 2) == 1.5L && remainderl(7.5L, 2) == -0.5L && ldexpl(1, 10000) > 1e3000L && floorl(2.5L) == 2);
  assert(std::isnan(logl(-1)) && expl(-20000) == 0 && powl(-2, 3) == -8 && strtold("0.375", nullptr) == x);
}
