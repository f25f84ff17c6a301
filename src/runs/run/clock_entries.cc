#include "runs/run/clock_entries.h"

#include <algorithm>

namespace tine {

LogEntry EmptyClockEntry(std::chrono::nanoseconds time) { return {{.kind = LogRequest::Kind::kClock}, {.time = time}}; }

void AddReading(std::chrono::nanoseconds later_by, std::uint64_t repeats, LogEntry& entry) {
  std::optional<Bytes>& bytes = entry.value.bytes;
  Append(bytes ? *bytes : bytes.emplace(), Encode(static_cast<std::uint64_t>(later_by.count()), repeats));
  ++entry.request.size;
}

Result<std::vector<ClockReading>> ReadingsIn(const LogEntry& entry) {
  const auto malformed = [] { return Fail(ErrorKind::kAbort, "readings of the clock in the input log are malformed"); };
  if (!entry.value.bytes) return malformed();
  std::vector<ClockReading> readings;
  std::uint64_t time = entry.value.time.count();
  for (Decoder decoder(*entry.value.bytes); !decoder.done();) {
    std::uint64_t later_by = 0;
    std::uint64_t repeats = 0;
    if (!decoder.Get(later_by) || !decoder.Get(repeats)) return malformed();
    readings.push_back({std::chrono::nanoseconds(time += later_by), repeats});
  }
  if (readings.empty() || readings.size() != entry.request.size) return malformed();
  std::ranges::reverse(readings);
  return readings;
}

}  // namespace tine
