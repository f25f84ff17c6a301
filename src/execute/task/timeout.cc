#include "execute/task/timeout.h"

#include "abi/tests.h"

namespace tine {
namespace {

// It may happen at any moment, and so cannot be the task's failure.
std::unexpected<Error> CounterIsProtected() {
  return Fail(ErrorKind::kAbort, "a task has protected the page of Tine's own on which its timeout is counted");
}

}  // namespace

Result<> Timeout::BeforeRunning(std::chrono::nanoseconds used) {
  TRY(Follow([&]() -> Result<std::optional<TimeoutMark>> {
    if (used < limit_) return std::nullopt;
    // The task may already have compared the count that it has stored.
    return TimeoutMark{.slices = std::max(TRY(ReadSlices()), logged_.slices), .stops_at_next = true};
  }));
  return logged_.stops_at_next ? WriteStop(logged_.slices + 1) : Result<>();
}

Result<bool> Timeout::HasOutrunItsLog(std::chrono::nanoseconds used) {
  if (used < limit_ || logged_.stops_at_next) return false;
  const std::optional<TimeoutMark> last = is_decided() ? logged_ : TRY(host_.log().PeekLastMark());
  if (!last || (!last->stops_at_next && !last->slices_at_end)) return false;
  return TRY(ReadSlices()) > (last->stops_at_next ? last->slices + 1 : *last->slices_at_end);
}

Result<> Timeout::BeforeServing() { return logged_.stops_at_next ? WriteStop(0) : Result<>(); }

Result<> Timeout::BeforeCheckpoint() {
  return Follow([&]() -> Result<std::optional<TimeoutMark>> {
    const std::uint64_t slices = TRY(ReadSlices());
    return slices > logged_.slices ? std::optional(TimeoutMark{.slices = slices}) : std::nullopt;
  });
}

void Timeout::NoteEnd() {
  if (!has_started()) return;
  if (const Result<std::uint64_t> slices = ReadSlices()) slices_at_end_ = *slices;
}

Result<> Timeout::Finish() {
  return Follow([&] { return std::optional(TimeoutMark{.slices = abi::kNoLimit, .slices_at_end = slices_at_end_}); });
}

bool Timeout::is_decided() const { return logged_.stops_at_next || logged_.slices == abi::kNoLimit; }

Result<> Timeout::Follow(const TaskLog::DecideTimeout& decide) {
  while (has_started() && !is_decided()) {
    const std::optional<TimeoutMark> mark = TRY(host_.log().NextTimeout(decide));
    if (!mark) break;
    logged_ = *mark;
  }
  return {};
}

Result<std::uint64_t> Timeout::ReadSlices() const try {
  return TRY(guest_.Read<abi::TimeoutCounter>(abi::kTimeoutCounter)).slices;
} catch (const TaskFault&) {
  return CounterIsProtected();
}

Result<> Timeout::WriteStop(std::uint64_t stop_at) const try {
  return guest_.Write(abi::kTimeoutCounter + offsetof(abi::TimeoutCounter, stop_at), BytesOf(stop_at));
} catch (const TaskFault&) {
  return CounterIsProtected();
}

std::unexpected<Error> LogLacksTimeout(const TaskId& task) {
  return Fail(ErrorKind::kAbort,
              "task {} asked for whether it timed out, which the input log lacks; run it without --input-log",
              task.ToString());
}

}  // namespace tine
