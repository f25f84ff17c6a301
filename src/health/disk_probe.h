#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <string>

#include "base/mutex.h"
#include "base/worker_pool.h"
#include "health/record.h"

namespace tine::health {

// Times a small piece of work on a node's disk, the same on every node: a page is written, synced and read back.
// Thread-safe; nothing here waits for the disk, but the destructor.
class DiskProbe {
 public:
  // How many bytes the node has read from disks and written to them so far.
  using Traffic = std::function<std::uint64_t()>;
  // Of this process, by the kernel's count.
  static std::uint64_t ProcessTraffic();

  struct Reading {
    Duration wait{};  // What the last probe took, or what the present one has taken if that is more.
    Duration
        unexplained{};    // The part of it that the node's own traffic does not explain. A busy disk is not a bad one.
    std::string failure;  // Why the last probe failed; or empty. A full disk has not failed.
  };

  // `traffic` may be null.
  DiskProbe(const std::filesystem::path& folder, Traffic traffic);

  // Starts a probe, unless one is under way or began less than `age` ago.
  void Refresh(Duration age);
  Reading Read() const;

 private:
  struct Start {
    Time time;
    std::uint64_t traffic = 0;
    Duration backlog{};  // How long a modest disk would still need for that traffic.
  };

  Reading SinceStart(Time now) const REQUIRES(mutex_);

  const std::filesystem::path file_;
  const Traffic traffic_;

  mutable Mutex mutex_;
  std::optional<Start> start_ GUARDED_BY(mutex_);
  bool probing_ GUARDED_BY(mutex_) = false;
  Reading last_ GUARDED_BY(mutex_);
  WorkerPool worker_{1};
};

}  // namespace tine::health
