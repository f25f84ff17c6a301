#pragma once

#include <chrono>
#include <list>

#include "base/wakeup.h"
#include "base/worker_pool.h"
#include "data/store/arena.h"
#include "data/store/spares.h"

namespace tine {

// Hands a large run's arena on to a later run, cleared. That costs a fraction of what fresh memory does, above all in a
// virtual machine: see journal/kept-memory.md. What is kept is among the Spares, and at most a quarter of the budget.
// Thread-safe. It must outlive the arenas.
class ArenaPool {
 public:
  ArenaPool(MemoryBudget& budget, Spares& spares) : budget_(budget), holder_(spares, [this] { return GiveBack(); }) {}
  ~ArenaPool();

  // How long memory waits for a use. Until this is called, none is kept. Call it before Open.
  void set_keeping_time(std::chrono::milliseconds time) { keeping_time_ = time; }

  // It reads as zeros, and no sandbox of an earlier run can see it.
  Result<std::shared_ptr<Arena>> Open();
  // In arenas that wait for a run.
  std::uint64_t idle_bytes() const;

 private:
  enum class Stage : std::uint8_t { kInUse, kEnded, kIdle };
  struct Entry {
    std::shared_ptr<Arena> arena;
    Stage stage = Stage::kInUse;
  };
  using Entries = std::list<Entry>;

  bool GiveBack();
  void OnEnded(Entries::iterator entry);
  // The keeper's job, for as long as anything is kept.
  void Keep();
  void ClearEnded();
  // False, and the keeper must end, if it has nothing left to look after.
  bool Expire();
  // Null if it keeps no slab.
  std::shared_ptr<Arena> FindFullest() const;

  MemoryBudget& budget_;
  std::chrono::milliseconds keeping_time_{};

  mutable std::mutex mutex_;
  Entries entries_;
  std::atomic<bool> is_keeping_ = false;  // Changed under the mutex.
  std::stop_source stop_;
  Wakeup wakeup_;
  WorkerPool keeper_{1};
  Spares::Holder holder_;
};

}  // namespace tine
