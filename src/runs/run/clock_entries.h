// Leased readings of the clock, many to an entry of the input log. docs/formats/run.md has the format.
#pragma once

#include <vector>

#include "execute/task/host.h"
#include "runs/run/input_log.h"

namespace tine {

// An entry whose first reading will be of that time.
LogEntry EmptyClockEntry(std::chrono::nanoseconds time);
// `later_by` is the time since the entry's last reading.
void AddReading(std::chrono::nanoseconds later_by, std::uint64_t repeats, LogEntry& entry);

// The last comes first. There is at least one.
Result<std::vector<ClockReading>> ReadingsIn(const LogEntry& entry);

}  // namespace tine
