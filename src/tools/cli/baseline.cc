#include "tools/cli/baseline.h"

#include "base/quoted.h"
#include "runs/run/run_id.h"
#include "tools/cli/open_service.h"
#include "tools/report/test_groups.h"

namespace tine {
namespace {

Result<RunSummary> FindRun(RunService& service, const std::string& word) {
  return TRY(service.Describe(TRY(ResolveRun(service, word)))).Summary();
}

// A run of an earlier release has no place.
bool IsSameBench(const RunSummary& one, const RunSummary& other) {
  return one.name == other.name && (one.place == other.place || one.place == 0 || other.place == 0);
}

// Of the job's finished runs before that time, oldest first: the last, or all of them if it has only a default name.
Result<std::vector<RunSummary>> ListLastRuns(RunService& service, const RunSummary& run, LastRuns::Time before) {
  const RunService::Wanted wanted = run.place == 0 ? RunService::Wanted{.last_before = {{run.job_key(), before}}}
                                                   : RunService::Wanted{.user = run.user, .name = run.name};
  std::vector<RunSummary> runs = TRY(service.ListSome(wanted)).runs;
  std::erase_if(runs, [&](const RunSummary& other) {
    return other.job_key() != run.job_key() || !IsFinished(other.status) || other.submit_time >= before;
  });
  std::ranges::sort(runs, {}, &RunSummary::submit_time);
  return runs;
}

// Another bench may have the same place, from a folder of its own.
const RunSummary& LastOf(const std::vector<RunSummary>& earlier, const RunSummary& run) {
  const auto own = std::ranges::find(earlier.rbegin(), earlier.rend(), run.origin, &RunSummary::origin);
  return own == earlier.rend() ? earlier.back() : *own;
}

// That run, or the last before it, unless runs that have an answer and no gate lie between.
Result<std::optional<RunSummary>> FindFailedGate(RunService& service, const RunSummary& run, RunSummary last) {
  while (!last.is_gate && !IsAnswer(last.status)) {
    const std::vector<RunSummary> earlier = TRY(ListLastRuns(service, run, last.submit_time));
    if (earlier.empty()) return std::nullopt;
    last = LastOf(earlier, run);
  }
  return last.is_gate && last.status != RunStatus::kOk ? std::optional(std::move(last)) : std::nullopt;
}

}  // namespace

Result<Baseline> Baseline::Find(RunService& service, const std::optional<std::string>& word) {
  Baseline baseline;
  if (!word) return baseline;
  if (word->empty()) return Fail(ErrorKind::kBadInput, "--baseline is empty; give a night's name or a run's id");
  Result<std::vector<RunSummary>> night = ResolveNight(service, *word);
  if (!night && night.error().kind != ErrorKind::kNotFound) return std::unexpected(night.error());
  baseline.is_night_ = night.has_value();
  if (night) {
    baseline.runs_ = *std::move(night);
  } else if (const Result<RunSummary> run = FindRun(service, *word)) {
    baseline.runs_ = {*run};
  } else if (run.error().kind == ErrorKind::kNotFound || run.error().kind == ErrorKind::kBadInput) {
    return Fail(ErrorKind::kNotFound, "--baseline {} names no night, and not one run: {}", Quoted(*word),
                run.error().message);
  } else {
    return std::unexpected(run.error());
  }
  std::erase_if(baseline.runs_, [](const RunSummary& run) { return !IsFinished(run.status); });
  if (!baseline.runs_.empty()) return baseline;
  return Fail(ErrorKind::kBadInput, "--baseline {} is still going; wait for it, or give an earlier one", Quoted(*word));
}

void Baseline::Apply(RunSummary& run, bool is_alone) const {
  if (runs_.empty()) return;
  if (!is_night_) {
    if (is_alone || IsSameBench(runs_.front(), run)) run.baseline = runs_.front().id;
    return;
  }
  std::vector<const RunSummary*> others;
  for (const RunSummary& other : runs_) {
    if (IsSameBench(other, run) && other.id != run.id) others.push_back(&other);
  }
  run.baseline = RunId{};
  if (others.empty()) return;
  // The night is its first user's, and whoever adds a run to it later may be trying a change.
  const auto likeness = [&](const RunSummary* other) {
    return std::tuple(other->choice == run.choice || other->choice.empty(), other->user == run.user,
                      other->user == others.front()->user, other->origin == run.origin,
                      !other->is_gate || other->status == RunStatus::kOk, IsAnswer(other->status), other->submit_time);
  };
  const RunSummary& best = **std::ranges::max_element(others, {}, likeness);
  // Two benches may each have been submitted from its own folder. If this is from a third, nothing says which it is.
  const auto is_rival = [&](const RunSummary* other) {
    return other->user == best.user && other->origin != best.origin;
  };
  if (best.origin == run.origin || std::ranges::none_of(others, is_rival)) run.baseline = best.id;
}

Result<std::optional<RunId>> Baseline::ChooseFor(RunService& service, const RunSpec& spec) const {
  RunSummary run = RunSummary::Of({}, spec, RunStatus::kQueued, /*acknowledged=*/false, {});
  run.user = service.OwnUser().value_or(run.user);
  Apply(run, /*is_alone=*/true);
  if (run.baseline || !spec.is_gate) return run.baseline;

  const std::vector<RunSummary> earlier = TRY(ListLastRuns(service, run, LastRuns::Time::max()));
  if (earlier.empty()) return std::nullopt;
  const RunSummary& latest = LastOf(earlier, run);
  const std::optional<RunSummary> gate = TRY(FindFailedGate(service, run, latest));
  if (!gate) return latest.id == earlier.back().id ? std::nullopt : std::optional(latest.id);
  const RunSummary& last = *gate;
  Result<RunTests> tried = ReadUnpassedTests(service, last);
  const bool was_let_through = last.status == RunStatus::kFailed && tried && !tried->tests.empty() &&
                               MarkNewFailures(service, {&*tried, 1}) && HasNothingNew(tried->tests);
  return was_let_through ? last.id : last.baseline;
}

}  // namespace tine
