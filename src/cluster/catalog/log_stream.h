// A run's input log on its way to being saved: the appends of all its tasks, one after another, in the order in which
// the lead accepted them.
#pragma once

#include <chrono>
#include <optional>
#include <span>
#include <vector>

#include "cluster/catalog/run_entry.h"
#include "runs/run/input_log.h"

namespace tine {

struct LogName {
  RunId run{};
  LogGeneration generation;
  TINE_FIELDS(run, generation)
  auto operator<=>(const LogName&) const = default;
};

// Where a frame belongs. Anywhere else, in its own log or another, it counts as damaged.
struct FramePlace {
  LogName log;
  std::uint64_t offset = 0;
  TINE_FIELDS(log, offset)
};

// The arguments of one InputLog::Append.
struct LogAppend {
  TaskId task;
  Hash head;
  std::vector<LogEntry> entries;
  TINE_FIELDS(task, head, entries)
  TINE_ADDED_FIELDS()
};

// Adds the frame of an encoded LogAppend to `stream`, which begins at `start`.
void AppendFrame(Bytes& stream, const FramePlace& start, ByteView append);

// How long the frame is with which `stream` starts; nothing if its header is cut or damaged.
std::optional<std::uint64_t> FirstFrameBytes(ByteView stream, const FramePlace& start);
// How many bytes at the start of `stream` are whole frames, and undamaged.
std::size_t IntactBytes(ByteView stream, const FramePlace& start);

// What a replica had when it was sealed.
struct SealedCopy {
  std::optional<Bytes> stream;  // Nothing if it has no trace of the log.
  bool unbroken = false;        // Its process wrote all of it and has not stopped since, so its disk is no old one.
};

// The node may have room for only two copies. So the longest is kept first in `copies`, and for each other there stands
// an empty one that is just as sound. AdoptLog comes to the same choice.
void AddCopy(const LogName& name, std::vector<SealedCopy>& copies, SealedCopy copy);

// Chooses the log that a new lead goes on from, given the answers of those of its `replica_count` replicas that could
// be sealed. An append was safe only once every replica had it, so one sound copy is enough; the question is which
// copies are sound. One that is damaged, rather than cut short by a crash, counts as lost. kUnavailable: ask again.
// kAbort: the log is lost.
Result<std::vector<LogAppend>> AdoptLog(const LogName& name, std::size_t replica_count,
                                        std::span<const SealedCopy> copies, std::chrono::nanoseconds waited);

}  // namespace tine
