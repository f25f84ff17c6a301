#include <gtest/gtest.h>

#include <cmath>
#include <complex>
#include <numbers>

extern "C" {
long double __ieee754_acosl(long double x);
long double __ieee754_expl(long double x);
long double __ieee754_logl(long double x);
long double __powl_helper(long double x, long double y);
}

namespace {

using namespace std::numbers;

TEST(Math, RoundsKnownValuesCorrectly) {
  EXPECT_EQ(__ieee754_expl(1), e_v<long double>);
  EXPECT_EQ(__ieee754_acosl(-1), pi_v<long double>);
  EXPECT_EQ(__powl_helper(2, 0.5), sqrt2_v<long double>);
  EXPECT_EQ(4 * atanl(1), pi_v<long double>);
  EXPECT_EQ(std::log(std::complex<long double>(-2, 0)), std::complex(ln2_v<long double>, pi_v<long double>));
}

TEST(Math, RememberedLogarithmsAreTheRightOnes) {
  for (int exponent : {1, 32, 1, 32, 64, 0, 1, 64, 32}) {
    EXPECT_EQ(__ieee754_logl(std::ldexp(1.0L, exponent)), exponent * ln2_v<long double>);
    EXPECT_TRUE(std::isnan(__ieee754_logl(-1)));
  }
}

}  // namespace
