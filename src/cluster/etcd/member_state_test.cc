// Seven members after a power cut, with each message delivered by hand. See journal/one-absent-host.md.
#include "cluster/etcd/member_state.h"

#include <gtest/gtest.h>

namespace tine::etcd {
namespace {

using namespace std::chrono_literals;
using Seats = std::vector<std::size_t>;

constexpr std::uint64_t kLastCommit = 10;
constexpr std::uint64_t kFence = 1 << 20;
const Seats kAll = {0, 1, 2, 3, 4, 5, 6};
const Seats kSix = {0, 1, 2, 3, 4, 5};

class SevenMembers : public testing::Test {
 protected:
  // With logs of those lengths. `newcomer` has yet to save that it has voted.
  void Start(std::vector<std::uint64_t> logs, std::optional<std::size_t> newcomer = {}) {
    logs_ = std::move(logs);
    std::vector<MemberAddress> members(kAll.size());
    for (const std::size_t seat : kAll) members[seat].node = NodeId(seat);
    for (const std::size_t seat : kAll) {
      Charter charter = Charter::Empty(kAll.size(), seat);
      charter.phase = Charter::Phase::kMember;
      charter.revision = seat == newcomer ? 0 : 1;
      charter.can_spare_one = seat != newcomer;
      states_.emplace_back(members, seat, charter, Life{seat + 1}, now_);
    }
  }

  void Tell(const Seats& authors, const Seats& hearers) {
    for (const std::size_t from : authors) {
      const Announcement said = states_[from].Announce(states_[from].charter(), /*voting=*/false, /*ask=*/false, now_);
      for (const std::size_t to : hearers) states_[to].Hear(said.author, said, Encode(said), now_);
    }
  }

  // As Member does, with an etcd that finds no quorum.
  void Step(const Seats& seats) {
    for (const std::size_t seat : seats) {
      MemberState& state = states_[seat];
      state.OnStep(/*voting=*/false, now_);
      const bool fences = state.is_doing_without_one();
      if (state.IsReportDue() && !(fences && state.report().cleared)) {
        LogReport report = state.BeginReport(now_);
        if (!fences || state.charter().can_spare_one) report.log = LogPosition{.term = 1, .index = logs_[seat]};
        if (fences) report.fence = kFence;
        state.EndReport(report, /*is_failing=*/false, now_);
      }
      if (state.IsCleared(/*has_been_changed=*/false, now_)) state.OnCleared(now_);
    }
  }

  void Settle(const Seats& seats) {
    for (int round = 0; round < 4; ++round) Tell(seats, seats), Step(seats);
  }

  std::size_t CountCleared(bool has_last_commit) const {
    return std::ranges::count_if(kAll, [&](std::size_t seat) {
      return states_[seat].report().cleared && (logs_[seat] == kLastCommit) == has_last_commit;
    });
  }

  Deadline now_ = Deadline() + 1h;
  std::vector<std::uint64_t> logs_;
  std::vector<MemberState> states_;
};

// The two rounds rank the laggards differently, and each clears three.
TEST_F(SevenMembers, ReportsFromBeforeARoundWithoutOneClearNobodyAfterIt) {
  Start({kLastCommit, 9, 5, 5, 5, 5, kLastCommit});
  Tell(kAll, kAll);
  Settle(kSix);  // The seventh is paused before it reports.
  now_ += 11s;
  Tell(kSix, kSix);
  const Seats others = {0, 1, 2, 4, 5};
  Step({3});
  Tell({3}, others);  // From now on it does not hear them.
  Settle(others);
  ASSERT_EQ(CountCleared(/*has_last_commit=*/false), 3);

  Step({6});
  Tell({6}, {3});
  Step({3});
  EXPECT_EQ(CountCleared(/*has_last_commit=*/false), 3);

  Settle(kAll);
  EXPECT_EQ(CountCleared(/*has_last_commit=*/false), 3);
}

// The commit was on the newcomer, the absent member, and two whose disks are now old.
TEST_F(SevenMembers, ALogThatMayHaveCountedInACommitIsNotPassedOver) {
  Start({kLastCommit, 5, 5, 5, 5, 5, kLastCommit}, /*newcomer=*/0);
  now_ += 11s;
  Settle(kSix);
  EXPECT_LT(CountCleared(/*has_last_commit=*/false), QuorumOf(kAll.size()));

  Settle(kAll);
  EXPECT_EQ(CountCleared(/*has_last_commit=*/true), 2);
  EXPECT_EQ(CountCleared(/*has_last_commit=*/false), 3);
}

}  // namespace
}  // namespace tine::etcd
