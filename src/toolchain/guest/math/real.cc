// The x87's transcendental instructions round differently on different processors, so a task may not run them. These
// functions stand in for each member of libm.a that does, and compute in software, in quadruple precision.
//
// Most have glibc's internal names. Its own wrappers, which set errno, and functions such as sinhl then reach them too.

#include <cfenv>

using Quad = __float128;

extern "C" {

Quad acosf128(Quad x);
Quad atanf128(Quad x);
Quad atan2f128(Quad y, Quad x);
Quad expf128(Quad x);
Quad exp2f128(Quad x);
Quad exp10f128(Quad x);
Quad expm1f128(Quad x);
Quad logf128(Quad x);
Quad log2f128(Quad x);
Quad log10f128(Quad x);
Quad log1pf128(Quad x);
Quad powf128(Quad x, Quad y);

long double __ieee754_acosl(long double x) { return acosf128(x); }
long double __ieee754_atan2l(long double y, long double x) { return atan2f128(y, x); }
long double __ieee754_expl(long double x) { return expf128(x); }
long double __ieee754_exp2l(long double x) { return exp2f128(x); }
long double __ieee754_exp10l(long double x) { return exp10f128(x); }
long double __ieee754_log2l(long double x) { return log2f128(x); }
long double __ieee754_log10l(long double x) { return log10f128(x); }
long double __atanl(long double x) { return atanf128(x); }
long double __expm1l(long double x) { return expm1f128(x); }
long double __log1pl(long double x) { return log1pf128(x); }
long double __powl_helper(long double x, long double y) { return powf128(x, y); }

// Each draw of std::uniform_real_distribution asks for log(the engine's range) / log(2). So remember two answers.
long double __ieee754_logl(long double x) {
  struct Answer {
    long double x, logarithm;
    int rounding;
  };
  static Answer newer = {1, 0, FE_TONEAREST};
  static Answer older = {1, 0, FE_TONEAREST};
  const int rounding = std::fegetround();
  if (x == newer.x && rounding == newer.rounding) return newer.logarithm;
  if (x == older.x && rounding == older.rounding) return older.logarithm;
  const long double logarithm = logf128(x);
  if (x > 0) {  // The rest raise an exception, each time.
    older = newer;
    newer = {x, logarithm, rounding};
  }
  return logarithm;
}

[[gnu::alias("__atanl")]] long double atanl(long double x);
[[gnu::alias("__atanl")]] long double atanf64x(long double x);
[[gnu::alias("__expm1l")]] long double expm1l(long double x);
[[gnu::alias("__expm1l")]] long double expm1f64x(long double x);
[[gnu::alias("__ieee754_atan2l")]] long double __atan2l(long double y, long double x);
[[gnu::alias("__ieee754_atan2l")]] long double atan2l(long double y, long double x);
[[gnu::alias("__ieee754_atan2l")]] long double atan2f64x(long double y, long double x);

}  // extern "C"
