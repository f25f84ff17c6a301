#include "execute/task/early_commits.h"

#include <gtest/gtest.h>

#include <thread>

#include "execute/task/testing/idle_host.h"

namespace tine {
namespace {

using namespace std::chrono_literals;

// Its log always has more to commit.
class Host : public IdleHost, private TaskLog {
 public:
  int commits = 0;
  bool wants_commit = false;

 private:
  TaskLog& log() override { return *this; }
  bool WantsCommit() override { return wants_commit; }
  Result<> Commit() override { return ++commits, Result<>(); }
  bool has_uncommitted() const override { return true; }

  Result<std::chrono::nanoseconds> Now() override { std::abort(); }
  Result<std::optional<Bytes>> ReadLive(const std::string& /*name*/, std::uint64_t /*offset*/,
                                        std::uint64_t /*size*/) override {
    std::abort();
  }
  Result<Bytes> ReadStdin(std::uint64_t /*size*/) override { std::abort(); }
  Result<std::uint64_t> PollStdin(std::chrono::nanoseconds /*patience*/) override { std::abort(); }
  Result<std::uint64_t> PollTimer(const std::function<std::uint64_t()>& /*decide*/) override { std::abort(); }
  Result<std::optional<TimeoutMark>> NextTimeout(const DecideTimeout& /*decide*/) override { std::abort(); }
};

// The calls, then a commit, and then a timer once the next commit is due by age.
void CommitAfter(std::initializer_list<bool> are_vain, Host& host, EarlyCommits& commits) {
  for (const bool is_vain : are_vain) commits.OnToolCall(is_vain);
  commits.BeforeWaiting();
  ASSERT_EQ(host.commits, 1);
  commits.OnTimer();
  std::this_thread::sleep_for(1s);
  commits.OnTimer();
}

TEST(EarlyCommits, AWaitForAToolIsCommittedOnceUntilTheToolHasNews) {
  Host host;
  EarlyCommits commits(host);
  CommitAfter({true, true}, host, commits);
  commits.OnToolCall(/*was_vain=*/true);
  commits.OnTimer();
  EXPECT_EQ(host.commits, 1);
  commits.OnToolCall(/*was_vain=*/false);
  commits.OnTimer();
  EXPECT_EQ(host.commits, 2);
}

TEST(EarlyCommits, AnAbortGetsAllOfSuchAWait) {
  Host host;
  EarlyCommits commits(host);
  CommitAfter({true, true}, host, commits);
  host.wants_commit = true;
  commits.OnTimer();
  EXPECT_EQ(host.commits, 2);
}

TEST(EarlyCommits, GoOnIfAnotherToolMayHaveEndedTheWait) {
  Host host;
  EarlyCommits commits(host);
  CommitAfter({true, true, false, true}, host, commits);
  EXPECT_EQ(host.commits, 2);
}

}  // namespace
}  // namespace tine
