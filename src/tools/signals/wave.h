#pragma once

#include "tools/signals/sampler.h"
#include "tools/signals/timeline.h"
#include "tools/signals/wave_file.h"

namespace tine {

// Two make a cycle in most benches.
inline constexpr std::uint64_t kEvaluationsOfLastStretch = 20'000;

struct TimeSpan {
  std::uint64_t from = 0;
  std::uint64_t to = 0;
};

// Gives `file` the signals' values from `from` to `to` or the task's end, and returns the times that it then covers.
// Without `from`, that is the last stretch before then.
Result<TimeSpan> RecordWave(TaskTimeline& timeline, const ChosenModel& model, std::span<const Signal> signals,
                            std::optional<std::uint64_t> from, const When& to, WaveFile& file);

}  // namespace tine
