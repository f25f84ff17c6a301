#include "compute/engine/companions.h"

#include <gtest/gtest.h>

#include "base/codec.h"

namespace tine::engine {
namespace {

Hash HashOf(unsigned number) { return HashBytes(Encode(number)); }

TEST(CompanionChooser, SmallOnesGoLatestFirstWithAFewLargeOnesAndOnlyOnce) {
  CompanionChooser fresh;
  fresh.Add(HashOf(0), 100);
  fresh.Add(HashOf(1), 64 << 10);
  fresh.Add(HashOf(2), 100);
  EXPECT_EQ(fresh.Take(1).hashes, (std::vector{HashOf(2), HashOf(0), HashOf(1)}));
  EXPECT_TRUE(fresh.Take(1).hashes.empty());
}

TEST(CompanionChooser, BulkDataStaysAndAWiderForkEarnsMoreOfTheRest) {
  const auto sent_with = [](std::uint32_t children) {
    CompanionChooser fresh;
    for (unsigned i = 0; i < 20'000; ++i) fresh.Add(HashOf(i), i % 2 == 0 ? 1024 : 64 << 10);
    return fresh.Take(children).hashes.size();
  };
  EXPECT_EQ(sent_with(1), 130);
  EXPECT_EQ(sent_with(60'000), 4096);
}

TEST(Companions, OnlyTheLatestHeadsAreRememberedAndNoneIsItsOwnCompanion) {
  Companions companions;
  for (unsigned head = 0; head < 1000; ++head) companions.Add(HashOf(head), std::vector{HashOf(head), HashOf(5000)});
  EXPECT_TRUE(companions.Of(HashOf(0)).empty());
  EXPECT_EQ(companions.Of(HashOf(999)), std::vector{HashOf(5000)});
}

}  // namespace
}  // namespace tine::engine
