// A run's input log: all that its tasks learned from the world, as one hash chain for each task.
#pragma once

#include <chrono>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "data/store/file.h"

namespace tine {

// One logged call.
struct LogRequest {
  enum class Kind : std::uint8_t {
    kNow,
    kReadLive,
    kReadStdin,
    kPollStdin,
    kPollTimer,
    kUseTool,
    kTimeout,
    kClock,
    kCancel,  // See cancellations.h.
    kLast = kCancel
  };
  Kind kind = Kind::kNow;
  std::string name;          // kReadLive.
  std::uint64_t offset = 0;  // In the live file, or in stdin. kTimeout: TimeoutMark::slices.
  // The most bytes wanted. A poll's is how often in a row it had this answer, and kUseTool's or kClock's how many
  // exchanges or readings it holds.
  std::uint64_t size = 0;
  TINE_FIELDS(kind, name, offset, size)
  bool operator==(const LogRequest&) const = default;

  bool is_of_stdin() const { return kind == Kind::kReadStdin || kind == Kind::kPollStdin; }
};

struct LogValue {
  std::chrono::nanoseconds time{};  // kNow: since 1970. A poll's answer is its count; kTimeout's is 1 for a stop.
  std::optional<Bytes> bytes;       // The reads. Nothing, if there is no such live file.
  TINE_FIELDS(time, bytes)
  bool operator==(const LogValue&) const = default;
};

struct LogEntry {
  LogRequest request;
  LogValue value;
  TINE_FIELDS(request, value)
  TINE_ADDED_FIELDS()
  bool operator==(const LogEntry&) const = default;
};

// The hash of a chain after `entries` are added to one whose hash is `head`. An empty chain's is Hash().
Hash ExtendChain(Hash head, std::span<const LogEntry> entries);

// Plain data, with no lock.
class InputLog {
 public:
  std::span<const LogEntry> Chain(const TaskId& task) const;
  std::vector<TaskId> ListChains() const;
  // Compare and set: false, and no change, unless `head` is the hash of the task's chain. Repeating the latest append
  // is true and changes nothing, so that a request whose reply was lost can be sent again.
  [[nodiscard]] bool Append(const TaskId& task, const Hash& head, std::span<const LogEntry> entries);
  // kAbort if that append would make the log too large for Load.
  Result<> CheckRoomFor(const TaskId& task, const Hash& head, std::span<const LogEntry> entries) const;

  // Gives each chain to another task, or drops it.
  void Rename(const std::function<std::optional<TaskId>(const TaskId&)>& new_name);

  // A log may lie in memory for hours. kUnavailable if the task's entries no longer have the hash that they came with.
  Result<> Check(const TaskId& task) const;

  // Checks every chain. A log with no entries is an empty file.
  Result<FileRef> Save(BlobSink& sink) const;
  static Result<InputLog> Load(BlobSource& source, const FileRef& file);
  // Of a file that is not empty. Fails if its version is another.
  static Result<ByteView> WithoutVersion(ByteView bytes);

  TINE_FIELDS(chains_)

 private:
  struct TaskChain {
    std::vector<LogEntry> entries;
    Hash head;
    TINE_FIELDS(entries, head)
    bool Valid() const { return head == ExtendChain({}, entries); }
  };
  std::map<TaskId, TaskChain> chains_;
  std::uint64_t appended_bytes_ = 0;  // The most that Save writes for all the appends.
};

}  // namespace tine
