#include "tools/replay/rerun.h"

#include "compute/trail/selection.h"
#include "data/store/file_cursor.h"
#include "net/deadline.h"
#include "runs/run/cancellations.h"
#include "runs/run/replay_name.h"
#include "runs/run/run_id.h"
#include "tools/client/local_world.h"
#include "tools/replay/changes.h"

namespace tine {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

// A larger file is not read through this process unless the rerun is aborted. Nodes check the blocks that they use.
constexpr std::uint64_t kMostBytesCheckedFirst = 256 << 20;

Result<> CheckFiles(SavedRun& saved, bool large) {
  Manifest essentials = saved.manifest();
  essentials.trail = {};
  for (const FileRef& file : essentials.Files()) {
    if ((file.size > kMostBytesCheckedFirst) != large) continue;
    TRY(saved.Explained(file, FileReader(saved, file).ForEachChunk([](ByteView) { return Result<>(); })));
  }
  return {};
}

Result<RunId> Submit(SavedRun& saved, RunService& service, std::uint64_t trail_bytes,
                     std::optional<Excerpt> excerpt = {}) {
  const Manifest& manifest = saved.manifest();
  RunSpec spec{.job = manifest.spec.job,
               .given_log = manifest.input_log,
               .name = NameOfReplay(manifest.id),
               .user = manifest.spec.user,
               .priority = kPriorityOfWaitingUser,
               .submit_time = WallClock(),
               .timeout = excerpt ? manifest.spec.timeout : std::nullopt,
               .attended = true,
               .trail_bytes = trail_bytes,
               .excerpt = excerpt,
               .groups = manifest.spec.groups};
  if (!excerpt) TRY(saved.Explained(manifest.input_log, AddFilesOfCancelled(saved, manifest.input_log, spec.job)));
  if (!service.StoreAll(spec, Manifest{.spec = spec}.Files(), saved)) {  // One by one, an error can name its file.
    for (const FileRef& file : spec.Files()) TRY(saved.Explained(file, service.Store(spec, file, saved)));
  }
  return service.Submit(service.NewId(), spec);
}

// Follows a rerun, until it ends or has shown enough.
class Follower {
 public:
  Follower(SavedRun& saved, RunService& service, RunId run, std::optional<StepNumber> last_step)
      : saved_(saved),
        record_(saved.manifest().record),
        service_(service),
        run_(run),
        to_the_end_(!last_step && IsAnswer(record_.status)),
        last_(last_step.value_or(saved.step_count())) {}

  Result<> Follow(const Watcher& watcher) {
    std::stop_source enough;
    const std::stop_callback interrupt(watcher.stop, [&] { enough.request_stop(); });
    const auto look = [&](const RunProgress& progress) {
      if (watcher.on_progress) watcher.on_progress(progress);
      if (Clock::now() < next_look_ || decided_) return;
      next_look_ = Clock::now() + std::max<Clock::duration>(100ms, (Clock::now() - start_) / 10);
      if (const Result<Manifest> now = service_.Describe(run_); now && Judge(*now) && decided_) enough.request_stop();
    };
    const Result<Manifest> end =
        service_.Wait(run_, {.on_progress = look, .world = TRY(OpenLocalWorld({})), .stop = enough.get_token()});
    if (decided_) return {};
    if (watcher.stop.stop_requested()) return Fail(ErrorKind::kCancelled, "interrupted");
    return Judge(TRY(end));
  }

  const std::optional<std::string>& mismatch() const { return mismatch_; }
  const std::optional<Error>& abort() const { return abort_; }

 private:
  struct Difference {
    StepNumber number = 0;
    std::optional<Step> recorded;
    std::optional<Step> found;
  };

  // A step at a time, since the rerun may need all the memory that there is.
  Result<std::optional<Difference>> Compare(const Manifest& rerun) {
    const std::shared_ptr<BlobSource> blobs = TRY(service_.OpenBlobs(rerun));
    SequenceReader<Step> recorded(saved_, record_.steps, "list of steps");
    SequenceReader<Step> found(*blobs, rerun.record.steps, "list of steps");
    for (StepNumber number = 1; to_the_end_ || number <= last_; ++number) {
      Difference next{number, TRY(saved_.Explained(record_.steps, recorded.Next())), TRY(found.Next())};
      if (!next.recorded && !next.found) break;
      if (!next.recorded || !next.found || next.recorded->Fields() != next.found->Fields()) return next;
    }
    return std::nullopt;
  }

  Result<> Judge(const Manifest& rerun) {
    const RunRecord& record = rerun.record;
    const std::optional<Difference> difference = TRY(Compare(rerun));
    const bool ended = IsFinished(record.status);
    const bool is_short = difference ? !difference->found : to_the_end_;
    if (!ended && is_short) return {};

    decided_ = true;
    const std::string ending = fmt::format("the replay ended {}{}{}", ToString(record.status),
                                           record.reason.empty() ? "" : ": ", record.reason);
    // What an aborted replay did not reach says nothing about the record.
    if (ended && !IsAnswer(record.status) && is_short) {
      abort_ = {ErrorKind::kAbort, fmt::format("{}; nothing had differed from the record until then", ending)};
    } else if (difference) {
      mismatch_ = Describe(*difference, ending);
    } else if (to_the_end_ && (!HaveSameOutput(record, record_) || record.steps_hash != record_.steps_hash)) {
      mismatch_ = fmt::format("every step matches, but the outcome of task 0 differs from the record: {}", ending);
    }
    return {};
  }

  static std::string Describe(const Difference& difference, std::string_view ending) {
    if (!difference.recorded) {
      return fmt::format("{} is not in the record", DescribeStep(difference.number, difference.found->task));
    }
    const Step& recorded = *difference.recorded;
    const std::string step = DescribeStep(difference.number, recorded.task);
    if (!difference.found) return fmt::format("{} was not reached: {}", step, ending);
    const Step& found = *difference.found;
    if (found.task != recorded.task) {
      return fmt::format("{} differs from the record: the replay joined task {}", step, found.task.ToString());
    }
    if (found.digest == recorded.digest) return fmt::format("{} differs from the record in how the task failed", step);
    return fmt::format("{} differs from the record: its digest is {:.16}, and was {:.16}", step, found.digest.Hex(),
                       recorded.digest.Hex());
  }

  SavedRun& saved_;
  const RunRecord& record_;
  RunService& service_;
  const RunId run_;
  const bool to_the_end_;
  const StepNumber last_;
  const Clock::time_point start_ = Clock::now();
  Clock::time_point next_look_ = start_;

  bool decided_ = false;
  std::optional<Error> abort_;
  std::optional<std::string> mismatch_;
};

}  // namespace

Result<RerunOutcome> Rerun(SavedRun& saved, RunService& service, const RerunOptions& options, const Watcher& watcher) {
  TRY(CheckFiles(saved, /*large=*/false));
  const RunId run = TRY(Submit(saved, service, options.trail_bytes));
  Follower follower(saved, service, run, options.last_step);
  const Result<> followed = follower.Follow(watcher);
  if (followed && !follower.mismatch() && !follower.abort() && options.trail_bytes > 0) {
    TRY(service.Cancel(run));  // That of an aborted run is still going.
    return RerunOutcome{.kept = run};
  }
  const auto removed = service.Remove(run);
  TRY(followed);
  TRY(removed);
  if (follower.abort()) {
    TRY(CheckFiles(saved, /*large=*/true));
    return std::unexpected(*follower.abort());
  }
  return RerunOutcome{follower.mismatch()};
}

Result<Manifest> MakeExcerpt(SavedRun& saved, RunService& cluster, Milestone end, const Watcher& watcher) {
  const RunId run = TRY(Submit(saved, cluster, kMostDefaultTrailBytes, Excerpt{saved.manifest().id, end}));
  Result<Manifest> excerpt = cluster.Wait(run, watcher);
  if (excerpt && excerpt->trail.size_bytes() == 0) {
    excerpt = Fail(ErrorKind::kAbort, "it kept nothing, and ended {}", ToString(excerpt->record.status));
  }
  if (!excerpt) std::ignore = cluster.Remove(run);  // Or else it goes with the next one, or with the run.
  return excerpt;
}

}  // namespace tine
