#include "tools/signals/last_time.h"

#include "base/threads.h"

namespace tine {
namespace {

using Clock = std::chrono::steady_clock;
using Values = std::vector<Bytes>;

// Verilator calls it for $stop, $fatal and a failed assertion. It returns if the limit on errors is higher.
constexpr std::string_view kStopSymbol = "_Z10VL_STOP_MT";

struct Sample {
  Values values;
  bool is_whole = false;  // Its evaluation has ended.
};

Result<Sample> SampleAt(const ComparedTest& test, std::span<const Signal> signals, std::uint64_t evaluation,
                        bool passes_stops, const std::stop_token& stop) {
  Sampler sampler(test.model, signals, 0, [](const Sampler::Time&, auto /*changed*/) { return Result<>(); });
  ReplayPlan plan = {.orders = {.until_evaluation = evaluation},
                     .watched = sampler.watched(),
                     .on_log = std::bind_front(&Sampler::Add, &sampler),
                     .takes_checkpoints = !passes_stops};
  plan.on_halt = [&](const HaltedTask& task) -> Result<> {
    if (!passes_stops || task.why != Halt::Why::kStart) return {};
    for (const ElfFile::Symbol& symbol : test.timeline.program().elf().symbols) {
      constexpr std::array<std::uint8_t, 1> kReturn = {0xc3};
      if (symbol.name.starts_with(kStopSymbol) && test.timeline.program().IsCode(symbol.address))
        task.tracer.ReplaceCode(symbol.address, kReturn);
    }
    return {};
  };
  Sample sample = {.is_whole = !TRY(test.timeline.ReplayThrough(evaluation, plan, stop)).is_end_of_task()};
  TRY(sampler.Finish());
  for (std::uint32_t i = 0; i < signals.size(); ++i) sample.values.push_back(ToBytes(sampler.BytesOfSignal(i)));
  return sample;
}

struct Side {
  Values values;                  // After the evaluation, or where the test ended within it.
  std::optional<Values> settled;  // After it, had the test not stopped. Nothing if that cannot be told.

  bool is_settled(std::size_t signal) const { return settled && (*settled)[signal] == values[signal]; }
};

Result<Side> SideAt(const ComparedTest& test, std::span<const Signal> signals, std::uint64_t evaluation) {
  const Clock::time_point began = Clock::now();
  const Sample sample = TRY(SampleAt(test, signals, evaluation, /*passes_stops=*/false, {}));
  if (sample.is_whole) return Side{sample.values, sample.values};
  // What follows a $fatal may never end.
  const Clock::duration patience = std::chrono::seconds(30) + 4 * (Clock::now() - began);
  const std::stop_source stop;
  auto going_on = StartAsync([&] { return SampleAt(test, signals, evaluation, true, stop.get_token()); });
  going_on.wait_for(patience);
  stop.request_stop();
  const Result<Sample> whole = going_on.get();
  return Side{sample.values, whole && whole->is_whole ? std::optional(whole->values) : std::nullopt};
}

}  // namespace

Result<> CompareLastTime(const std::array<ComparedTest, 2>& tests, const std::array<std::vector<Signal>, 2>& signals,
                         Parting& parting) {
  const std::uint64_t time = parting.time.value_or(0);
  std::array<std::uint64_t, 2> earlier = {};  // Evaluations.
  std::array<std::uint64_t, 2> counts = {};   // Of those at that time.
  for (const std::size_t side : {0, 1}) {
    const Result<TaskMoment> before = time == 0 ? TaskMoment() : tests[side].timeline.Find({time - 1});
    const Result<TaskMoment> last = tests[side].timeline.Find({time});
    // That is the error if it has no evaluation so early.
    if (!before && before.error().kind != ErrorKind::kBadInput) return std::unexpected(before.error());
    if (!last) return last.error().kind == ErrorKind::kBadInput ? Result<>() : std::unexpected(last.error());
    earlier[side] = before ? before->evaluation : 0;
    counts[side] = last->evaluation - earlier[side];
  }
  std::uint64_t count = probe::kNever;
  for (const std::size_t side : {0, 1}) {
    if (parting.ends_then[side]) count = std::min(count, counts[side]);
  }
  std::array<Side, 2> sides;
  for (const std::size_t side : {0, 1}) {
    sides[side] = TRY(SideAt(tests[side], signals[side], earlier[side] + std::min(count, counts[side])));
  }

  parting.differences.clear();
  for (std::size_t i = 0; i < signals[0].size(); ++i) {
    if (sides[0].values[i] == sides[1].values[i]) continue;
    if (sides[0].is_settled(i) && sides[1].is_settled(i)) {
      const auto text = [&](std::size_t side) { return FormatSignal(signals[side][i], sides[side].values[i]); };
      parting.differences.push_back({signals[0][i].name, {text(0), text(1)}, signals[0][i].variable->drive_rank});
    } else if (!sides[0].settled || !sides[1].settled || (*sides[0].settled)[i] != (*sides[1].settled)[i]) {
      parting.unsettled.push_back(signals[0][i].name);
    }
  }
  if (!parting.differences.empty()) return {};
  const bool end_together = parting.ends_then[0] && parting.ends_then[1];
  if (end_together && counts[0] == counts[1] && sides[0].values == sides[1].values) parting.time.reset();
  const bool is_second_shorter =
      counts[1] < counts[0] || (counts[1] == counts[0] && sides[1].settled != sides[1].values);
  parting.ends_first = (end_together ? is_second_shorter : parting.ends_then[1]) ? 1 : 0;
  return {};
}

}  // namespace tine
