#pragma once

#include <optional>
#include <variant>
#include <vector>

#include "cluster/catalog/log_stream.h"
#include "cluster/catalog/run_entry.h"

namespace tine {

// The lead's side of the input log: puts appends in order, and gets them onto every replica, many at a time.
//
// Nothing is ever sent to a replica twice. After any doubt about one, when one is drained, or when the cluster can
// keep more copies or keep them further apart, the whole log is copied to a new generation, which counts once etcd
// names it. So the generation that etcd names always has every safe append on each of its replicas.
//
// Call Next, do what it says, report back, and repeat. Appends may come at any time.
class LogWriter {
 public:
  using Position = std::size_t;  // A count of appends.

  struct Idle {};
  // To be answered by OnWritten.
  struct Write {
    LogPlace place;
    std::uint64_t offset = 0;
    Bytes bytes;
    bool is_named = false;  // If not, there has been no Name for it; and if the write fails, there never will be.
  };
  // Make this the run's log in etcd, unless the epoch is over. OnNamed, if that is known to have been done.
  struct Name {
    LogPlace place;
  };
  using Step = std::variant<Idle, Write, Name>;

  // `adopted` is what earlier leads left. None of it is safe until it has been copied.
  LogWriter(RunId run, Epoch epoch, std::vector<LogAppend> adopted);

  // InputLog::Append.
  [[nodiscard]] bool Append(const LogAppend& append);
  const InputLog& log() const { return log_; }
  // What log() says of the task may be told to anyone once safe() has reached this.
  Position PositionOf(const TaskId& task) const;
  Position safe() const { return safe_; }
  // About what a copy takes on a disk.
  std::uint64_t size_bytes() const { return size_bytes_; }

  // An error is ExplainShortage's.
  Result<Step> Next(const ClusterView& view);
  void OnWritten(const Failures& failures);
  void OnNamed();

 private:
  struct Generation {
    LogPlace place;
    std::size_t unwanted = 0;    // How many replicas were being drained already, and were chosen for want of others.
    bool was_crowded = false;    // They could have been further apart then and ever since, had all nodes taken a copy.
    bool lacked_fourth = false;  // Likewise, there could have been one more.
    bool named = false;
    Position written = 0;
    Position writing = 0;
    std::uint64_t offset = 0;
  };

  bool NeedsNewGeneration(const ClusterView& view) const;
  Result<> StartGeneration(const ClusterView& view);
  Write NextWrite();

  const RunId run_;
  const Epoch epoch_;
  InputLog log_;
  std::vector<Bytes> appends_;  // Encoded.
  std::map<TaskId, Position> positions_;
  std::uint64_t size_bytes_ = 0;
  Position adopted_ = 0;
  Position safe_ = 0;

  std::optional<Generation> generation_;
  std::uint32_t generations_ = 0;
  Failures failures_;
};

}  // namespace tine
