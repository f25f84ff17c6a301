#pragma once

#include <atomic>

#include "base/error.h"
#include "base/ids.h"
#include "base/memory/ledger.h"

namespace tine {

class MemoryBudget;

// The memory that a node holds for one run and cannot evict: its bookkeeping, of whatever kind, and its sandboxes.
// Nothing has to be declared. A thread says which run it is working for, and all that it allocates is charged here.
class Account {
 public:
  // While it lives, this thread works for that account, or for nobody.
  class Scope {
   public:
    explicit Scope(Account* account);
    Scope(const Scope&) = delete;
    ~Scope();

   private:
    Account* outer_;
  };

  explicit Account(MemoryBudget& budget, RunId run = {});
  ~Account();

  MemoryBudget& budget() const { return budget_; }
  RunId run() const { return run_; }
  std::int64_t bytes() const { return ledger::BytesOf(tag_) - bytes_at_start_; }
  // kAbort, for good, once the budget has chosen this run to be stopped.
  Result<> Check() const;
  // kUnavailable, for when there is no room just now. Both are kCrowdedOut if other runs share the blame.
  Error Shortage() const;

 private:
  friend MemoryBudget;

  MemoryBudget& budget_;
  const RunId run_;
  ledger::Tag tag_{};
  std::int64_t bytes_at_start_ = 0;  // What the tag's earlier users left behind.
  std::atomic<bool> stopped_ = false;
  std::atomic<bool> crowded_out_ = false;  // Set before that.
};

// Zero if it is working for nobody. A signal handler may ask.
RunId RunOfThisThread();

// Call it now and then wherever a run's bookkeeping can grow without end, and before allocating much for it at once.
// It costs a few nanoseconds unless memory is short. kAbort if the run that this thread works for must stop;
// kUnavailable if there is no room for that much just now.
Result<> MakeRoom(std::uint64_t size_bytes = 0);

}  // namespace tine
