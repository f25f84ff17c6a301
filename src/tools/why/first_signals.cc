#include "tools/why/first_signals.h"

#include <ranges>

#include "tools/signals/parting.h"
#include "tools/signals/signal_names.h"
#include "tools/signals/task_signals.h"

namespace tine {
namespace {

constexpr std::size_t kMostSignals = 100;

struct Side {
  std::unique_ptr<PastRun> past;
  std::unique_ptr<TaskTimeline> timeline;
  std::unique_ptr<TaskSignals> signals;
};

Result<Side> Open(SavedRun& saved, const TaskId& task, bool counts_evaluations) {
  Side side = {TRY(PastRun::Open(saved))};
  side.timeline = TRY(TaskTimeline::Open(*side.past, saved.TaskNamed(task), counts_evaluations));
  side.signals = std::make_unique<TaskSignals>(*side.timeline);
  return side;
}

void AddNotes(const Parting& parting, Diagnosis& diagnosis) {
  if (!parting.unsettled.empty()) {
    diagnosis.notes.push_back(
        fmt::format("signals such as {} differ within the evaluation in which the test ends, but may not have settled",
                    parting.unsettled.front()));
  }
  if (parting.differences.empty()) {
    diagnosis.notes.push_back(
        fmt::format("none of the {} signals that both models have differs while both tests run", parting.compared));
    return;
  }
  if (parting.time == 0) {
    diagnosis.notes.emplace_back(
        "they differ from the start, which random first values alone can cause; `tine diff --from` skips the reset");
  }
  if (!parting.left_out.empty()) {
    diagnosis.notes.push_back(fmt::format("large memories such as {} were not compared, and may have differed earlier",
                                          parting.left_out.front()));
  }
  if (!parting.uncompared.empty()) {
    diagnosis.notes.push_back(fmt::format("signals such as {}, which the models do not have alike, were not compared",
                                          parting.uncompared.front()));
  }
  if (parting.differences.size() > 1 && parting.differences.back().drive_rank == 0)
    diagnosis.notes.emplace_back("the signals are in order of name, since the program does not say which drives which");
}

Result<> Compare(RunService& service, const Trial& good, const Trial& bad, bool counts_evaluations,
                 Diagnosis& diagnosis) {
  const std::unique_ptr<SavedRun> bad_run = TRY(SavedRun::Open(service, *bad.run));
  const std::unique_ptr<SavedRun> good_run = TRY(SavedRun::Open(service, *good.run, bad_run.get()));
  if (const Result<RtlDesign> design = ReadDesign(TRY(PastRun::Open(*bad_run))->context().program->elf());
      !design || design->models.empty()) {
    return {};
  }
  // The past of the test that passes includes its boot.
  const bool is_boot = HasFailedBoot(bad_run->manifest().Summary());
  const Side one = TRY(Open(*bad_run, is_boot ? TaskId::Root() : bad.test->task, counts_evaluations));
  const Side other = TRY(Open(*good_run, good.test->task, counts_evaluations));
  const std::array tests = {ComparedTest{*one.timeline, TRY(one.signals->ModelWith("", {}))},
                            ComparedTest{*other.timeline, TRY(other.signals->ModelWith("", {}))}};
  Parting parting = TRY(FindParting(tests, "", 0, /*are_one_execution=*/false, [](std::uint64_t) {}));
  parting.PutDriversFirst();
  AddNotes(parting, diagnosis);
  if (parting.differences.empty()) return {};
  diagnosis.time = parting.time;
  diagnosis.signal_count = parting.differences.size();
  const RtlModel& model = *tests[0].model.model;
  for (const Parting::Difference& difference : parting.differences | std::views::take(kMostSignals)) {
    const Result<Signal> signal = FindSignal(model, difference.signal);
    diagnosis.signals.push_back(
        {difference.signal, difference.values[1], difference.values[0], signal ? AssignmentsTo(model, *signal) : ""});
  }
  if (counts_evaluations) diagnosis.notes.emplace_back("the time is a count of evaluations, as with --evaluations");
  return {};
}

}  // namespace

void AddFirstSignals(RunService& service, const Trial& good, const Trial& bad, Diagnosis& diagnosis) {
  const Result<> by_time = Compare(service, good, bad, /*counts_evaluations=*/false, diagnosis);
  if (by_time || Compare(service, good, bad, /*counts_evaluations=*/true, diagnosis)) return;
  diagnosis.notes.push_back("their signals could not be compared: " + by_time.error().message);
}

}  // namespace tine
