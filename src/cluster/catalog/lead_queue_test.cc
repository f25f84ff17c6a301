#include "cluster/catalog/lead_queue.h"

#include <gmock/gmock.h>

namespace tine {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class LeadQueueTest : public testing::Test {
 protected:
  LeadQueueTest() {
    // So that each test begins in a flood.
    for (int earlier = 0; earlier < 10; ++earlier) {
      EXPECT_TRUE(Add(99, "zed"));
      queue_.Remove(RunId{99});
    }
  }

  bool Add(std::uint64_t run, std::string user, bool started_before = false, std::int32_t priority = 0) {
    return queue_.Add(RunId{run}, {std::move(user), started_before, priority, std::chrono::milliseconds(run)}, now_);
  }
  std::vector<std::uint64_t> Started() {
    std::vector<std::uint64_t> runs;
    while (const auto start = queue_.Next()) runs.push_back(std::to_underlying(start->run));
    return runs;
  }

  LeadQueue queue_{{.running = 2, .reserve = 1, .head_starts = 1, .waiting_per_user = 4}};
  LeadQueue::Time now_;
};

TEST_F(LeadQueueTest, ANewUserStartsAtOnceButOnlyWithinTheReserve) {
  for (const std::uint64_t run : {1, 2, 3, 4}) ASSERT_TRUE(Add(run, "ada"));
  EXPECT_THAT(Started(), ElementsAre(1, 2));
  ASSERT_TRUE(Add(5, "bo") && Add(6, "cy"));
  EXPECT_THAT(Started(), ElementsAre(5));
  queue_.Remove(RunId{1});
  EXPECT_THAT(Started(), ElementsAre(6));
}

TEST(LeadQueue, OneUsersLargeJobsKeepOutOnlyTheirOwnLike) {
  LeadQueue queue({.running = 8, .reserve = 8, .waiting_per_user = 8, .memory_bytes = 100});
  std::uint64_t runs = 0;
  const auto starts = [&](LeadQueue::Place place) {
    place.memory_bytes = 75;
    return queue.Add(RunId{++runs}, place, {}) && queue.Next().has_value();
  };
  EXPECT_TRUE(starts({.user = "ada"}));
  EXPECT_FALSE(starts({.user = "ada"}));
  EXPECT_TRUE(starts({.user = "bo"}));
  EXPECT_TRUE(starts({.user = "ada", .priority = 9}));
  EXPECT_TRUE(starts({.user = "ada", .started_before = true}));
}

TEST_F(LeadQueueTest, ARunThatLostItsLeadGoesFirstAndIsNeverRefused) {
  for (const std::uint64_t run : {1, 2, 3, 4}) ASSERT_TRUE(Add(run, "ada"));
  EXPECT_FALSE(Add(5, "ada"));
  ASSERT_TRUE(Add(6, "ada", /*started_before=*/true));
  EXPECT_THAT(Started(), ElementsAre(6, 1));
}

TEST_F(LeadQueueTest, PriorityOrdersAUsersOwnRunsAndNobodyElses) {
  ASSERT_TRUE(Add(1, "ada") && Add(2, "ada", false, 5) && Add(3, "bo", false, -1) && Add(4, "ada", false, 9));
  EXPECT_THAT(Started(), ElementsAre(3, 4));
  queue_.Remove(RunId{4});
  EXPECT_THAT(Started(), ElementsAre(2));
  ASSERT_TRUE(Add(5, "ada", false, 6));
  EXPECT_THAT(Started(), ElementsAre(5));
}

TEST_F(LeadQueueTest, ARunThatComesAloneStartsAtOnceWithinALimit) {
  ASSERT_TRUE(Add(1, "ada") && Add(2, "bo") && Add(3, "cy") && Add(4, "ada"));
  EXPECT_THAT(Started(), ElementsAre(1, 2, 3));
  now_ += std::chrono::seconds(5);
  ASSERT_TRUE(Add(5, "ada", false, -1) && Add(6, "ada") && Add(7, "ada"));
  EXPECT_THAT(Started(), ElementsAre(6));
}

TEST_F(LeadQueueTest, ARemovedRunNeverStarts) {
  ASSERT_TRUE(Add(1, "ada"));
  queue_.Remove(RunId{1});
  EXPECT_THAT(Started(), IsEmpty());
}

}  // namespace
}  // namespace tine
