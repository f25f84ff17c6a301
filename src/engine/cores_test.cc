#include "engine/cores.h"

#include <gtest/gtest.h>

namespace tine::engine {
namespace {

using namespace std::chrono_literals;

constexpr Cores::Time kStart{1h};

TEST(Cores, AThreadIsSentToACoreThatWasJustLeftButNotToOneLeftLongAgo) {
  Cores cores(1);
  EXPECT_FALSE(cores.Take(0, kStart)->core);
  EXPECT_FALSE(cores.Take(0, kStart));
  cores.Leave(5, kStart);
  EXPECT_EQ(cores.Take(0, kStart + 1ms)->core, 5);
  cores.Leave(5, kStart + 1s);
  EXPECT_FALSE(cores.Take(0, kStart + 2s)->core);
}

}  // namespace
}  // namespace tine::engine
