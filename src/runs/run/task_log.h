// The two kinds of TaskLog: one that records a run's input log, and one that follows another run's.
// Either serves one attempt, and does nothing until that makes a logged call. What they are given must outlive them.
#pragma once

#include <memory>

#include "execute/task/host.h"
#include "runs/run/given_log.h"

namespace tine {

// Where new values come from. Thread-safe, and may block.
class World {
 public:
  virtual ~World() = default;
  // Every read of the same offset of stdin gives the same bytes, so an attempt that is lost consumes none.
  // kPollStdin waits for at most `size` milliseconds, and gives what TaskLog::PollStdin does.
  virtual Result<LogValue> Sample(const LogRequest& request) = 0;
  // The run is over: calls that wait for stdin, now or later, fail with kCancelled.
  virtual void Close() {}
};

// Where a run's InputLog is kept. Thread-safe, and may block.
class LogStore {
 public:
  virtual ~LogStore() = default;
  // Only entries that are safe.
  virtual Result<std::vector<LogEntry>> Read(const TaskId& task) = 0;
  // Some of them, from `first` on. A chain may be as large as the node has room for, once.
  struct Page {
    std::vector<LogEntry> entries;
    bool last = true;
  };
  virtual Result<Page> ReadPage(const TaskId& task, std::size_t first);
  // InputLog::Append. Returns once the entries are safe; kUnavailable if `head` is not current.
  virtual Result<> Append(const TaskId& task, const Hash& head, std::span<const LogEntry> entries) = 0;
};

// Gives what earlier attempts logged, then samples the world. The task's clock never goes backwards.
std::unique_ptr<TaskLog> RecordingLog(TaskId task, LogStore& store, World& world);

// Gives only what `given` holds for the task. Any other call is kAbort; but if it comes after the last, `at_end` is
// first told what was asked for.
using AtEndOfLog = std::function<void(std::string_view asked_for)>;
std::unique_ptr<TaskLog> ReplayingLog(TaskId task, const GivenLog& given, AtEndOfLog at_end = {});
// The same, for a new run: it is kAbort too if the task passes its timeout, and the log does not say where it stops.
std::unique_ptr<TaskLog> RerunLog(TaskId task, const GivenLog& given);
// As RerunLog, a page at a time.
std::unique_ptr<TaskLog> ReplayingLog(TaskId task, LogStore& store);

}  // namespace tine
