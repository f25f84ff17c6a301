#include "base/level.h"

#include <gtest/gtest.h>

#include "abi/descriptor.h"

namespace tine {
namespace {

TEST(Level, AllowsOnlyTheRulesThatAllItsReleasesHave) {
  EXPECT_TRUE(CheckRulesAt(kFirstLevel, 10));
  EXPECT_TRUE(CheckRulesAt(kFirstLevel, 11));
  EXPECT_FALSE(CheckRulesAt(kFirstLevel, 12));
  EXPECT_TRUE(CheckRulesAt(OwnLevels().newest, abi::kRulesVersion));
}

}  // namespace
}  // namespace tine
