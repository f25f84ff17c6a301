#pragma once

#include "tools/signals/timeline.h"

namespace tine {

struct Match {
  static Match At(const TaskMoment& moment) {
    return {.evaluation = {.number = moment.evaluation, .time = moment.time}, .is_at_end = moment.is_at_end};
  }

  probe::Evaluation evaluation;
  bool is_at_end = false;  // The task ends within it.
};

// Both find a time after whose last evaluation `watched.condition` is true, as a waveform would show it: the nearest
// one after `from`, or before. They search the nearest two stretches alone, and the rest on all of this host's cores.
Result<std::optional<Match>> FindNextMatch(TaskTimeline& timeline, const Watched& watched, probe::Evaluation from,
                                           const std::stop_token& stop);
Result<std::optional<Match>> FindLastMatch(TaskTimeline& timeline, const Watched& watched, probe::Evaluation from,
                                           const std::stop_token& stop);

}  // namespace tine
