#include "tools/client/hosted_run.h"

#include <future>

#include "base/threads.h"
#include "cluster/config/config.h"
#include "compute/engine/child_states.h"
#include "compute/engine/running_tests.h"
#include "compute/engine/test_log_copier.h"
#include "compute/trail/keeper.h"
#include "runs/run/cancellations.h"
#include "runs/run/record_builder.h"
#include "runs/run/run_id.h"
#include "runs/run/salvage_room.h"
#include "tools/client/lone_node.h"
#include "tools/client/long_files.h"
#include "tools/client/shown_folder.h"
#include "tools/client/test_requests.h"

namespace tine {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

// For a cancel or a timeout; the run's end is noticed at once. Each wake-up takes the processor from a task.
constexpr auto kPollInterval = 100ms;

Result<Engine::Options> EngineOptions(const Home& home, const NodeResources& limits) {
  const NodeResources resources = TRY(limits.OnThisHost());
  return Engine::Options{.slots = *resources.slots,
                         .memory_bytes = *resources.memory_bytes,
                         .spill_folder = home.scratch_folder(),
                         .history_folder = home.folder() / "history"};
}

// Watches over a run that an engine is leading, and keeps its manifest.
class Supervisor {
 public:
  Supervisor(Home& home, Manifest& manifest, LoneNode& node, Engine& engine, LedRun& run, Clock::time_point start)
      : home_(home),
        manifest_(manifest),
        node_(node),
        engine_(engine),
        run_(run),
        start_(start),
        published_(run, home.vault()) {}
  ~Supervisor() {
    node_.progress().Close();
    requests_.RemoveAll();
  }

  // Blocks until the root has ended or been stopped. An error is the reason why the run was aborted.
  Result<RunRecord> Compute(const HostFile& host_file, World& world, const std::stop_token& stop) {
    TrailKeeper keeper(run_, home_.vault(), std::bind_front(&Vault::FreeBytes, &home_.vault()),
                       manifest_.spec.trail_bytes);
    const auto witness = [&, keep = keeper.witness()](std::vector<TaskEvent> events) {
      published_.Witness(events);
      keep(std::move(events));
    };
    const auto compute = [&](const std::stop_token& work) {
      Result<TaskResult> result = run_.Compute(work, [&](const Transcript& addition) { Publish(addition); }, witness);
      has_root_ended_ = true;
      return result;
    };
    const Result<TaskResult> root = Supervise<TaskResult>(host_file, stop, compute, [&] { world.Close(); });
    world.Close();
    manifest_.trail = keeper.Finish().value_or(Trail());
    PackedFiles saved = node_.checkpoints().Finish();
    if (!root) return std::unexpected(root.error());
    const auto save = [&](const std::stop_token& work) -> Result<RunRecord> {
      long_files_.Add(root->files);
      saved.unpacked = long_files_.Save(run_, work);
      node_.progress().AddPacksTo(saved);
      return RecordBuilder::ForAnswer(*root, run_, home_.vault(), work, std::move(saved), manifest_.spec.job);
    };
    return Supervise<RunRecord>(host_file, stop, save, [&] { run_.Halt(); });
  }

  Result<RunRecord> SoFar(RunStatus status, std::string reason = {}) {
    const std::lock_guard lock(mutex_);
    return published_.builder().SoFar(status, std::move(reason));
  }

  // Once Compute has failed.
  Result<RunRecord> Salvage(const Error& why) {
    TRY(published_.state());
    tests_.TakePartingLooks(/*stop=*/{});
    tine::Salvage salvage = run_.Gather({});
    salvage.packed = node_.checkpoints().Finish();
    node_.progress().AddPacksTo(salvage.packed);
    for (const tine::Salvage::Child& child : salvage.ended) long_files_.Add(child.files);
    salvage.packed.unpacked = long_files_.Save(*salvage.blobs, {});
    node_.progress().AddLongFilesTo(salvage.packed);
    const auto is_saved = [&](std::uint32_t child) {
      return boost::icl::contains(node_.progress().saved_children(), child);
    };
    const SalvageRoom room{home_.vault().FreeBytes(), is_saved};
    TRY(tests_.AddTo(salvage, home_.vault(), room.free_bytes / 4));
    RunRecord record = TRY(RecordWithSalvage(published_.builder(), why, salvage, room, home_.vault()));
    record.forked_by_others = last_report_.forked;
    return record;
  }

  Result<> Save(RunRecord record, std::optional<Unfinished> unfinished = {}) {
    manifest_.unfinished = std::move(unfinished);
    const Activity activity = run_.Observe();
    record.SetStats(Clock::now() - start_, activity.progress.task_cpu, activity.progress.attempts,
                    TRY(WriteFile(home_.vault(), Encode(activity.timeline))), activity.profile());
    manifest_.record = std::move(record);
    // After the record was made, so that the log has all that its steps rest on.
    if (!manifest_.spec.given_log) manifest_.input_log = TRY(node_.SaveLog());
    TRY(RecordBuilder::CheckIntact(manifest_.record));
    // A home syncs either kind before it can be read. kSynced also waits for every other command's reads, which is no
    // reason to hold up a run, or to abort it.
    const Durability durability = IsFinished(manifest_.record.status) ? Durability::kSynced : Durability::kUnsynced;
    return home_.vault().SaveManifests({&manifest_, 1}, /*may_be_damaged=*/{}, durability);
  }

 private:
  // Has another thread do `work`, and stops it if the run is to be aborted. `unblock` ends waits that its token cannot.
  template <class T>
  Result<T> Supervise(const HostFile& host_file, const std::stop_token& stop, const auto& work, const auto& unblock) {
    std::stop_source work_stop;
    std::future<Result<T>> done = StartAsync([&] { return work(work_stop.get_token()); });
    Result<> going;
    while (going && done.wait_for(kPollInterval) != std::future_status::ready) going = Poll(host_file, stop);
    if (going) return done.get();
    PrepareForAbort();
    work_stop.request_stop();
    unblock();
    Result<T> result = done.get();
    return result ? std::move(result) : std::unexpected(going.error());
  }

  void PrepareForAbort() {
    last_report_ = engine_.PrepareForAbort(manifest_.id, /*is_first=*/true);
    for (const auto give_up = Clock::now() + LastReport::kPatience;
         last_report_.has_uncommitted && Clock::now() < give_up;) {
      std::this_thread::sleep_for(LastReport::kPollInterval);
      last_report_ = engine_.PrepareForAbort(manifest_.id, /*is_first=*/false);
    }
    tests_.TakePartingLooks(/*stop=*/{});
  }

  RunningTests::Hooks HooksForTests() {
    const auto look = [this](std::span<const NodeId> /*nodes*/, std::optional<std::uint32_t> only, const TestLook& at) {
      return engine_.LookAtTests(manifest_.id, only, at);
    };
    // A run whose host dies is not taken up again, so the log need be no safer than its verdicts.
    const auto log = [this](const TaskId& chain, const std::optional<LogEntry>& entry) {
      return entry ? node_.BeginChain(chain, *entry) : Result<>();
    };
    return {.look = look,
            .workers = [] { return std::vector<NodeId>(); },
            .log = log,
            .read_log = std::bind_front(&LoneNode::SaveLogOfTest, &node_),
            .find_cancellation = std::bind_front(&LoneNode::FindCancellation, &node_),
            .store = ShownText::Store::In(shown_folder_, shown_folder_),
            .free_bytes = std::bind_front(&Vault::FreeBytes, &home_.vault())};
  }

  void Publish(const Transcript& addition) {
    const std::lock_guard lock(mutex_);
    published_.Add(addition, /*visit=*/{});
    unsaved_ = true;
  }

  Result<> CheckIsWanted(const HostFile& host_file, const std::stop_token& stop) const {
    if (stop.stop_requested()) return Fail(ErrorKind::kCancelled, "interrupted");
    if (host_file.cancel_requested()) return Fail(ErrorKind::kCancelled, "cancelled");
    if (const auto& timeout = manifest_.spec.timeout; timeout && Clock::now() - start_ >= *timeout) {
      return Fail(ErrorKind::kCancelled, "its --timeout of {} s ran out", *timeout / 1.0s);
    }
    return {};
  }

  // An error is a reason to abort the run.
  Result<> Poll(const HostFile& host_file, const std::stop_token& stop) {
    TRY(CheckIsWanted(host_file, stop));
    const Progress progress = run_.progress();
    host_file.SetProgress({progress.forked, progress.done, progress.running, progress.retried, progress.left});
    TRY(tests_.CheckFailures());
    ServeLogsRequest(host_file, stop);
    requests_.Serve([&](const TestRequest& request) { return ServeOnceSaved(request, host_file, stop); });
    const Result<> saved = SaveIfDue(host_file, stop);
    return saved || saved.error().kind != ErrorKind::kCancelled ? saved : CheckIsWanted(host_file, stop);
  }

  Result<TestReply> ServeOnceSaved(const TestRequest& request, const HostFile& host_file, const std::stop_token& stop) {
    const auto save_progress = [&]() -> Result<> {
      if (has_root_ended_) return Fail(ErrorKind::kUnavailable, "the run is ending");
      return SaveProgress(host_file, stop);
    };
    const auto save_shown = [&]() -> Result<> {
      // Only a run that has progress is gathered once its host has died.
      if (!manifest_.unfinished) TRY(save_progress());
      if (!manifest_.unfinished) return Fail(ErrorKind::kUnavailable, "the run has only just begun");
      return shown_folder_.Commit(TRY(tests_.WriteShown(saved_tests_, shown_folder_)));
    };
    const auto save = [&](const auto& what) -> Result<> {
      const std::lock_guard lock(manifest_mutex_);
      const Result<> saved = what();
      if (!saved) return Fail(ErrorKind::kUnavailable, "the test's text cannot be saved: {}", saved.error().message);
      return {};
    };
    TestReply reply = TRY(tests_.Serve(request, [&] { return save(save_shown); }));
    if (reply.has_ended && !boost::icl::contains(saved_tests_, request.number)) TRY(save(save_progress));
    return reply;
  }

  void ServeLogsRequest(const HostFile& host_file, const std::stop_token& stop) {
    const HostFile::LogsRequest request = host_file.logs_request();
    if (std::exchange(served_, request) == request) return;
    const Result<std::optional<TestLogs>> logs = ShowTestLogs(request.test, host_file, stop);
    host_file.SetLogsReply({request, logs.value_or(std::nullopt), logs ? "" : logs.error().message});
  }

  Result<std::optional<TestLogs>> ShowTestLogs(std::uint32_t number, const HostFile& host_file,
                                               const std::stop_token& stop) {
    home_.NoteGarbage();
    const std::optional<TestLogs> logs = TRY(test_logs_.Copy(number, home_.vault().FreeBytes(), stop));
    // That lets other processes read the new blobs, and saves the logged values that the text rests on.
    const std::lock_guard lock(manifest_mutex_);
    if (logs) TRY(has_root_ended_ ? Save(manifest_.record, manifest_.unfinished) : SaveProgress(host_file, stop));
    return logs;
  }

  // Often while the run is young and someone is likely to be watching. Apart from the copying of tasks' files, never
  // for more than a twentieth of the time. No verdict is shown until its task is saved.
  Result<> SaveIfDue(const HostFile& host_file, const std::stop_token& stop) {
    const Clock::time_point now = Clock::now();
    if (now < next_look_ && !(unsaved_ && now >= next_save_)) return {};
    Activity activity = run_.Observe();
    next_look_ =
        now + std::max(std::clamp<Clock::duration>((Clock::now() - now) * 100, 250ms, 1s), (Clock::now() - now) * 4);
    const Clock::time_point after_pause = std::min(now + (Clock::now() - now) * 40, next_look_);
    std::vector<std::uint32_t> ended;
    for (const ChildState& child : activity.children) {
      if (child.has_ended) ended.push_back(child.number);
    }
    Bytes family = Encode(ended, published_.forked(), run_.DroppedChildren());
    if (unsaved_ || (family != saved_family_ && published_.forked() + ended.size() > 0) ||
        node_.progress().has_unsaved()) {
      if (now < next_save_) return {};
      const std::lock_guard lock(manifest_mutex_);
      TRY(SaveProgress(host_file, stop));
      next_save_ = std::max(next_save_, after_pause);
      saved_family_ = std::move(family);
    }
    engine::HoldBackUnsaved(activity, published_.JoinedWithFiles(), node_.progress().saved_children());
    host_file.SetChildren(shown_ = std::move(activity));
    return {};
  }

  // kCancelled if it was cut short, since the run is ending.
  Result<> SaveProgress(const HostFile& host_file, const std::stop_token& stop) {
    home_.NoteGarbage();
    // In this order, so that each has all that the one before rests on.
    const std::vector<schedule::Finished> quick_answers = run_.ListQuickAnswers();
    Published published = TRY(TakePublished());
    published.dropped = run_.DroppedChildren();
    const auto may_go_on = [&] { return !has_root_ended_ && CheckIsWanted(host_file, stop); };
    std::optional<Unfinished> unfinished =
        TRY(node_.progress().Save(published, quick_answers, manifest_.spec.job.tests.has_value(), may_go_on));
    // Before their steps can be read.
    Activity joined;
    engine::HoldBackUnsaved(joined, published_.JoinedWithFiles(), node_.progress().saved_children());
    std::ranges::set_union(std::exchange(shown_.unsaved, {}), joined.unsaved, std::back_inserter(shown_.unsaved));
    if (!joined.unsaved.empty()) host_file.SetChildren(shown_);
    const Clock::time_point now = Clock::now();
    TRY(Save(std::move(published.record), std::move(unfinished)));
    saved_tests_ = node_.progress().saved_children();
    next_save_ = now + std::max(std::clamp<Clock::duration>((now - start_) / 20, 200ms, 2s), (Clock::now() - now) * 20);
    return {};
  }

  Result<Published> TakePublished() {
    const std::lock_guard lock(mutex_);
    TRY(published_.state());
    unsaved_ = false;
    return published_.SoFar(home_.vault());
  }

  Home& home_;
  Manifest& manifest_;
  LoneNode& node_;
  Engine& engine_;
  LedRun& run_;
  const Clock::time_point start_;
  Clock::time_point next_save_ = start_ + 200ms;
  Clock::time_point next_look_ = next_save_;
  TestLogCopier test_logs_{run_, home_.vault()};
  ShownFolder& shown_folder_ = node_.shown_folder();
  RunningTests tests_{run_, manifest_.spec, HooksForTests()};
  const TestRequests requests_{home_, manifest_.id};
  LongFiles long_files_{*node_.SpoolFor(manifest_.id), home_.vault()};
  HostFile::LogsRequest served_;
  LastReport last_report_;
  Activity shown_;
  schedule::Indexes saved_tests_;
  std::mutex manifest_mutex_;  // Once the root has ended, two threads may save it.
  Bytes saved_family_;         // Which of the root's children had been forked, ended and dropped.
  std::atomic<bool> has_root_ended_ = false;

  std::mutex mutex_;
  Publication published_;
  std::atomic<bool> unsaved_ = false;
};

// An error means that the run's end has not been saved.
Result<> ComputeAndSave(Home& home, Manifest& manifest, const NodeResources& limits, const HostFile& host_file,
                        World& world, const std::stop_token& stop, std::shared_ptr<Mirrors> mirrors) {
  const Clock::time_point start = Clock::now();
  const RunSpec& spec = manifest.spec;
  std::optional<GivenLog> given_log;
  if (spec.given_log) given_log = TRY(GivenLog::Load(home.vault(), *spec.given_log));
  const std::vector<std::uint32_t> cancelled =
      given_log ? ListCancelledTests(*given_log) : std::vector<std::uint32_t>();
  LoneNode node(home, manifest.id, world, std::move(given_log), TRY(ListedTools::FromEnvironment()),
                std::move(mirrors));
  const std::unique_ptr<Engine> engine = Engine::Start(TRY(EngineOptions(home, limits)), node, /*transport=*/nullptr);
  const std::unique_ptr<LedRun> run = TRY(engine->Lead(
      {.run = manifest.id, .epoch = manifest.epoch, .user = spec.user, .job = spec.job, .name = spec.name}));
  run->RestoreCancelled(cancelled);

  Supervisor supervisor(home, manifest, node, *engine, *run, start);
  Result<RunRecord> record = supervisor.Compute(host_file, world, stop);
  const Result<RunRecord> salvage = record ? Result<RunRecord>() : supervisor.Salvage(record.error());
  run->End();
  if (record) return supervisor.Save(*std::move(record));
  const bool has_saved_tasks = manifest.unfinished.has_value();
  if (salvage && supervisor.Save(*salvage)) return {};
  // What ended the run, such as a full disk, may also keep it from being saved. It is still the thing to report.
  // The next reader gathers saved tasks into a record with the text that was saved with them. So no more is shown now.
  if (!has_saved_tasks) {
    const Result<RunRecord> reached = supervisor.SoFar(StatusAfter(record.error()), record.error().message);
    if (reached && supervisor.Save(*reached)) return {};
  }
  return std::unexpected(record.error());
}

}  // namespace

Result<> HostRun(Home& home, Manifest manifest, const NodeResources& limits, const HostFile& host_file, World& world,
                 const std::stop_token& stop, std::shared_ptr<Mirrors> mirrors) {
  const Result<> saved = ComputeAndSave(home, manifest, limits, host_file, world, stop, std::move(mirrors));
  if (saved) return {};
  // The run as it was last saved needs no new blobs, so this may succeed even on a full disk.
  home.NoteGarbage();
  manifest = TRY(home.vault().LoadManifest(manifest.id));
  // A save can fail after its commit, and others may have seen that answer.
  if (IsAnswer(manifest.record.status)) {
    return Fail(ErrorKind::kUnavailable,
                "run {} has ended, and `tine wait` has its answer, but a crash might lose it: {}",
                ToString(manifest.id), saved.error().message);
  }
  manifest.record.status = RunStatus::kAborted;
  manifest.record.reason = saved.error().message;
  if (home.vault().SaveManifest(manifest)) return {};
  return Fail(ErrorKind::kAbort, "the run was aborted: {}", saved.error().message);
}

}  // namespace tine
