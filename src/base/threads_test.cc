#include "base/threads.h"

#include <gtest/gtest.h>

namespace tine {
namespace {

TEST(WhenThreadsAllow, OutlastsAShortage) {
  int tries = 0;
  const auto start = [&] {
    if (++tries < 3) throw std::system_error(std::make_error_code(std::errc::resource_unavailable_try_again));
    return StartAsync([owned = std::make_unique<int>(7)] { return *owned; });
  };
  EXPECT_EQ(WhenThreadsAllow(start).get(), 7);
}

}  // namespace
}  // namespace tine
