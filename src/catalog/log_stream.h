// A run's input log on its way to being saved: the appends of all its tasks, one after another, in the order in which
// the lead accepted them.
#pragma once

#include <chrono>
#include <optional>
#include <span>
#include <vector>

#include "run/input_log.h"

namespace tine {

// The arguments of one InputLog::Append.
struct LogAppend {
  TaskId task;
  Hash head;
  std::vector<LogEntry> entries;
  TINE_FIELDS(task, head, entries)
};

// The bytes that stand for `append` in the stream.
Bytes FrameOf(const LogAppend& append);

// How long the frame is with which `stream` starts; nothing if its header is cut or damaged.
std::optional<std::uint64_t> FirstFrameBytes(ByteView stream);
// How many bytes at the start of `stream` are whole frames, and undamaged.
std::size_t IntactBytes(ByteView stream);

// What a replica had when it was sealed.
struct SealedCopy {
  std::optional<Bytes> stream;  // Nothing if it has no trace of the log.
  bool unbroken = false;        // Its process wrote all of it and has not stopped since, so its disk is no old one.
};

// Chooses the log that a new lead goes on from, given the answers of those of its `replica_count` replicas that could
// be sealed. An append was safe only once every replica had it, so one sound copy is enough; the question is which
// copies are sound. One that is damaged, rather than cut short by a crash, counts as lost. kUnavailable: ask again.
// kAbort: the log is lost.
Result<std::vector<LogAppend>> AdoptLog(std::size_t replica_count, std::span<const SealedCopy> copies,
                                        std::chrono::nanoseconds waited);

}  // namespace tine
