#include "compute/engine/save_task.h"

#include "compute/engine/answer.h"
#include "compute/engine/driver.h"
#include "runs/run/kept_checkpoints.h"

namespace tine::engine {
namespace {

// A quicker task that is no test and writes to no file is run again for less than it costs to save it.
constexpr schedule::Duration kShortestWorthSaving = std::chrono::milliseconds(250);
// Half of the hundredth that checkpoints may cost is left for saving them.
constexpr SeriesKeeper::Pace kOwnPace = {.shortest_interval = kShortestKeptIfFailed, .time_per_cost = 200};

class SiteRun final : public LocalRun {
 public:
  SiteRun(Driver& driver, std::shared_ptr<Site> site) : driver_(driver), site_(std::move(site)) {}

  Result<Blob> Get(const Ref& ref) override {
    if (site_->ended.stop_requested()) return Fail(ErrorKind::kCancelled, "the run has ended");
    if (std::optional<Blob> blob = site_->cache->Find(ref.hash)) return *std::move(blob);
    return Fail(ErrorKind::kNotFound, "blob {} is not in the cache", ref.hash.Hex());
  }

  std::optional<NodeId> lead() const override {
    if (site_->ended.stop_requested()) return std::nullopt;
    const auto ticket = driver_.Tell([&](schedule::Scheduler& scheduler) { return scheduler.ticket(site_->run); });
    return ticket ? std::optional(ticket->lead) : std::nullopt;
  }

 private:
  Driver& driver_;
  const std::shared_ptr<Site> site_;
};

}  // namespace

void SaveIfWorthIt(Driver& driver, const std::shared_ptr<Site>& site, const TaskSpec& spec, const TaskResult& result,
                   const schedule::Answer& answer, schedule::Duration took) {
  if (!spec.fork || answer.needs_heap || (!WritesToFiles(result) && !result.test && took < kShortestWorthSaving))
    return;
  const TaskId id = spec.id();
  // A list's other tasks sum the coverage. That must not expire, since making it again would run every test.
  const bool is_test = result.test || !site->context->job.tests;
  EndedTask task{.run = site->run, .passed = is_test && result.outcome == Outcome::kOk && !result.conflict};
  for (const auto* files : {&result.files, &result.appended}) {
    for (const auto& [name, file] : *files) {
      if (file.maker == id && file.contents.size > 0) task.files.push_back(file.contents);
    }
  }
  for (const TextPiece& piece : result.transcript.text) {
    if (const Ref* ref = piece.text.ref(); ref != nullptr && ref->origin == id) task.text.push_back(ref->hash);
  }
  // Of a deeper task, only the blobs can be used again.
  if (id.depth() > 1 && task.files.empty() && task.text.empty()) return;
  task.local = std::make_shared<SiteRun>(driver, site);
  task.finished = schedule::FinishedOf(spec, answer, took);
  task.result = FileOf(answer);
  driver.services().SaveTask(std::move(task));
}

KeptSeries::KeptSeries(const std::filesystem::path& folder, CheckpointKeeper* leader)
    : series_(folder), keeper_(series_, kOwnPace) {
  if (leader != nullptr) keeper_.Follow(*leader);
}

void KeptSeries::SaveIfWorthIt(Driver& driver, const std::shared_ptr<Site>& site, const TaskId& task,
                               const TaskResult& result) const {
  driver.checkpoints().Charge(keeper_.added_cost());
  CheckpointSeries::Ranking ranking = series_.Rank();
  if (ranking.checkpoints.empty() || result.outcome == Outcome::kNeedsHeap) return;
  const bool passed = result.outcome == Outcome::kOk && !result.conflict;
  const auto local = std::make_shared<SiteRun>(driver, site);
  CheckpointsToKeep offered{.task = task, .own_blobs = local, .ranking = std::move(ranking)};
  offered.budget_bytes = CheckpointBudgetBytes(offered.work(), passed);
  if (offered.budget_bytes == 0) return;
  for (const auto& [name, file] : result.files) {
    if (file.maker == task && file.contents.size >= kChunkBytes) offered.outputs.push_back(file.contents);
  }
  driver.services().SaveCheckpoints({.run = site->run,
                                     .local = local,
                                     .passed = passed,
                                     .offered = std::make_shared<CheckpointsToKeep>(std::move(offered))});
}

}  // namespace tine::engine
