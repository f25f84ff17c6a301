#include "compute/engine/save_task.h"

#include "compute/engine/answer.h"
#include "compute/engine/driver.h"
#include "compute/engine/saved_answers.h"
#include "runs/run/cancellations.h"
#include "runs/run/kept_checkpoints.h"

namespace tine::engine {
namespace {

// A quicker task that has little to show is run again for less than it costs to save it.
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

// A list's other tasks sum the coverage. That must not expire, since making it again would run every test.
bool MayExpire(const TaskResult& result, bool is_of_list) {
  return (result.test || !is_of_list) && result.outcome == Outcome::kOk && !result.conflict;
}

// The files and text of that result, by the task that made them. It has an entry for the task itself.
std::map<TaskId, EndedTask> SplitByMaker(const schedule::Finished& finished, const TaskResult& result) {
  std::map<TaskId, EndedTask> tasks;
  for (const auto* files : {&result.files, &result.appended}) {
    for (const auto& [name, file] : *files) {
      if (file.contents.size > 0) tasks[file.maker].files.push_back(file.contents);
    }
  }
  for (const TextPiece& piece : result.transcript.text) {
    if (const Ref* ref = piece.text.ref()) tasks[ref->origin].text.push_back(ref->hash);
  }
  EndedTask& own = tasks[finished.task];
  for (auto& [id, task] : tasks) {
    task.finished.task = id;
    if (id != finished.task && finished.task.depth() == 1) own.parts.push_back(id);
  }
  own.finished = finished;
  own.result = FileOf(std::get<schedule::Answer>(finished.ending));
  return tasks;
}

Result<> Fetch(const EndedTask& task, BlobSource& reader) {
  const TaskId& origin = task.finished.task;
  for (const FileRef& file : task.files) {
    TRY(FileReader(reader, file, origin).ForEachChunk([](ByteView) { return Result<>(); }));
  }
  for (const Hash& hash : task.text) TRY(reader.Get({hash, origin}));
  return {};
}

}  // namespace

void SaveIfWorthIt(Driver& driver, const std::shared_ptr<Site>& site, const TaskSpec& spec, const TaskResult& result,
                   const schedule::Answer& answer, schedule::Duration took) {
  if (!spec.fork || answer.needs_heap || (IsQuickAnswer(result) && took < kShortestWorthSaving)) return;
  const TaskId id = spec.id();
  EndedTask task = std::move(SplitByMaker(schedule::FinishedOf(spec, answer, took), result).at(id));
  // Of a deeper task, only the blobs can be used again.
  if (id.depth() > 1 && task.files.empty() && task.text.empty()) return;
  task.run = site->run;
  task.passed = MayExpire(result, site->context->job.tests.has_value());
  task.local = std::make_shared<SiteRun>(driver, site);
  driver.services().SaveTask(std::move(task));
}

Result<> SaveWhatIsLacking(Driver& driver, const std::shared_ptr<Site>& site, const schedule::Finished& child,
                           bool is_of_list, const SavedTasks& saved, BlobSource& reader) {
  const TaskResult result = TRY(UnpackResult(child.ending, child.task, reader));
  if (IsQuickAnswer(result)) return {};
  Result<> all;
  for (auto& [id, task] : SplitByMaker(child, result)) {
    if (saved.Has(id)) continue;
    if (const Result<> fetched = Fetch(task, reader); !fetched) {
      // The reader may have given up before it asked, and those that are lost had better run side by side.
      const Ref first{task.files.empty() ? task.text.front() : task.files.front().root, id};
      driver.Tell([&](schedule::Scheduler& scheduler) { scheduler.Fetch(site->run, first); });
      all = fetched;
      continue;
    }
    task.run = site->run;
    task.passed = id == child.task && MayExpire(result, is_of_list);
    task.local = std::make_shared<SiteRun>(driver, site);
    driver.services().SaveTask(std::move(task));
  }
  return all;
}

void SaveFilesOfStoppedTest(Driver& driver, const std::shared_ptr<Site>& site, std::uint32_t test,
                            std::span<const WholeFile> files) {
  EndedTask task{.run = site->run,
                 .local = std::make_shared<SiteRun>(driver, site),
                 .finished = {.task = CancellationChainOf(test), .took = kShortestWorthSaving}};
  const auto is_here = [&](const Hash& hash) { return site->cache->Contains(hash); };
  // A pack leaves out all the files of a task if one of them lacks a blob.
  for (const WholeFile& file : files) {
    const Result<std::vector<Hash>> hashes = FileReader(*task.local, file.contents).ListBlobs();
    if (file.contents.size > 0 && hashes && std::ranges::all_of(*hashes, is_here)) task.files.push_back(file.contents);
  }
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
