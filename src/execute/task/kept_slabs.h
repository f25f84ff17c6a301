#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <optional>

#include "base/fd.h"
#include "base/memory/budget.h"
#include "data/store/spares.h"

namespace tine {

// The slabs of a sandbox's scratch file that a task has done with, and that it or the next may want again. They are
// Spares, so any thread may give them back at any time. See journal/kept-memory.md.
class KeptSlabs {
 public:
  KeptSlabs(const Fd& file, MemoryBudget& budget, Spares& spares) : file_(file), budget_(budget), spares_(spares) {}
  KeptSlabs(const KeptSlabs&) = delete;
  ~KeptSlabs();

  std::uint64_t bytes() const { return bytes_; }

  // The sandbox must not have it mapped. `stale` has a bit for each of its frames that may not be zeros.
  void Add(std::uint64_t offset, std::uint32_t stale);
  // Makes them all zeros, through a mapping of the whole file. Those that the last few tasks have not wanted go.
  void Clear(MutableByteView file);
  // Its stale frames, if it was still kept.
  std::optional<std::uint32_t> Take(std::uint64_t offset);
  void GiveAllBack();

 private:
  struct Slab {
    std::uint32_t stale = 0;
    std::uint32_t tasks_begun = 0;
  };
  using Slabs = std::map<std::uint64_t, Slab>;  // By offset.

  bool GiveBack();
  // These need the mutex.
  bool GiveBack(Slabs::iterator slab);
  void Forget(Slabs::iterator slab);

  const Fd& file_;
  MemoryBudget& budget_;
  Spares& spares_;
  std::mutex mutex_;
  Slabs slabs_;
  std::atomic<std::uint64_t> bytes_ = 0;
  std::optional<Spares::Holder> holder_;
};

}  // namespace tine
