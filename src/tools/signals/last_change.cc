#include "tools/signals/last_change.h"

#include <unistd.h>

#include <fstream>

#include "base/affinity.h"
#include "base/wakeup.h"
#include "tools/signals/parallel_search.h"

namespace tine {
namespace {

using probe::kNever;

constexpr std::size_t kRecentStretches = 2;

// Of the whole host, at this instant.
std::size_t IdleCores() {
  std::ifstream load("/proc/loadavg");
  double average = 0;
  std::size_t running = 0;
  load >> average >> average >> average >> running;
  const std::size_t cores = sysconf(_SC_NPROCESSORS_ONLN);
  return cores - std::min(cores, running);
}

struct Sample : Sampler::Time {
  Bytes value;
};

// The latest values, each with the time from which it held. Joining two can undo the last change of the first, since
// a stretch may end among one time's evaluations. So it keeps one more than a change needs.
class LatestValues {
 public:
  void Add(const Sampler::Time& time, ByteView value) {
    Sampler::Time whole = time;
    if (!samples_.empty() && samples_.back().time == time.time) {
      whole = std::ranges::equal(samples_.back().value, value)
                  ? Sampler::Time(samples_.back())
                  : Sampler::Time{time.time, samples_.back().first_evaluation, time.last_evaluation};
      samples_.pop_back();
    }
    if (!samples_.empty() && std::ranges::equal(samples_.back().value, value)) return;
    if (samples_.size() < kKept) {
      samples_.emplace_back();
    } else {
      std::ranges::rotate(samples_, samples_.begin() + 1);
    }
    static_cast<Sampler::Time&>(samples_.back()) = whole;
    samples_.back().value.assign(value.begin(), value.end());
  }

  void Add(const LatestValues& later) {
    for (const Sample& sample : later.samples_) Add(sample, sample.value);
  }

  const std::vector<Sample>& samples() const { return samples_; }

 private:
  static constexpr std::size_t kKept = 3;
  std::vector<Sample> samples_;
};

Result<LatestValues> HistoryOf(TaskTimeline& timeline, std::span<const TaskStretch> from, const ChosenModel& model,
                               const Signal& signal, const When& when, const std::stop_token& stop) {
  LatestValues history;
  Sampler sampler(model, {&signal, 1}, 0, [&](const Sampler::Time& time, auto /*changed*/) -> Result<> {
    const ByteView stored = sampler.BytesOfSignal(0);
    signal.is_part_of_word() ? history.Add(time, ValueOf(signal, stored)) : history.Add(time, stored);
    return {};
  });
  const std::uint64_t first = TRY(timeline.FirstEvaluationOf(from[0]));
  // Checkpoints are ordered by ticks, which several may share.
  std::uint64_t last = when.evaluation.value_or(kNever);
  for (const TaskStretch& later : from.subspan(1)) last = std::min(last, TRY(timeline.FirstEvaluationOf(later)) - 1);
  const ReplayPlan plan = {.orders = {.until_evaluation = last,
                                      .until_time = when.evaluation ? kNever : when.time.value_or(kNever),
                                      .sample_from_evaluation = first},
                           .watched = sampler.watched(),
                           .samples_any_failure = !when.time,
                           .on_log = std::bind_front(&Sampler::Add, &sampler)};
  if (last < first) return history;
  const Halt end = TRY(timeline.Replay(from[0], plan, stop));
  TRY(end.CheckHasTime());
  if (end.simulation.evaluations > 0) TRY(sampler.Finish());
  return history;
}

// Has the processor watch the bytes that changed, through the evaluations in which they did.
Result<> FindStore(TaskTimeline& timeline, const ChosenModel& model, const Signal& signal, const Sampler::Time& time,
                   LastChange& change) {
  constexpr std::size_t kMostFrames = 32;
  constexpr std::size_t kStackBytesKept = 16 << 10;
  const std::size_t differs = std::ranges::mismatch(change.new_value, *change.old_value).in1 - change.new_value.begin();
  const std::size_t bit = signal.first_bit + 8 * differs +
                          std::countr_zero<std::uint8_t>(change.new_value[differs] ^ (*change.old_value)[differs]);
  std::optional<abi::Address> address;
  std::uint8_t byte = 0;
  std::optional<StackTop> top;
  abi::Address stack_begin = 0;
  Bytes stack;

  // Counting evaluations, it is "near" just before the first of them.
  const std::uint64_t before = time.first_evaluation - 1;
  ReplayPlan plan = {
      .orders = {
          .until_evaluation = time.last_evaluation, .near_time = before, .near_stops = 1, .counts_evaluations = true}};
  plan.on_halt = [&](const HaltedTask& task) -> Result<> {
    const bool is_due =
        task.why == Halt::Why::kNear || (task.why == Halt::Why::kStart && task.evaluations_ended() >= before);
    if (task.why == Halt::Why::kStart) address.reset();
    if (is_due && !address) {
      const Result<abi::Address> first =
          model.model == nullptr ? signal.offset : task.AddressIn(*model.model, model.index, signal.offset);
      if (!first || !task.memory(*first + bit / 8, {&byte, 1})) return {};
      address = *first + bit / 8;
      task.tracer.SetWatches({{{*address, *address + 1}}});
    }
    if (task.why != Halt::Why::kStore || !address) return {};
    const std::uint8_t was = byte;
    TRY(task.memory(*address, {&byte, 1}));
    if (((was ^ byte) >> bit % 8 & 1) == 0) return {};
    top = StackTopOf(task.tracer.registers().values, /*after_instruction=*/true);
    change.is_in_evaluation = task.simulation.is_evaluating != 0;
    stack_begin = task.tracer.registers()[REG_RSP];
    stack.assign(kStackBytesKept, 0);
    std::ignore = task.memory(stack_begin, stack);  // As much as there is.
    return {};
  };
  TRY(timeline.ReplayThrough(before, plan));
  if (top) change.store = Backtrace(timeline.program(), *top, ReaderOfCopy(stack_begin, stack), kMostFrames);
  return {};
}

}  // namespace

Result<LastChange> FindLastChange(TaskTimeline& timeline, const ChosenModel& model, const Signal& signal,
                                  const When& when) {
  constexpr std::uint64_t kMostBytes = abi::kMiB;
  if (signal.size_bytes > kMostBytes)
    return Fail(ErrorKind::kBadInput, "{} has more than 1 MiB; name a part of it", signal.name);
  if (!when.time) TRY(timeline.CheckHasEnd());
  if (when.evaluation) TRY(CheckTimeHasMoved(when.time.value_or(0), *when.evaluation));
  const std::vector<TaskStretch> stretches = TRY(timeline.StretchesUpTo(when));
  std::vector<LatestValues> histories(stretches.size());  // The latest first. Each in turn takes in the one before it.
  LatestValues* found = nullptr;
  // Most changes are recent. So until the last stretches have been searched, the others get only cores that are idle.
  const std::size_t at_once = std::max(kRecentStretches, IdleCores());
  std::stop_source is_not_recent;
  const auto work = [&](std::size_t i, const std::stop_token& stop) -> Result<> {
    const std::stop_callback on_stop(stop, [&] { is_not_recent.request_stop(); });
    while (i >= at_once && Sleep(std::chrono::hours(1), is_not_recent.get_token())) continue;
    if (stop.stop_requested()) return {};
    histories[i] = TRY(HistoryOf(timeline, std::span(stretches).last(i + 1), model, signal, when, stop));
    return {};
  };
  TRY(SearchInOrder(stretches.size(), CoresOfThisThread().size(), work, [&](std::size_t i) -> Result<bool> {
    if (found != nullptr) histories[i].Add(*found);
    found = &histories[i];
    if (found->samples().size() > 1) return true;
    if (i + 1 == kRecentStretches) is_not_recent.request_stop();
    return false;
  }));
  const std::vector<Sample>& samples = found->samples();
  if (samples.empty())
    return Fail(ErrorKind::kBadInput, "the task had evaluated nothing by then, so {} has no history", signal.name);
  LastChange change = {.time = samples.back().time,
                       .first_evaluation = samples.back().first_evaluation,
                       .last_evaluation = samples.back().last_evaluation,
                       .new_value = samples.back().value};
  if (samples.size() == 1) return change;
  change.old_value = samples.end()[-2].value;
  if (signal.base != Signal::Base::kTrace) TRY(FindStore(timeline, model, signal, samples.back(), change));
  return change;
}

}  // namespace tine
