#pragma once

#include <filesystem>

#include "base/mutex.h"
#include "base/worker_pool.h"
#include "compute/engine/job_history.h"

namespace tine::engine {

// One job's file.
struct HistoryFile {
  Hash job;  // Of its user and its name.
  Bytes contents;
  TINE_FIELDS(contents, job)
};

struct AgedHistory {
  Bytes contents;                  // Empty if there is none.
  std::chrono::nanoseconds age{};  // By the clock of the node that has it.
  TINE_FIELDS(contents, age)
};

// A node's folder of them. What cannot be read or written is done without. Thread-safe.
class Histories {
 public:
  // With no folder, nothing is remembered.
  explicit Histories(std::filesystem::path folder) : folder_(std::move(folder)) {}

  static Hash JobOf(const RunTicket& ticket) { return HashValues("job", ticket.user, ticket.name); }
  // Both give nothing unless it is sound.
  std::optional<AgedHistory> Read(const Hash& job) const;
  static std::optional<JobHistory> Parse(ByteView contents);
  static HistoryFile FileOf(const RunTicket& ticket, const JobHistory& history);
  void Save(const HistoryFile& file);
  // It does not block.
  void SaveLater(HistoryFile file);

 private:
  void RemoveOldest() const;

  const std::filesystem::path folder_;
  std::atomic<std::uint64_t> saves_ = 0;
  WorkerPool writer_{/*max_threads=*/1, /*max_queued=*/64};
};

// The history of one run's job, on its lead. Thread-safe.
class RunHistory {
 public:
  // For a fork of the root.
  schedule::Forecast Foresee(const std::function<JobHistory()>& load, const ForkSpec& fork,
                             std::span<const ChildHint> hints);
  // Nothing, if there is no news.
  std::optional<HistoryFile> Finish(const RunTicket& ticket, const schedule::Efforts& efforts);

 private:
  Mutex mutex_;
  std::optional<JobHistory> past_ GUARDED_BY(mutex_);
  std::map<std::uint32_t, ChildKey> named_ GUARDED_BY(mutex_);
};

}  // namespace tine::engine
