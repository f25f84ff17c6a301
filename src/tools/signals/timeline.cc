#include "tools/signals/timeline.h"

#include "base/threads.h"
#include "tools/replay/task_end.h"
#include "tools/signals/sampler.h"

namespace tine {
namespace {

using probe::kNever;
using Why = Halt::Why;

// Each costs a look. If the right one is not among them, the task is replayed again.
constexpr std::uint64_t kMostNearStops = 32;

}  // namespace

Result<std::unique_ptr<TaskTimeline>> TaskTimeline::Open(PastRun& past, const TaskId& task, bool counts_evaluations) {
  std::unique_ptr<PastTask> opened = TRY(PastTask::Open(past, task));
  const Program& program = *past.context().program;
  std::unique_ptr<TaskTimeline> timeline(
      new TaskTimeline(program, TRY(SignalProbe::Symbols::Of(program)), counts_evaluations));
  std::vector<Generation>& generations = timeline->generations_;
  generations.push_back({task, std::move(opened)});
  while (!generations.back().id.is_root()) {
    const std::uint64_t first =
        TRY(timeline->FirstEvaluationOf({generations.size() - 1, generations.back().task->starts()[0]}));
    if (first <= 1) break;
    const TaskId parent = generations.back().id.Parent();
    generations.push_back({parent, TRY(PastTask::Open(past, parent)), first - 1});
  }
  return timeline;
}

bool TaskTimeline::SoonPassesItsLog() {
  constexpr std::chrono::seconds kPatience(30);
  const PastTask& task = *generations_[0].task;
  if (task.past().saved().is_going() || !task.past().log().ChainOf(task.id()).Next()) return false;
  const std::stop_source stop;
  auto end = StartAsync([&] { return Replay({0, task.starts().back()}, {}, stop.get_token()); });
  const bool has_ended = end.wait_for(kPatience) == std::future_status::ready;
  stop.request_stop();
  end.wait();
  return has_ended;
}

Result<> TaskTimeline::CheckHasEnd() {
  const TaskId& id = generations_[0].id;
  if (TRY(HasEndedInRun(generations_[0].task->past(), id)) || SoonPassesItsLog()) return {};
  return Fail(ErrorKind::kBadInput, "task {} did not end in the run, and may never; give a time, with --time or --to",
              id.ToString());
}

PastTask& TaskTimeline::task_of(const TaskMoment& moment) const {
  return *std::ranges::find(generations_, moment.task, &Generation::id)->task;
}

Result<Halt> TaskTimeline::Sound(const TaskStretch& stretch, bool at_start) {
  const std::tuple key(stretch.generation, HashValues("start", stretch.start.checkpoint), at_start);
  std::shared_future<Result<Halt>> sounding = std::async(std::launch::deferred, [=, this] {
    return Replay(stretch, {.orders = {.stops_at_first_begin = true}, .ends_at_start = at_start});
  });
  {
    const MutexLock lock(mutex_);
    sounding = soundings_.emplace(key, sounding).first->second;
  }
  return sounding.get();
}

Result<std::uint64_t> TaskTimeline::FirstEvaluationOf(const TaskStretch& stretch) {
  return TRY(Sound(stretch, /*at_start=*/true)).evaluations_ended() + 1;
}

Result<std::uint64_t> TaskTimeline::FirstTimeOf(const TaskStretch& stretch) {
  const Halt halt = TRY(Sound(stretch, /*at_start=*/false));
  if (halt.is_end_of_task() || halt.simulation.is_exiting != 0) return kNever;
  if (halt.time < halt.highest_time) return FailAsTimeGoesBack(halt.highest_time, halt.time);
  return halt.time;
}

std::vector<TaskStretch> TaskTimeline::Stretches() const {
  std::vector<TaskStretch> all;
  for (std::size_t generation = generations_.size(); generation-- > 0;) {
    for (PastTask::Start& start : generations_[generation].task->starts())
      all.push_back({generation, std::move(start)});
  }
  return all;
}

Result<std::vector<TaskStretch>> TaskTimeline::CutAfterLast(
    const std::function<Result<bool>(const TaskStretch&)>& is_early,
    const std::function<bool(const TaskStretch&)>& guess) {
  std::vector<TaskStretch> all = Stretches();
  std::size_t early = 0, late = all.size();
  while (late > 1 && !guess(all[late - 1])) --late;
  for (std::size_t leap = 1; late - early > 1; leap *= 2) {
    const std::size_t tried = late - std::min(leap, (late - early) / 2);
    (TRY(is_early(all[tried])) ? early : late) = tried;
  }
  all.resize(early + 1);
  return all;
}

Result<std::vector<TaskStretch>> TaskTimeline::StretchesUntil(std::uint64_t time) {
  const auto is_early = [&](const TaskStretch& stretch) -> Result<bool> {
    if (time == kNever) return TRY(Sound(stretch, /*at_start=*/true)).simulation.is_exiting == 0;
    // If the time has gone back, a replay from the beginning would have stopped when it first passed `time`.
    const Halt halt = TRY(Sound(stretch, /*at_start=*/false));
    if (halt.is_end_of_task() || halt.simulation.is_exiting != 0) return false;
    if (counts_evaluations_ || halt.simulation.evaluations == 1) return halt.time <= time;
    return halt.knows_highest_time() && halt.highest_time <= time;
  };
  return CutAfterLast(is_early, [&](const TaskStretch& stretch) {
    return counts_evaluations_ || stretch.start.position.time.value_or(0) <= time;
  });
}

Result<Halt> TaskTimeline::Replay(const TaskStretch& from, ReplayPlan plan, const std::stop_token& stop) {
  const std::uint64_t until = plan.orders.until_evaluation;
  plan.orders.counts_evaluations |= counts_evaluations_;
  for (TaskStretch stretch = from;; stretch.start = generations_[--stretch.generation].task->starts()[0]) {
    const std::uint64_t last = generations_[stretch.generation].last_evaluation;
    if (stretch.generation + 1 < generations_.size() && generations_[stretch.generation + 1].last_evaluation == last)
      continue;
    plan.orders.until_evaluation = std::min(until, last);
    const Halt halt = TRY(ReplayWithProbe(*generations_[stretch.generation].task, stretch.start, symbols_, plan, stop));
    if (halt.why != Why::kEnd || until <= last) return halt;
  }
}

Result<std::vector<TaskStretch>> TaskTimeline::StretchesThrough(std::uint64_t evaluation) {
  const auto is_early = [&](const TaskStretch& stretch) -> Result<bool> {
    const Halt halt = TRY(Sound(stretch, /*at_start=*/true));
    return halt.evaluations_ended() < evaluation && halt.simulation.is_exiting == 0;
  };
  return CutAfterLast(is_early, [](const TaskStretch&) { return true; });
}

Result<std::vector<TaskStretch>> TaskTimeline::StretchesUpTo(const When& when) {
  return when.evaluation ? StretchesThrough(*when.evaluation) : StretchesUntil(when.time.value_or(kNever));
}

Result<Halt> TaskTimeline::ReplayThrough(std::uint64_t evaluation, const ReplayPlan& plan,
                                         const std::stop_token& stop) {
  return Replay(TRY(StretchesThrough(evaluation)).back(), plan, stop);
}

TaskMoment TaskTimeline::MomentAt(const Halt& halt) const {
  std::size_t generation = halt.is_end_of_task() ? 0 : generations_.size() - 1;
  while (generations_[generation].last_evaluation < halt.simulation.evaluations) --generation;
  return {generations_[generation].id, halt.simulation.evaluations, halt.time, halt.is_end_of_task()};
}

Result<TaskMoment> TaskTimeline::Find(const When& when, const Look& look, const std::stop_token& stop) {
  const bool has_none = ModelClassesOf(program_.elf()).value_or(abi::Range()).empty();
  const auto has_model = [&](const abi::Simulation& simulation) {
    return has_none || std::ranges::any_of(simulation.instances, [](const auto& each) { return each.latest != 0; });
  };
  return Visit(when, {}, has_model, look, stop);
}

Result<TaskMoment> TaskTimeline::Visit(const When& when, const Watched& watched, const Look& look) {
  const auto has_model = [&](const abi::Simulation& simulation) {
    return watched.model == nullptr || simulation.instances[watched.model_index].latest != 0;
  };
  return Visit(when, watched, has_model, look);
}

Result<TaskMoment> TaskTimeline::Visit(const When& when, const Watched& watched, const HasModel& has_model,
                                       const Look& look, const std::stop_token& stop) {
  if (!when.time) TRY(CheckHasEnd());
  const std::uint64_t time = when.time.value_or(kNever);
  const std::uint64_t inherited = generations_.size() > 1 ? generations_[1].last_evaluation : 0;
  const auto is_the_moment = [&](const Halt& end) {
    if (end.simulation.is_evaluating != 0) return true;
    return !when.time && (end.why != Why::kExit || end.simulation.evaluations == inherited) &&
           has_model(end.simulation);
  };
  std::optional<TaskMoment> moment;
  Result<> seen;
  ReplayPlan plan = {.orders = {.until_time = time, .near_time = time, .near_stops = kMostNearStops},
                     .watched = watched};
  plan.on_halt = [&](const HaltedTask& task) -> Result<> {
    if (task.why == Why::kNear || task.why == Why::kEnd || (task.is_end_of_task() && is_the_moment(task))) {
      moment = MomentAt(task);
      if (look) seen = look(task);
    }
    return {};
  };
  if (when.evaluation) plan.orders = {.until_evaluation = *when.evaluation};
  const Halt halt = TRY(Replay(TRY(StretchesUpTo(when)).back(), plan, stop));
  if (time != 0 && when.time) TRY(halt.CheckHasTime());
  const std::uint64_t evaluation = halt.evaluations_ended();
  if (!moment || (!moment->is_at_end && moment->evaluation != evaluation)) {
    if (evaluation == 0 && halt.is_end_of_task()) {
      return Fail(ErrorKind::kBadInput,
                  "the task has no simulated time: it evaluated no Verilated or SystemC model, and never called "
                  "tine::set_time");
    }
    if (evaluation == 0)
      return Fail(ErrorKind::kBadInput, "the task's first evaluation is later, at time {}", halt.time);
    if (!look && halt.ended_time) return MomentAt({Why::kEnd, {.evaluations = evaluation}, *halt.ended_time});
    plan.orders = {.until_evaluation = evaluation};
    if (TRY(ReplayThrough(evaluation, plan, stop)).why != Why::kEnd) {
      return Fail(ErrorKind::kAbort, "two replays of the task differ; try `tine replay`");
    }
  }
  TRY(seen);
  return *moment;
}

Result<Halt> TaskTimeline::Follow(std::uint64_t from, std::uint64_t to, const Watched& watched, const OnLog& on_log,
                                  const std::stop_token& stop, const std::optional<TaskStretch>& start) {
  ReplayPlan plan = {.orders = {.until_time = to, .near_time = from},
                     .watched = watched,
                     .on_log = on_log,
                     .takes_checkpoints = !start,
                     .needs_rising_time = true};
  const Halt halt = TRY(Replay(start ? *start : TRY(StretchesUntil(from)).back(), plan, stop));
  const bool ended_before =
      halt.is_end_of_task() && halt.simulation.is_evaluating == 0 && halt.ended_time.value_or(0) < from;
  if (halt.why != Why::kMissed && !ended_before) return halt;
  plan.orders = {.until_time = to, .sample_from_evaluation = halt.evaluations_ended()};
  return ReplayThrough(halt.evaluations_ended(), plan, stop);
}

}  // namespace tine
