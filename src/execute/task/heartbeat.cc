#include "execute/task/heartbeat.h"

#include <cstdlib>
#include <utility>

namespace tine {

std::optional<Heartbeat::Duration> Heartbeat::FixedBeat() {
  static const char* const kText = std::getenv("TINE_HEARTBEAT_US");  // NOLINT(concurrency-mt-unsafe)
  if (kText == nullptr) return std::nullopt;
  return std::chrono::microseconds(std::strtoul(kText, nullptr, 10));
}

Heartbeat::Verdict Heartbeat::Ask(Duration elapsed, Duration used, const std::function<bool()>& has_backlog) {
  if (fixed_) return Verdict::kPromote;
  if (std::exchange(has_switched_, false)) used_at_last_switch_ = used;
  if (used - used_at_last_switch_ >= kLongestTask) return Verdict::kTaskIsLong;
  if (used >= kLongestWithBacklog || elapsed >= kLongestWait) return Verdict::kPromote;
  due_ = elapsed + kPeriod;
  return used < kPeriod * 2 / 3 || has_backlog() ? Verdict::kGoOn : Verdict::kPromote;
}

}  // namespace tine
