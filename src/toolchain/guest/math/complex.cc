// As real.cc, for the complex functions into which glibc has inlined fpatan.

using Complex = _Complex long double;
using ComplexQuad = _Complex __float128;

extern "C" {

ComplexQuad catanf128(ComplexQuad z);
ComplexQuad catanhf128(ComplexQuad z);
ComplexQuad clogf128(ComplexQuad z);
ComplexQuad clog10f128(ComplexQuad z);
ComplexQuad __kernel_casinhf128(ComplexQuad z, int for_cosine);

Complex __catanl(Complex z) { return catanf128(z); }
Complex __catanhl(Complex z) { return catanhf128(z); }
Complex __clogl(Complex z) { return clogf128(z); }
Complex __clog10l(Complex z) { return clog10f128(z); }
Complex __kernel_casinhl(Complex z, int for_cosine) { return __kernel_casinhf128(z, for_cosine); }

[[gnu::alias("__catanl")]] Complex catanl(Complex z);
[[gnu::alias("__catanl")]] Complex catanf64x(Complex z);
[[gnu::alias("__catanhl")]] Complex catanhl(Complex z);
[[gnu::alias("__catanhl")]] Complex catanhf64x(Complex z);
[[gnu::alias("__clogl")]] Complex clogl(Complex z);
[[gnu::alias("__clogl")]] Complex clogf64x(Complex z);
[[gnu::alias("__clog10l")]] Complex clog10l(Complex z);
[[gnu::alias("__clog10l")]] Complex clog10f64x(Complex z);

}  // extern "C"
