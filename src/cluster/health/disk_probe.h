#pragma once

#include <deque>
#include <filesystem>
#include <functional>
#include <optional>
#include <string>

#include "base/disk_call.h"
#include "base/mutex.h"
#include "base/worker_pool.h"
#include "cluster/health/record.h"

namespace tine::health {

// Times a small piece of work on a node's disk, the same on every node: a page is written, synced and read back.
// A fault may spare that page, so a reading also counts any of the node's real calls that is overdue, and a spell of
// slow ones.
// Thread-safe; nothing here waits for the disk, but the destructor.
class DiskProbe {
 public:
  struct Traffic {
    std::uint64_t read = 0;
    std::uint64_t written = 0;
  };
  // The node's own use of the disk. By default there is none.
  struct Usage {
    // How many bytes it has read and written so far.
    std::function<Traffic()> traffic = [] { return Traffic(); };
    // When the oldest of its calls that are under way began.
    std::function<std::optional<Time>()> oldest_call = [] { return std::optional<Time>(); };
    std::function<DiskCall::SlowSpell()> slow_spell = [] { return DiskCall::SlowSpell(); };
  };
  static Usage ProcessUsage();

  struct Reading {
    Duration wait{};  // What the last probe took, or the age of the present one or of an overdue call.
    Duration
        unexplained{};    // The part of it that the node's own traffic does not explain. A busy disk is not a bad one.
    std::string failure;  // Why the last probe failed; or empty. A full disk has not failed.
    bool is_slow_only_for_work = false;
  };

  DiskProbe(const std::filesystem::path& folder, Usage usage);

  // Starts a probe, unless one is under way or began less than `age` ago.
  void Refresh(Duration age);
  Reading Read() const;

 private:
  struct Start {
    Time time;
    Traffic traffic;
    // How long a modest disk would still need for that traffic.
    Duration read_backlog{};
    Duration write_backlog{};
  };

  // Of a wait that began at `began`. There must have been a probe.
  Reading Since(Time began, Time now) const REQUIRES(mutex_);

  const std::filesystem::path file_;
  const Usage usage_;

  mutable Mutex mutex_;
  std::deque<Start> starts_ GUARDED_BY(mutex_);  // Of recent probes, oldest first.
  bool probing_ GUARDED_BY(mutex_) = false;
  Reading last_ GUARDED_BY(mutex_);
  WorkerPool worker_{1};
};

}  // namespace tine::health
