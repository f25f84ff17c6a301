#include "catalog/lead_queue.h"

#include <gmock/gmock.h>

namespace tine {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class LeadQueueTest : public testing::Test {
 protected:
  bool Add(std::uint64_t run, std::string user, bool started_before = false) {
    return queue_.Add(RunId{run}, {std::move(user), started_before, std::chrono::milliseconds(run)});
  }
  std::vector<std::uint64_t> Started() {
    std::vector<std::uint64_t> runs;
    while (const std::optional<RunId> run = queue_.Next()) runs.push_back(std::to_underlying(*run));
    return runs;
  }

  LeadQueue queue_{{.running = 2, .reserve = 1, .waiting_per_user = 4}};
};

TEST_F(LeadQueueTest, ANewUserStartsAtOnceButOnlyWithinTheReserve) {
  for (const std::uint64_t run : {1, 2, 3, 4}) ASSERT_TRUE(Add(run, "ada"));
  EXPECT_THAT(Started(), ElementsAre(1, 2));
  ASSERT_TRUE(Add(5, "bo") && Add(6, "cy"));
  EXPECT_THAT(Started(), ElementsAre(5));
  queue_.Remove(RunId{1});
  EXPECT_THAT(Started(), ElementsAre(6));
}

TEST_F(LeadQueueTest, ARunThatLostItsLeadGoesFirstAndIsNeverRefused) {
  for (const std::uint64_t run : {1, 2, 3, 4}) ASSERT_TRUE(Add(run, "ada"));
  EXPECT_FALSE(Add(5, "ada"));
  ASSERT_TRUE(Add(6, "ada", /*started_before=*/true));
  EXPECT_THAT(Started(), ElementsAre(6, 1));
}

TEST_F(LeadQueueTest, ARemovedRunNeverStarts) {
  ASSERT_TRUE(Add(1, "ada"));
  queue_.Remove(RunId{1});
  EXPECT_THAT(Started(), IsEmpty());
}

}  // namespace
}  // namespace tine
