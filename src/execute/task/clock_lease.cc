#include "execute/task/clock_lease.h"

#include <algorithm>

#include "abi/clock_lease.h"

namespace tine {
namespace {

using enum abi::Call;

constexpr abi::Call kQuickCalls[] = {kOpenOutbox, kWriteText,  kWriteFile,         kWriteOrAppend, kResizeFile,
                                     kReadFile,   kFileSize,   kRenameFile,        kLookUp,        kFindInput,
                                     kFree,       kDiscard,    kStoreZeros,        kRandom,        kPollTimer,
                                     kTakeAnswer, kPollTimers, kTakeProcessorTime, kTakeHeldTime};

// It may happen at any moment, and so cannot be the task's failure.
std::unexpected<Error> CountIsProtected() {
  return Fail(ErrorKind::kAbort, "a task has protected the page of Tine's own that counts its readings of the clock");
}

}  // namespace

Result<std::chrono::nanoseconds> ClockLease::Begin() {
  const ClockReading reading = TRY(host_.log().LeaseClock([this]() -> Result<std::uint64_t> {
    TRY(End());
    return repeats_;
  }));
  readings_at_start_ = TRY(CountReadings());
  if (!reading.repeats) {
    const ClockPace::Time now = std::chrono::steady_clock::now();
    const ClockPace::Duration lease = pace_.NextLease(now, std::exchange(repeats_, 0));
    if (lease.count() > 0) sandbox_.StopAt(due_ = now + lease);
  }
  TRY(AllowUpTo(due_ ? abi::kNoLimit : readings_at_start_ + reading.repeats.value_or(0)));
  return reading.time;
}

Result<> ClockLease::EndIfDue() { return due_ && std::chrono::steady_clock::now() >= *due_ ? End() : Result<>(); }

Result<> ClockLease::BeforeServing(abi::Call call) {
  return due_ && std::ranges::count(kQuickCalls, call) == 0 ? End() : Result<>();
}

// The task may have stored its count and not yet compared it. That reading is allowed either way.
Result<> ClockLease::End() {
  if (!due_) return {};
  const std::uint64_t readings = TRY(CountReadings());
  TRY(AllowUpTo(readings));
  repeats_ = readings - readings_at_start_;
  sandbox_.StopAt(due_ = std::nullopt);
  return {};
}

Result<std::uint64_t> ClockLease::CountReadings() const try {
  return TRY(guest_.Read<abi::ClockLease>(abi::kClockLease)).readings;
} catch (const TaskFault&) {
  return CountIsProtected();
}

Result<> ClockLease::AllowUpTo(std::uint64_t last) const try {
  return guest_.Write(abi::kClockLease + offsetof(abi::ClockLease, last_allowed), BytesOf(last));
} catch (const TaskFault&) {
  return CountIsProtected();
}

}  // namespace tine
