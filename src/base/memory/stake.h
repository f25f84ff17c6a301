#pragma once

#include <atomic>
#include <chrono>
#include <functional>

#include "base/memory/account.h"

namespace tine {

// The part of a run's account that this thread allocates while this lives, for a task that can end without the run.
// One that is made inside another, as for a child that runs on its parent's thread, is part of that.
// If most of an account is in stakes, the budget stops one of those in its place.
class Stake {
 public:
  // `stop` is called at most once, from any thread. The task must then free its memory, and end this.
  Stake(Account& account, std::function<void()> stop);
  Stake(const Stake&) = delete;
  ~Stake();

  // Fails for good once it has been stopped: with kAbort if it took nearly all that runs held, or else kUnavailable.
  Result<> Check() const;
  // Checks this thread's stake, if it has one.
  static Result<> CheckCurrent();
  // For the processes of a command, which are charged to its run but not allocated. Likewise.
  static void AddToCurrent(std::int64_t size_bytes);

 private:
  friend MemoryBudget;
  enum class State : std::uint8_t { kGoing, kTooLarge, kCrowdedByOwnRun, kCrowdedByOtherRuns };

  std::int64_t bytes() const { return thread_bytes_ - bytes_at_start_ + added_bytes_; }

  Account& account_;
  const std::function<void()> stop_;
  Stake* const outer_;
  Stake* inner_ = nullptr;  // Under the budget's lock.
  const std::atomic<std::int64_t>& thread_bytes_ = ledger::BytesOfThisThread();
  const std::int64_t bytes_at_start_ = thread_bytes_;
  std::atomic<std::int64_t> added_bytes_ = 0;
  bool has_had_added_ = false;
  std::atomic<State> state_ = State::kGoing;
  std::chrono::steady_clock::time_point stopped_at_;  // Under the budget's lock.
};

}  // namespace tine
