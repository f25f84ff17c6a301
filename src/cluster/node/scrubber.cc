#include "cluster/node/scrubber.h"

#include <spdlog/spdlog.h>

#include "base/wakeup.h"
#include "net/deadline.h"
#include "runs/run/run_id.h"

namespace tine {
namespace {

using namespace std::chrono_literals;

// From the start of one pass to the next, so that a small vault is not read without a break.
constexpr auto kLeastPassInterval = 10s;
// Scrubbing takes a twentieth of a core. A large vault's pass takes hours, and this adds little to that.
constexpr auto kRestWhileBusy = 10min;

}  // namespace

Scrubber::Scrubber(Vault& vault, SharedLogReplica& logs, std::uint64_t bytes_per_second, std::function<bool()> is_busy)
    : vault_(vault),
      logs_(logs),
      bytes_per_second_(bytes_per_second),
      is_busy_(std::move(is_busy)),
      scrub_(vault),
      last_pass_(scrub_.last_pass()),
      thread_(std::bind_front(&Scrubber::Run, this)) {}

std::chrono::milliseconds Scrubber::pass_age() const { return std::max(WallClock() - last_pass_.load(), 0ms); }

void Scrubber::Run(const std::stop_token& stop) {
  rested_ = After(kRestWhileBusy - pass_age());
  for (Deadline next = After(kLeastPassInterval); Sleep(next - After(0s), stop);) {
    next = After(kLeastPassInterval);
    if (!vault_.state()) continue;
    const Result<> finished = !Passed(rested_) && is_busy_() ? ScrubLogs(stop) : FinishPass(stop);
    if (finished || stop.stop_requested()) continue;
    ++errors_;
    spdlog::error("cannot scrub: {}", finished.error().message);
  }
}

Result<> Scrubber::FinishPass(const std::stop_token& stop) {
  // A pass over a large vault takes days, and an input log is needed for hours at most.
  Deadline logs_due;
  for (VaultScrub::Step step; !step.ended_pass;) {
    if (Passed(logs_due)) {
      const Deadline start = After(0s);
      TRY(ScrubLogs(stop));
      logs_due = After(kLeastPassInterval + (After(0s) - start));
    }
    step = TRY(scrub_.Advance());
    TRY(Pace(step.bytes, stop));
  }
  last_pass_ = scrub_.last_pass();
  rested_ = After(kRestWhileBusy);
  ++passes_;
  return {};
}

// A lead moves its log only when a replica starts a new life, so damage to one makes the vault fail.
Result<> Scrubber::ScrubLogs(const std::stop_token& stop) {
  for (const auto& [name, size] : logs_.With([](LogReplica& logs) { return logs.ListOpen(); })) {
    for (std::uint64_t offset = 0; offset < size;) {
      const Result<std::uint64_t> bytes = logs_.With([&](LogReplica& logs) { return logs.Scrub(name, offset); });
      if (!bytes)
        vault_.MarkFailed(fmt::format("the input log of run {}: {}", ToString(name.run), bytes.error().message));
      if (TRY(bytes) == 0) break;
      offset += *bytes;
      TRY(Pace(*bytes, stop));
    }
  }
  return {};
}

Result<> Scrubber::Pace(std::uint64_t bytes, const std::stop_token& stop) {
  bytes_ += bytes;
  const Deadline now = After(0s);
  // The time that the reading took counts, but a rest earns no burst.
  const auto time = std::chrono::microseconds(bytes * 1'000'000 / bytes_per_second_);
  paced_ = std::max(paced_ + time, now);
  if (paced_ > now ? Sleep(paced_ - now, stop) : !stop.stop_requested()) return {};
  return Fail(ErrorKind::kCancelled, "stopped");
}

}  // namespace tine
