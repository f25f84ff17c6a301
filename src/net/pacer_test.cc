#include "net/pacer.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace tine {
namespace {

using testing::ElementsAre;

TEST(Pacer, RequestsWaitForRoomButNoUserWaitsForAnothers) {
  Pacer pacer(/*capacity_bytes=*/20);
  std::vector<std::string> begun;
  std::deque<Pacer::Permit> permits;
  const auto ask = [&](const std::string& user) {
    pacer.Await(user, 10, [&, user](Pacer::Permit permit) {
      begun.push_back(user);
      permits.push_back(std::move(permit));
    });
  };
  const auto finish_oldest = [&] {
    const Pacer::Permit oldest = std::move(permits.front());
    permits.pop_front();
  };
  for (const char* user : {"ann", "ann", "ann", "ann", "bob"}) ask(user);
  EXPECT_THAT(begun, ElementsAre("ann", "ann", "bob"));
  finish_oldest();
  EXPECT_EQ(begun.size(), 3);
  while (!permits.empty()) finish_oldest();
  EXPECT_EQ(begun.size(), 5);
}

}  // namespace
}  // namespace tine
