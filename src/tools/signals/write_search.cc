#include "tools/signals/write_search.h"

namespace tine {
namespace {

using probe::kNever;

constexpr std::uint64_t kMostStopsOfReplay = 1024;

// A flush changes the task, so a replay takes checkpoints only until its first. The search therefore leaps ahead with
// replays that end there, and then closes in from the checkpoints that those have left.
class WriteSearch {
 public:
  WriteSearch(TaskTimeline& timeline, const std::function<HasWritten()>& ask) : timeline_(timeline), ask_(ask) {}

  Result<std::optional<WriteMoment>> Run() && {
    TRY(SkipStretches());
    for (std::uint64_t leap = kMostStopsOfReplay; late_ == kNever; leap *= 4) {
      TRY(Scan(TRY(timeline_.StretchesThrough(early_ + leap)).back(), early_ + leap, /*stride=*/0));
    }
    if (evaluations_at_end_ == 0) return std::nullopt;
    // Most errors end their tests.
    if (const std::uint64_t last = late_ - 1; evaluations_at_end_ && last > early_) {
      TRY(Scan(TRY(timeline_.StretchesThrough(last)).back(), last, /*stride=*/1));
      if (early_ >= last) return found_;
    }
    TRY(SkipStretches());
    for (std::uint64_t stride = kNever; stride > 1;) {
      stride = (late_ - std::min(early_ + 1, late_)) / kMostStopsOfReplay + 1;
      // The time of the evaluation before the write may be needed.
      const std::uint64_t first = std::max<std::uint64_t>(early_, 1);
      TRY(Scan(TRY(timeline_.StretchesThrough(first)).back(), first, stride));
    }
    return found_;
  }

 private:
  Result<> SkipStretches() {
    const auto is_early = [&](const TaskStretch& stretch) -> Result<bool> {
      const std::uint64_t first = TRY(timeline_.FirstEvaluationOf(stretch));
      if (first > early_ && first < late_) TRY(Scan(stretch, first, /*stride=*/0));
      return first <= early_;
    };
    TRY(timeline_.CutAfterLast(is_early, [](const TaskStretch&) { return true; }));
    return {};
  }

  // Asks at evaluation `first` and at each `stride`th after it, or with 0 at no other.
  Result<> Scan(const TaskStretch& from, std::uint64_t first, std::uint64_t stride) {
    found_.reset();
    HasWritten has_written;
    ReplayPlan plan = {.orders = {.flush_evaluation = first, .flush_stride = stride}};
    plan.on_halt = [&](const HaltedTask& task) -> Result<> {
      if (task.why == Halt::Why::kStart) has_written = ask_();
      return {};
    };
    std::optional<std::uint64_t> time_before;
    plan.on_flushed = [&](const Halt& halt, const Inspector::Subject& task) -> Result<bool> {
      const std::uint64_t evaluation = halt.simulation.evaluations;
      const bool has_ended = halt.simulation.is_evaluating == 0;
      if (found_) return found_->is_last = false, true;
      if (!TRY(has_written(task))) {
        if (!has_ended) return false;
        early_ = std::max(early_, evaluation);
        time_before = halt.time;
        return stride == 0;
      }
      late_ = std::min(late_, evaluation);
      if (stride != 1) return true;
      found_ = has_ended ? WriteMoment{evaluation, halt.time, /*is_last=*/true}
                         : WriteMoment{evaluation - 1, time_before.value_or(halt.time)};
      return !has_ended;
    };
    const Halt end = TRY(timeline_.Replay(from, plan));
    if (!end.is_end_of_task()) return {};
    evaluations_at_end_ = end.simulation.evaluations;
    late_ = std::min(late_, end.evaluations_ended() + 1);
    return {};
  }

  TaskTimeline& timeline_;
  const std::function<HasWritten()>& ask_;
  std::uint64_t early_ = 0;                          // It had not been written as this one ended.
  std::uint64_t late_ = kNever;                      // It had as this one did, or the task ended first.
  std::optional<std::uint64_t> evaluations_at_end_;  // Once a replay has come to the task's end.
  std::optional<WriteMoment> found_;
};

}  // namespace

Result<std::optional<WriteMoment>> FindWrite(TaskTimeline& timeline, const std::function<HasWritten()>& ask) {
  return WriteSearch(timeline, ask).Run();
}

}  // namespace tine
