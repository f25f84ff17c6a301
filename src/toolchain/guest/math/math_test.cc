#include <gtest/gtest.h>

#include <cerrno>
#include <cmath>
#include <complex>
#include <numbers>

namespace {

using namespace std::numbers;

TEST(Math, RoundsKnownValuesCorrectly) {
  EXPECT_EQ(expl(1), e_v<long double>);
  EXPECT_EQ(acosl(-1), pi_v<long double>);
  EXPECT_EQ(powl(2, 0.5), sqrt2_v<long double>);
  EXPECT_EQ(4 * atanl(1), pi_v<long double>);
  EXPECT_EQ(std::log(std::complex<long double>(-2, 0)), std::complex(ln2_v<long double>, pi_v<long double>));
}

TEST(Math, ReportsErrorsAsUsual) {
  errno = 0;
  EXPECT_TRUE(std::isinf(expl(20000)));
  EXPECT_EQ(errno, ERANGE);
  EXPECT_TRUE(std::isnan(acosl(2)));
  EXPECT_EQ(errno, EDOM);
}

TEST(Math, RememberedLogarithmsAreTheRightOnes) {
  for (int exponent : {1, 32, 1, 32, 64, 0, 1, 64, 32}) {
    EXPECT_EQ(logl(std::ldexp(1.0L, exponent)), exponent * ln2_v<long double>);
    EXPECT_TRUE(std::isnan(logl(-1)));
  }
}

}  // namespace
