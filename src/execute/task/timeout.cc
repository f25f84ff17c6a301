#include "execute/task/timeout.h"

#include <csignal>

#include "abi/tests.h"
#include "execute/task/checkpoint_codec.h"

namespace tine {
namespace {

// It may happen at any moment, and so cannot be the task's failure.
std::unexpected<Error> CounterIsProtected() {
  return Fail(ErrorKind::kAbort, "a task has protected the page of Tine's own on which its timeout is counted");
}

// How long its last slice may take. Giving up on that costs a second attempt.
std::chrono::nanoseconds GraceAfter(std::chrono::nanoseconds limit) {
  return std::max<std::chrono::nanoseconds>(std::chrono::seconds(2), limit / 8);
}

}  // namespace

Result<> Timeout::BeforeRunning(std::chrono::nanoseconds used) {
  const auto decide = [&]() -> Result<std::optional<TimeoutMark>> {
    if (used < limit_) return std::nullopt;
    // The task may already have compared the count that it has stored.
    return TimeoutMark{.slices = std::max(TRY(ReadSlices()), logged_.slices), .stops_at_next = true};
  };
  TRY(Follow(decide));
  // Only a rerun can go further than the task that ended, and its log will say that it lacks this.
  if (logged_.slices == abi::kNoLimit && logs_its_end() && used >= limit_ && TRY(ReadSlices()) > reached_) {
    TRY(host_.log().NextTimeout(decide));
  }
  if (!logged_.stops_at_next) return {};
  const Address instruction = logged_.instruction;
  if (IsInLastStretch(slices_at_call_) && program_.IsCode(instruction) && HashOfCodeAt(instruction) == logged_.code) {
    TRY(sandbox_.SetTripwire(instruction, {Describe(program_.DescribeCode(instruction)), SIGXCPU}));
  }
  // It must call as the last slice begins, for that to be set.
  return WriteStop(logged_.slices + (instruction != 0 && slices_at_call_ < logged_.slices ? 0 : 1));
}

Result<bool> Timeout::GoesOn() const { return logged_.instruction != 0 && TRY(ReadSlices()) <= logged_.slices; }

Result<> Timeout::CheckIsTicking(std::chrono::nanoseconds used) {
  if (!limit_ || !logged_.stops_at_next || is_decided() || has_crashed_ || used < *limit_) return {};
  if (TRY(ReadSlices()) < logged_.slices) return {};
  if (!overdue_since_) overdue_since_ = used;
  TimeoutMark mark = logged_;
  mark.instruction = sandbox_.instruction();
  if (used - *overdue_since_ < GraceAfter(*limit_) || !program_.IsCode(mark.instruction)) return {};
  mark.calls = calls_;
  mark.code = HashOfCodeAt(mark.instruction);
  if (!TRY(host_.log().NextTimeout([&] { return std::optional(mark); }))) return {};
  TRY(host_.log().Commit());
  return Fail(ErrorKind::kUnavailable, "it timed out in a loop with no ticks, and must run again as far as that");
}

Result<> Timeout::AfterResuming(std::chrono::nanoseconds used) {
  const bool knew = is_decided();
  TRY(BeforeRunning(used));
  if (!knew && IsInLastStretch(TRY(ReadSlices())))
    return std::unexpected(BadCheckpoint("may be past where its task timed out"));
  return {};
}

void Timeout::OnCrash() {
  has_crashed_ = true;
  sandbox_.ClearTripwire();
}

std::string Timeout::Describe(std::string_view where) const {
  return fmt::format(
      "timeout: {} s of processor time, {}\nthat is outside input: only max_time and max_ticks give the same verdict "
      "on every host",
      std::chrono::duration<double>(limit_.value_or(std::chrono::nanoseconds())).count(), where);
}

bool Timeout::IsInLastStretch(std::uint64_t slices) const {
  return logged_.instruction != 0 && !has_crashed_ && calls_ >= logged_.calls && slices >= logged_.slices;
}

Hash Timeout::HashOfCodeAt(Address instruction) const {
  const ByteView code = program_.OriginalAt(instruction);
  return HashValues("code", ToBytes(code.first(std::min<std::size_t>(code.size(), 256))));
}

Result<> Timeout::BeforeServing() {
  ++calls_;
  if (has_started() && logs_its_end()) slices_at_call_ = TRY(ReadSlices());
  return logged_.stops_at_next ? WriteStop(0) : Result<>();
}

Result<> Timeout::BeforeCheckpoint() {
  return Follow([&]() -> Result<std::optional<TimeoutMark>> {
    const std::uint64_t slices = TRY(ReadSlices());
    return slices > logged_.slices ? std::optional(TimeoutMark{.slices = slices}) : std::nullopt;
  });
}

Result<> Timeout::Finish() {
  sandbox_.ClearTripwire();
  return Follow([&] {
    return std::optional(TimeoutMark{.slices = slices_at_call_ > logged_.slices ? slices_at_call_ : abi::kNoLimit});
  });
}

bool Timeout::is_decided() const { return logged_.instruction != 0 || logged_.slices == abi::kNoLimit; }

Result<> Timeout::Follow(const TaskLog::DecideTimeout& decide) {
  while (has_started() && !is_decided()) {
    const std::optional<TimeoutMark> mark =
        TRY(host_.log().NextTimeout([&] { return logged_.stops_at_next ? std::optional<TimeoutMark>() : decide(); }));
    if (!mark) break;
    reached_ = std::exchange(logged_, *mark).slices;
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

}  // namespace tine
