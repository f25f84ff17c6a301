#include "compute/engine/cores.h"

#include <gtest/gtest.h>

#include <array>
#include <thread>

namespace tine::engine {
namespace {

using namespace std::chrono_literals;

constexpr Cores::Time kStart{1h};

TEST(Cores, AThreadIsSentToACoreThatWasJustLeftButNotToOneLeftLongAgo) {
  Cores cores(1, {0, 5});
  EXPECT_FALSE(cores.Take(0, kStart)->is_worth_a_move);
  EXPECT_FALSE(cores.Take(0, kStart));
  cores.Leave({}, 5, kStart);
  const Cores::Vacancy recent = *cores.Take(0, kStart + 1ms);
  EXPECT_TRUE(recent.is_worth_a_move && recent.core == 5);
  cores.Leave(recent, 5, kStart + 1s);
  EXPECT_FALSE(cores.TakeForSleeper(0, kStart + 2s));
  EXPECT_FALSE(cores.Take(0, kStart + 2s)->is_worth_a_move);
}

TEST(Cores, SlotsThatHaveMetOnOneCoreAreWokenApart) {
  Cores cores(2, {3, 5});
  const Cores::Vacancy first = *cores.Take(3, kStart);
  const Cores::Vacancy second = *cores.Take(3, kStart);
  cores.Leave(first, 3, kStart);
  cores.Leave(second, 3, kStart);
  EXPECT_EQ(cores.TakeForSleeper(3, kStart)->core, 3);
  EXPECT_EQ(cores.TakeForSleeper(3, kStart)->core, 5);
}

TEST(Sleeper, NoWakeIsLostAndNoThreadStaysPinned) {
  const std::vector<int> allowed = CoresOfThisThread();
  Cores cores(allowed.size(), allowed);
  std::array<Sleeper, 2> sleepers;
  const auto take_turns = [&](std::size_t self) {
    const CoreSeat seat(cores);
    for (int turn = 0; turn < 200; ++turn) {
      ASSERT_TRUE(sleepers[self].Sleep({}));
      CoreSeat::Take();
      EXPECT_EQ(CoresOfThisThread(), allowed);
      sleepers[1 - self].Wake();
    }
  };
  sleepers[0].Wake();
  const std::jthread other(take_turns, 1);
  take_turns(0);
}

}  // namespace
}  // namespace tine::engine
