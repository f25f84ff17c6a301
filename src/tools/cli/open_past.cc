#include "tools/cli/open_past.h"

#include "runs/run/run_id.h"
#include "tools/cli/open_service.h"
#include "tools/client/interruption.h"
#include "tools/replay/rerun.h"

namespace tine {
namespace {

using namespace std::chrono_literals;
using Past = std::unique_ptr<PastRun>;

// This host executes as many of a run's tasks as took this long on average: about what the cluster needs to start and
// settle a run. And a few tasks, however long, are no quicker there.
constexpr auto kTrivialCpu = 1.0s;
constexpr std::size_t kFewTasks = 8;

// Nothing if all of the run is trivial.
std::optional<std::size_t> RationFor(const RunStats& stats) {
  if (stats.task_cpu_time <= kTrivialCpu) return std::nullopt;
  const double share = kTrivialCpu / stats.task_cpu_time;
  return std::max(kFewTasks, static_cast<std::size_t>(share * static_cast<double>(stats.tasks)));
}

// Nothing if the root joined no child, and so needs nothing from any.
std::optional<Milestone> MilestoneFor(const SavedRun& saved, const Destination& destination) {
  if (!destination.task.is_root()) return Milestone{destination.task.AncestorAt(1).number(), /*joined=*/false};
  const std::span<const TaskId> joins = saved.JoinsOf(destination.task);
  if (joins.empty()) return std::nullopt;
  return Milestone{destination.last_child.value_or(joins.back().number()), /*joined=*/true};
}

TaskId ChildAt(const Milestone& milestone) { return TaskId::Root().Child(milestone.child); }

Result<> PrepareToExecute(const Milestone& milestone, PastRun& past) {
  if (milestone.joined) TRY(past.AwaitJoinOf(ChildAt(milestone)));
  return past.ChargeForSnapshot(ChildAt(milestone));
}

// Null if `work` needed more than the ration. What a forked child does itself is exempt, being in no trail.
Result<Past> TryWithin(std::size_t ration, const Milestone& milestone, Past past, SavedRun& saved,
                       const PastWork& work) {
  past->Ration(ration, milestone.joined ? TaskId() : ChildAt(milestone));
  const Result<> done = work(*past);
  if (!past->EndRation()) return done ? PastRun::Open(saved) : Past();
  TRY(done);
  return past;
}

// On a connection of its own, since executions may be reading through the command's.
Result<Past> OpenExcerpt(SavedRun& saved, const std::string& cluster_folder) {
  const std::shared_ptr<RunService> cluster = TRY(OpenService(cluster_folder));
  const Manifest excerpt = TRY(cluster->Describe(*saved.excerpt()));
  // Anybody may have submitted it, and a trail is believed.
  const Manifest& run = saved.manifest();
  if (Encode(TRY(cluster->JobOf(excerpt))) != Encode(run.spec.job) || excerpt.spec.given_log != run.input_log) {
    return Fail(ErrorKind::kBadInput, "run {} is no rerun of this one", ToString(excerpt.id));
  }
  struct Source {
    std::shared_ptr<RunService> service;
    std::shared_ptr<BlobSource> blobs;
  };
  const auto source = std::make_shared<Source>(cluster, TRY(cluster->OpenTrail(excerpt)));
  return PastRun::Open(saved, excerpt.trail, std::shared_ptr<BlobSource>(source, source->blobs.get()));
}

Result<Past> MakeAndOpenExcerpt(SavedRun& saved, const std::string& cluster_folder, const Milestone& milestone,
                                Console& console) {
  const std::unique_ptr<RunService> cluster = TRY(OpenService(cluster_folder));
  const Interruption interruption;
  console.Say(
      fmt::format("tine: run {} kept too little for this, so the cluster is running it again, up to the {} of task {}",
                  ToString(saved.manifest().id), milestone.joined ? "join" : "fork", ChildAt(milestone).ToString()));
  const Watcher watcher{.on_progress = std::bind_front(&Console::ShowProgress, &console), .stop = interruption.token()};
  const Manifest excerpt = TRY(MakeExcerpt(saved, *cluster, milestone, watcher));
  if (interruption.token().stop_requested()) return Fail(ErrorKind::kCancelled, "interrupted");
  console.Say(
      fmt::format("tine: that took {:.1f} core-seconds; the cluster keeps {:.1f} MiB of it for the next command",
                  excerpt.record.stats.task_cpu_time / std::chrono::duration<double>(1),
                  static_cast<double>(excerpt.trail.size_bytes()) / (1 << 20)));
  saved.set_excerpt(excerpt.id);
  return OpenExcerpt(saved, cluster_folder);
}

// Null if the cluster failed.
Result<Past> OpenAfterRerun(SavedRun& saved, const std::string& cluster_folder, const Milestone& milestone,
                            Console& console) {
  Result<Past> past = MakeAndOpenExcerpt(saved, cluster_folder, milestone, console);
  if (past || past.error().kind == ErrorKind::kCancelled) return past;
  console.Say(fmt::format("tine: the cluster could not ({}), so this host does the work", past.error().message));
  return Past();
}

}  // namespace

Result<Past> OpenPast(SavedRun& saved, const std::string& cluster_folder, const Destination& destination,
                      Console& console, PastWork work) {
  const std::optional<std::size_t> ration = RationFor(saved.manifest().record.stats);
  const std::optional<Milestone> milestone = MilestoneFor(saved, destination);
  Past past;
  if (!cluster_folder.empty() && ration && milestone) {
    const PastWork trial = work ? work : std::bind_front(PrepareToExecute, *milestone);
    if (saved.excerpt()) past = OpenExcerpt(saved, cluster_folder).value_or(nullptr);
    if (past) past = TRY(TryWithin(*ration, *milestone, std::move(past), saved, trial));
    if (!past) past = TRY(TryWithin(*ration, *milestone, TRY(PastRun::Open(saved)), saved, trial));
    if (past) return past;
    past = TRY(OpenAfterRerun(saved, cluster_folder, *milestone, console));
  }
  if (!past) past = TRY(PastRun::Open(saved));
  if (work) TRY(work(*past));
  return past;
}

}  // namespace tine
