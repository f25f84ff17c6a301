#include "tools/cli/baseline.h"

#include "base/quoted.h"
#include "runs/run/run_id.h"
#include "tools/cli/open_service.h"

namespace tine {
namespace {

Result<RunSummary> FindRun(RunService& service, const std::string& word) {
  return TRY(service.Describe(TRY(ResolveRun(service, word)))).Summary();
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
    if (is_alone || runs_.front().name == run.name) run.baseline = runs_.front().id;
    return;
  }
  const auto likeness = [&](const RunSummary& other) {
    return std::tuple(other.choice == run.choice || other.choice.empty(), IsAnswer(other.status),
                      other.user == run.user, other.submit_time);
  };
  const RunSummary* best = nullptr;
  for (const RunSummary& other : runs_) {
    if (other.name != run.name || other.id == run.id) continue;
    if (best == nullptr || likeness(other) > likeness(*best)) best = &other;
  }
  run.baseline = best == nullptr ? RunId{} : best->id;
}

}  // namespace tine
