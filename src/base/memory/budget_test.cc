#include "base/memory/budget.h"

#include <gtest/gtest.h>
#include <malloc.h>

#include <list>

#include "base/error_code.h"
#include "base/memory/stake.h"

namespace tine {
namespace {

constexpr std::int64_t kMib = 1 << 20;
constexpr std::int64_t kLimitBytes = 128 * kMib;

class BudgetTest : public testing::Test {
 protected:
  BudgetTest() {
    budget_.set_evict([](std::uint64_t) {});
  }
  // The next test's budget would take what this one has freed for part of the process.
  ~BudgetTest() override { malloc_trim(0); }

  static std::list<Bytes> Hoard(Account& account, std::int64_t size_bytes) {
    const Account::Scope scope(&account);
    return std::list(size_bytes / 1024, Bytes(1024));
  }

  MemoryBudget budget_{kLimitBytes};
};

TEST_F(BudgetTest, ChargesARunUntilAnyThreadFrees) {
  Account mine(budget_);
  Account other(budget_);
  std::list<Bytes> hoard = Hoard(mine, 8 * kMib);
  EXPECT_NEAR(mine.bytes(), 8 * kMib, kMib);
  std::jthread([&] {
    const Account::Scope scope(&other);
    hoard.clear();
  }).join();
  EXPECT_EQ(mine.bytes(), 0);
  EXPECT_EQ(other.bytes(), 0);
}

TEST_F(BudgetTest, StopsTheLargestRunAndNoOther) {
  Account hog(budget_);
  Account modest(budget_);
  const std::list<Bytes> hogs = Hoard(hog, 80 * kMib);
  std::list<std::list<Bytes>> modests;
  while (hog.Check()) {
    modests.push_back(Hoard(modest, kMib));
    ASSERT_TRUE(budget_.MakeRoom(modest, 0));
  }
  EXPECT_EQ(hog.Check().error().kind, ErrorKind::kAbort);
  EXPECT_LT(PeakMemoryBytes(), kLimitBytes);
}

TEST_F(BudgetTest, StopsAStakeThatGrowsWithoutAskingForRoom) {
  Account account(budget_);
  const Account::Scope scope(&account);
  const Stake stake(account, [] {});
  std::list<std::list<Bytes>> hoards;
  while (stake.Check() && account.Check()) {
    hoards.push_back(Hoard(account, kMib));
    std::jthread([&] { std::ignore = budget_.MakeRoom(account, 0); }).join();
  }
  ASSERT_TRUE(account.Check());
  EXPECT_EQ(stake.Check().error().code, ErrorCode::kTaskTooLarge);
}

TEST_F(BudgetTest, StopsARunBeforeItTakesTooMuchAtOnce) {
  Account account(budget_);
  const Account::Scope scope(&account);
  EXPECT_TRUE(MakeRoom(kLimitBytes / 2));
  EXPECT_EQ(MakeRoom(UINT64_MAX).error().kind, ErrorKind::kAbort);
}

TEST_F(BudgetTest, StopsNoRunUntilWhatIsOfferedHasGoneHoweverSlowly) {
  Account account(budget_);
  std::optional<ledger::Charge> shed(std::in_place, ledger::Tag::kNobody, 40 * kMib);
  std::optional<ledger::Charge> offered(std::in_place, ledger::Tag::kNobody, 40 * kMib);
  budget_.set_shed([&] { shed.reset(); });
  std::optional<MemoryBudget::Offer> offer(budget_);
  const std::jthread holder([&](const std::stop_token& stop) {
    while (!offer->is_wanted() && !stop.stop_requested()) std::this_thread::yield();
    std::this_thread::sleep_for(std::chrono::seconds(1));
    offered.reset();
    offer.reset();
  });
  EXPECT_TRUE(budget_.MakeRoom(account, 75 * kMib));
}

TEST_F(BudgetTest, StopsNoRunIfEndingSomeTasksMakesRoom) {
  Account account(budget_, RunId{7});
  std::optional<ledger::Charge> windows(std::in_place, ledger::Tag::kNobody, kLimitBytes / 4 * 3);
  budget_.set_spare([&](RunId run, bool is_modest) {
    if (run == RunId{7} && is_modest) windows.reset();
  });
  EXPECT_TRUE(budget_.MakeRoom(account, kLimitBytes / 5));
}

TEST_F(BudgetTest, MakesSmallRunsWait) {
  Account account(budget_);
  {
    const ledger::Charge windows(ledger::Tag::kNobody, kLimitBytes);
    EXPECT_EQ(budget_.MakeRoom(account, kMib).error().kind, ErrorKind::kUnavailable);
  }
  EXPECT_TRUE(budget_.MakeRoom(account, kMib));
}

}  // namespace
}  // namespace tine
