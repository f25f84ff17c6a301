#include "tools/signals/wave.h"

namespace tine {

Result<TimeSpan> RecordWave(TaskTimeline& timeline, const ChosenModel& model, std::span<const Signal> signals,
                            std::optional<std::uint64_t> from, const When& to, WaveFile& file) {
  if (!to.time) TRY(timeline.CheckHasEnd());
  if (to.evaluation) TRY(CheckTimeHasMoved(to.time.value_or(0), *to.evaluation));
  std::optional<TimeSpan> covered;
  Sampler sampler(model, signals, from.value_or(0),
                  [&](const Sampler::Time& time, std::span<const std::uint32_t> changed) -> Result<> {
                    covered = {covered ? covered->from : time.time, time.time};
                    file.SetTime(time.time);
                    for (const std::uint32_t signal : changed) file.Change(signal, sampler.BytesOfSignal(signal));
                    return {};
                  });
  ReplayPlan plan = {.orders = {.until_evaluation = to.evaluation.value_or(probe::kNever),
                                .until_time = to.time.value_or(probe::kNever)},
                     .watched = sampler.watched(),
                     .on_log = std::bind_front(&Sampler::Add, &sampler)};
  Halt end;
  if (from) {
    end = TRY(timeline.Follow(*from, plan.orders.until_time, plan.watched, plan.on_log));
  } else {
    const std::uint64_t last = to.evaluation ? *to.evaluation : TRY(timeline.Find(to)).evaluation;
    plan.orders.sample_from_evaluation = last - std::min(last, kEvaluationsOfLastStretch);
    end = TRY(timeline.ReplayThrough(plan.orders.sample_from_evaluation, plan));
  }
  TRY(end.CheckHasTime());
  TRY(sampler.Finish());
  if (!covered) return Fail(ErrorKind::kBadInput, "the task had not evaluated the model by then");
  const std::uint64_t last_time = end.is_end_of_task() ? end.last_time() : plan.orders.until_time;
  if (from > last_time) return Fail(ErrorKind::kBadInput, "the task ended earlier, at time {}", last_time);
  if (last_time > covered->to) file.SetTime(covered->to = last_time);
  return *covered;
}

}  // namespace tine
