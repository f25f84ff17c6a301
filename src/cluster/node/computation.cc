#include "cluster/node/computation.h"

#include <spdlog/spdlog.h>

#include "base/memory/account.h"
#include "base/threads.h"
#include "cluster/catalog/job_parts.h"
#include "cluster/catalog/transfer.h"
#include "cluster/node/computation_tests.h"
#include "cluster/node/progress_caretaker.h"
#include "cluster/node/room.h"
#include "cluster/node/task_services.h"
#include "execute/task/test_list.h"
#include "runs/run/kept_checkpoints.h"
#include "runs/run/run_id.h"
#include "runs/run/salvage_room.h"

namespace tine {
namespace {

using namespace std::chrono_literals;

// Less is fetched from the workers' engines sooner than they could save it.
constexpr std::uint64_t kLeastBytesWorthFlushing = 256 << 10;
constexpr std::size_t kFewestFilesWorthFlushing = 64;
constexpr std::size_t kMostFilesWorthCounting = 4096;  // To ask the workers is quicker.
constexpr std::chrono::milliseconds kPatienceToShow = 2s;
// They go with the record, whose other holders may have less room than the lead.
constexpr std::uint64_t kMostUnpackedBytesOfStopped = 64 << 20;
constexpr auto kPatienceToSaveCancelled = 10min;
constexpr auto kPatienceWithLogAtAbort = 8s;
constexpr auto kPatienceWithWorkersAtAbort = 20s;

// Stops when `stop` does, or when the time is up.
class TimeLimit {
 public:
  TimeLimit(std::chrono::nanoseconds time, const std::stop_token& stop)
      : pass_on_(stop, [this] { source_.request_stop(); }),
        timer_(StartThread([this, time](const std::stop_token& end) {
          if (Sleep(time, end)) source_.request_stop();
        })) {}
  std::stop_token token() const { return source_.get_token(); }

 private:
  std::stop_source source_;
  std::stop_callback<std::function<void()>> pass_on_;
  std::jthread timer_;
};

// How many of the files are in no pack, and their size.
std::pair<std::size_t, std::uint64_t> CountUnpacked(const TaskResult& root, const PackedFiles& packed, bool with_own) {
  std::pair<std::size_t, std::uint64_t> unpacked;
  for (const auto& [name, file] : root.files) {
    if (packed.Has(file.contents) || (file.maker.is_root() && !with_own)) continue;
    ++unpacked.first;
    unpacked.second += file.contents.size;
  }
  return unpacked;
}

bool AllPassed(const TaskResult& root) {
  const auto failed = [](const Step& step) { return step.failure.has_value(); };
  return root.outcome == Outcome::kOk && std::ranges::none_of(root.transcript.steps, failed);
}

std::vector<NodeId> WithSelf(std::vector<NodeId> workers, const Catalog& catalog) {
  workers.push_back(catalog.peers.self());
  return workers;
}

// This may take days, so it comes before the run takes its turn.
void AwaitProgress(const Catalog& catalog, const ProgressPlace& place, const Computation::Hooks& hooks,
                   const std::stop_token& stop) {
  ProgressSource source(catalog, place, hooks.say_awaited, stop);
  std::ignore = SavedProgress::Load(source, place.file);
  while (catalog.vault.FreeBytes() < kLeastUsefulBytes && !stop.stop_requested()) {
    hooks.entry.leave_full_disk();
    hooks.log.say_wait("room on its lead for what it has shown; make room on any disk");
    Sleep(1s, stop);
  }
  hooks.log.say_wait(std::nullopt);
}

}  // namespace

Computation::Computation(const Catalog& catalog, const RunEntry& entry, std::unique_ptr<LeadLog> log,
                         std::unique_ptr<LedRun> run, Hooks hooks)
    : catalog_(catalog),
      id_(entry.id),
      spec_(entry.spec),
      hooks_(std::move(hooks)),
      hold_(catalog.vault),
      results_hold_(catalog.vault),
      log_(std::move(log)),
      run_(std::move(run)),
      packs_(std::make_shared<RunPacks>(catalog, entry.id)),
      published_(*run_, hold_),
      progress_(catalog, *packs_, hooks_.entry, std::bind_front(&Computation::TakeSnapshot, this)) {
  run_->UseSaved(packs_);
  if (entry.level < kLevelOfEvidence) gate_.Close();  // An earlier release would take its question for a flush.
}

Result<std::shared_ptr<Computation>> Computation::Start(const Catalog& catalog, Engine& engine, const RunEntry& entry,
                                                        bool head_start, Hooks hooks, const AwaitTurn& await_turn,
                                                        const std::stop_token& stop) {
  std::jthread caretaker = LookAfterProgress(catalog, hooks.entry);
  // The log comes first: results that earlier epochs left may be used only with the entries that they rest on.
  std::unique_ptr<LeadLog> log = TRY(LeadLog::Open(catalog, entry, hooks.log, stop));
  if (entry.progress) AwaitProgress(catalog, *entry.progress, hooks, stop);
  TRY(await_turn(stop));
  caretaker = {};
  const std::optional<ProgressPlace> progress = hooks.entry.read().progress;
  RunTicket ticket = TicketFor(entry, head_start);
  const JobSpec job = TRY(FetchJob(catalog, entry, stop));
  ticket.job = job;
  ticket.job.test_files = {};  // They may take megabytes, and a task finds its own in the list.
  std::unique_ptr<LedRun> run = TRY(engine.Lead(std::move(ticket)));
  // Only the job's own files are known to be its user's. See CheckPossession.
  if (job.tests && entry.spec.user != kAdministrator) {
    const Account::Scope scope(run->account());
    TRY(CheckFilesOfList(job, *run->OpenReader(stop)));
  }
  if (entry.spec.given_log) {
    const Account::Scope scope(run->account());
    TRY(log->LoadGiven(catalog, entry, job, stop));
  }
  run->RestoreCancelled(log->ListCancelledTests());
  const std::shared_ptr<Computation> computation(
      new Computation(catalog, entry, std::move(log), std::move(run), std::move(hooks)));
  if (progress) TRY(computation->TakeOver(*progress, stop));
  return computation;
}

Result<std::shared_ptr<Computation>> Computation::StartToAbort(const Catalog& catalog, Engine& engine,
                                                               const RunEntry& entry, Hooks hooks,
                                                               const std::stop_token& stop) {
  std::unique_ptr<LedRun> run = TRY(engine.Lead(TicketFor(entry, /*head_start=*/false)));
  run->Recall(stop);
  // The last lead may have been lost before it had recorded these.
  ViewsOfTests parting;
  if (entry.spec.test_count > 0 && entry.level >= kLevelOfCommands) {
    // A verified run's tests may be on nodes that this lead may not use.
    const std::vector<NodeId> nodes =
        entry.verification ? catalog.peers.view()->ComputingNodes() : WithSelf(run->Workers(), catalog);
    parting = RunningTests::Part(std::bind_front(LookAtTestsOn, std::ref(catalog.peers), entry.id), nodes, std::nullopt,
                                 run->progress().running, stop);
  }
  run->Halt();
  std::unique_ptr<LeadLog> opened =
      LeadLog::OpenClosed(catalog, entry, hooks.log, TimeLimit(kPatienceWithLogAtAbort, stop).token());
  run->RestoreCancelled(opened->ListCancelledTests());
  const std::shared_ptr<Computation> computation(
      new Computation(catalog, entry, std::move(opened), std::move(run), std::move(hooks)));
  computation->StopSaving();
  computation->tests_.KeepParting(std::move(parting));
  computation->is_only_for_abort_ = true;
  computation->lacks_log_ = entry.progress && computation->log_->adopted_appends() < entry.progress->log_appends;
  if (entry.progress) TRY(computation->TakeOver(*entry.progress, stop));
  return computation;
}

Result<> Computation::TakeOver(const ProgressPlace& place, const std::stop_token& stop) {
  const Account::Scope scope(run_->account());
  ProgressSource source(catalog_, place, hooks_.say_awaited, stop);
  const Result<> resumed = [&]() -> Result<> {
    const SavedProgress saved = TRY(progress_.Load(place, source));
    ++published_count_;
    run_->RestoreCpuShares(saved.cpu_shares);
    run_->RestoreQuickAnswers(TRY(saved.ReadQuickAnswers(source)));
    TRY(published_.Resume(saved.published, source, hooks_.show));
    TRY(published_.state());
    TRY(tests_.LoadShown(saved.published.shown, source));
    progress_.SetLastSaved(TRY(SoFar(RunStatus::kRunning)));
    return {};
  }();
  hooks_.log.say_wait(std::nullopt);
  if (stop.stop_requested()) return Fail(ErrorKind::kCancelled, "stopped");
  if (!resumed && !source.has_given_up()) {
    return Fail(ErrorKind::kUnavailable, "its lead cannot take over what it had saved: {}", resumed.error().message);
  }
  if (!resumed) spdlog::warn("run {}: what its last lead saved is lost: {}", ToString(id_), resumed.error().message);
  // With --verify, the second pass may use none of the first one's answers. It keeps their packs, for an abort.
  const std::optional<Verification> verification = entry().verification;
  const auto is_of_this_pass = [&](NodeId maker, const TaskId& /*child*/) {
    return !verification || verification->nodes().Contains(id_, maker);
  };
  packs_->ReadAnswers(is_of_this_pass, std::bind_front(&LedRun::Restore, run_.get()), stop);
  if (stop.stop_requested()) return Fail(ErrorKind::kCancelled, "stopped");
  return {};
}

Result<TaskResult> Computation::Compute(const std::stop_token& stop) {
  const auto publish = [&](const Transcript& addition) {
    const std::lock_guard lock(mutex_);
    ++published_count_;
    published_.Add(addition, hooks_.show);
  };
  std::stop_source root_stop;
  const std::stop_callback pass_on(stop, [&] { root_stop.request_stop(); });
  std::optional<TrailKeeper::End> end;
  if (spec_.excerpt) end = {spec_.excerpt->end, root_stop};
  TrailKeeper keeper(*run_, hold_, std::bind_front(&Vault::FreeBytes, &catalog_.vault), spec_.trail_bytes,
                     std::move(end));
  const auto witness = [&, keep = keeper.witness()](std::vector<TaskEvent> events) {
    published_.Witness(events);
    keep(std::move(events));
  };
  const Deadline start = After(0s);
  Result<TaskResult> root = run_->Compute(root_stop.get_token(), publish, witness);
  gate_.Close();
  // Before any flush, since that is a pack's last try.
  if (const auto verification = entry().verification; root && verification && !verification->first_answer) {
    packs_->GiveLastChance();
  }
  if (root && entry().level >= kLevelOfPrivateRuns) {
    const std::chrono::nanoseconds took = After(0s) - start;
    if (const bool passed = AllPassed(*root); CheckpointBudgetBytes(took, passed) > 0) {
      FlushWorkers(TimeLimit(PatienceWithCheckpoints(took, passed), stop).token());
    }
  }
  // They save their last packs while the trail is finished.
  if (root && root->files.size() > kMostFilesWorthCounting) catalog_.peers.Tell(run_->Workers(), FlushPacks{id_});
  const Result<Trail> trail = keeper.Finish();
  if (!trail) spdlog::warn("a run's trail is lost: {}", trail.error().message);
  trail_ = trail.value_or(Trail());
  if (root_stop.stop_requested() && !stop.stop_requested()) return Fail(ErrorKind::kAbort, "the excerpt is complete");
  return root;
}

void Computation::Tick(Deadline now) {
  log_->Tick(now);
  // Or a successor's abort would keep a child that has been dropped, and not name those that were forked since.
  if (packs_->version() > 0 || entry().progress) {
    const Bytes forks = Encode(published_.forked(), run_->DroppedChildren());
    if (std::exchange(last_forks_, forks) != forks) progress_.NoteChange();
  }
  progress_.Tick(published_count_);
  if (!is_only_for_abort_) gate_.Tick();
}

Result<ProgressKeeper::Snapshot> Computation::TakeSnapshot(BlobSink& sink) {
  // First, so that a child which is joined meanwhile is not missed.
  std::vector<schedule::Finished> quick_answers = run_->ListQuickAnswers();
  std::unique_lock lock(mutex_, 2s);
  if (!lock) return Fail(ErrorKind::kUnavailable, "the run's text is being written");
  // After a write that failed, this lead publishes nothing more, though its saves may succeed.
  if (!published_.state()) {
    lock.unlock();
    hooks_.entry.leave_full_disk();
    lock.lock();
  }
  ProgressKeeper::Snapshot snapshot{TRY(published_.SoFar(sink)), published_count_, log_->safe(),
                                    std::move(quick_answers)};
  lock.unlock();
  snapshot.published.shown = TRY(tests_.WriteShown(progress_.saved_children(), sink));
  snapshot.cpu_shares = run_->cpu_shares();
  // Last, so that it has every drop that came before those steps and forks.
  snapshot.published.dropped = published_.AllDropped(run_->DroppedChildren());
  return snapshot;
}

void Computation::FlushWorkers(const std::stop_token& stop) {
  packs_->Flush(WithSelf(run_->Workers(), catalog_), stop);
}

PackedFiles Computation::CollectPacks(bool flush, const std::stop_token& stop) {
  if (flush) FlushWorkers(stop);
  packs_->MendAll(entry(), stop);
  return packs_->AtHand();
}

Result<RunRecord> Computation::SaveAnswer(const TaskResult& root, const std::stop_token& stop) {
  const auto is_worth_flushing = [&] {
    const auto [count, bytes] = CountUnpacked(root, packs_->AtHand(), /*with_own=*/false);
    return count >= kFewestFilesWorthFlushing || bytes >= kLeastBytesWorthFlushing;
  };
  PackedFiles packed = CollectPacks(root.files.size() > kMostFilesWorthCounting || is_worth_flushing(), stop);
  if (!packed.packs.empty()) {
    const auto [rest, rest_bytes] = CountUnpacked(root, packed, /*with_own=*/true);
    spdlog::info("run {}: its workers have saved {} packs; {} of its {} files, of {} bytes, are left to its lead",
                 ToString(id_), packed.packs.size(), rest, root.files.size(), rest_bytes);
  }
  return RecordBuilder::ForAnswer(root, *run_, results_hold_, stop, std::move(packed), spec_.job);
}

Result<> Computation::Rehearse(const TaskResult& root, BlobSink& sink, const std::stop_token& stop) {
  TRY(RecordBuilder::ForAnswer(root, *run_, sink, stop, packs_->AtHand()));
  TRY(log_->Save(sink));
  return {};
}

void Computation::SaveProgress(const std::stop_token& stop) {
  if (is_only_for_abort_) return;
  if (spec_.verify) packs_->GiveLastChance();
  FlushWorkers(TimeLimit(kPatienceWithWorkersAtAbort, stop).token());
  if (published_count_ == 0 && packs_->version() == 0) return;
  progress_.Reopen();
  ++published_count_;
  std::ignore = AwaitSavedProgress(After(kPatienceWithLogAtAbort));
}

void Computation::AwaitHoldersOfPacks(const std::stop_token& stop) {
  for (std::vector<NodeId> away; !(away = packs_->AwaitedHolders()).empty();) {
    hooks_.say_awaited(away);
    if (!Sleep(200ms, stop)) break;
  }
  hooks_.log.say_wait(std::nullopt);
}

void Computation::PrepareForAbort(const std::stop_token& stop) {
  const TimeLimit limit(LastReport::kPatience, stop);
  Errand errand(catalog_.peers, limit.token());
  std::vector<NodeId> nodes = WithSelf(run_->Workers(), catalog_);
  for (bool is_first = true; is_first || (!nodes.empty() && Sleep(LastReport::kPollInterval, limit.token()));
       is_first = false) {
    const std::vector<NodeId> asked = std::exchange(nodes, {});
    const std::vector<Result<LastReport>> reports = errand.AskAll(asked, PrepareAbort{id_, is_first});
    const MutexLock lock(forked_mutex_);
    for (std::size_t i = 0; i < asked.size(); ++i) {
      if (!reports[i]) continue;
      if (reports[i]->has_uncommitted) nodes.push_back(asked[i]);
      for (const auto& [task, count] : reports[i]->forked) forked_[task] = std::max(forked_[task], count);
    }
  }
  PartFromTests(stop);
}

void Computation::PartFromTests(const std::stop_token& stop) {
  if (entry().level < kLevelOfCommands || stop.stop_requested()) return;
  tests_.TakePartingLooks(stop);
}

Result<RunRecord> Computation::SaveSalvage(Error why, std::uint64_t free_bytes, const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  if (spec_.excerpt) return published_.builder().SoFar(StatusAfter(why), why.message);
  lock.unlock();
  // What could be read during a split is not all that had been saved.
  for (std::ignore = packs_->TakeUnreached();;) {
    AwaitHoldersOfPacks(stop);
    RunRecord record = TRY(SaveWhatCanBeRead(why, free_bytes, stop));
    const std::vector<NodeId> unreached = packs_->TakeUnreached();
    if (unreached.empty()) return record;
    hooks_.say_awaited(unreached);
    if (!Sleep(1s, stop)) return record;
  }
}

Result<RunRecord> Computation::SaveWhatCanBeRead(Error why, std::uint64_t free_bytes, const std::stop_token& stop) {
  ReleaseResults();
  Salvage salvage = run_->Gather(stop);
  const auto has_files = [](const Salvage::Child& child) { return !child.files.empty(); };
  if (tests_.BeginSavingWholeFiles(salvage) || std::ranges::any_of(salvage.ended, has_files)) {
    salvage.packed = CollectPacks(/*flush=*/true, TimeLimit(kPatienceWithWorkersAtAbort, stop).token());
  }
  StopSaving();  // So that nothing else writes through the builder's sink.
  std::unique_lock lock(mutex_);
  published_.Correct(salvage, /*may_drop=*/!spec_.job.tests);
  RecordBuilder published = published_.builder();
  lock.unlock();
  TRY(tests_.AddTo(salvage, hold_, std::min(free_bytes / 4, kMostUnpackedBytesOfStopped)));
  if (lacks_log_) why.message += "; some of its input log could not be read, so its tasks may not replay";
  const auto is_saved = [saved = progress_.saved_children()](std::uint32_t child) {
    return boost::icl::contains(saved, child);
  };
  RunRecord record = TRY(RecordWithSalvage(std::move(published), why, salvage, {free_bytes, is_saved}, hold_));
  const MutexLock forked_lock(forked_mutex_);
  record.forked_by_others = forked_;
  return record;
}

Result<RunRecord> Computation::SoFar(RunStatus status, std::string reason) {
  const std::unique_lock lock(mutex_, 2s);
  if (!lock) return Fail(ErrorKind::kUnavailable, "its text is being written");
  return published_.builder().SoFar(status, std::move(reason));
}

void Computation::StopSaving() {
  progress_.Close();
  log_->Close();
}

Result<> Computation::AwaitSavedProgress(Deadline give_up) {
  constexpr std::chrono::milliseconds kPollInterval{10};
  for (const ProgressKeeper::Count count = published_count_; !progress_.MayShow(count);) {
    if (Passed(give_up) || progress_.lacks_holders() || progress_.is_closed())
      return Fail(ErrorKind::kUnavailable, "its latest text and steps are still being saved");
    Sleep(kPollInterval, {});
  }
  return {};
}

Result<RunRecord> Computation::Show() {
  const Deadline give_up = After(kPatienceToShow);
  RunRecord record = TRY(SoFar(RunStatus::kRunning));
  const Result<> saved = AwaitSavedProgress(give_up);
  if (!saved && progress_.lacks_holders()) return progress_.last_saved();
  TRY(saved);
  return record;
}

Result<std::optional<TestLogs>> Computation::ShowTestLogs(std::uint32_t number, const std::stop_token& stop) {
  const Deadline give_up = After(kPatienceToShow);
  const std::optional<TestLogs> logs = TRY(test_logs_.Copy(number, catalog_.vault.FreeBytes(), stop));
  if (logs) TRY(AwaitSavedTest(number, give_up));
  return logs;
}

Result<> Computation::AwaitSavedTest(std::uint32_t number, Deadline give_up) {
  if (gate_.MayShow(number)) return {};
  progress_.SaveSoon(give_up);
  if (!gate_.MayShow(number)) return Fail(ErrorKind::kUnavailable, "it is still being saved");
  return {};
}

Result<TestReply> Computation::ServeOnceSaved(const TestRequest& request) {
  const auto save = [&]() -> Result<> {
    ++published_count_;
    // A cancel goes on though its client may have to ask again, since its files may be large.
    const bool is_cancel = request.kind == TestRequest::Kind::kCancel;
    const Result<> saved = AwaitSavedProgress(is_cancel ? After(kPatienceToSaveCancelled) : After(kPatienceToShow));
    if (saved || !progress_.lacks_holders()) return saved;
    return Fail(ErrorKind::kUnavailable, "too few nodes are up and have room to save more of the test's text");
  };
  TestReply reply = TRY(tests_.Serve(request, save));
  // A cancel does nothing either if this node has just ceased to lead the run.
  const bool tells_of_end = request.kind == TestRequest::Kind::kCancel ? !reply.is_cancelled : reply.has_ended;
  if (tells_of_end) TRY(AwaitSavedTest(request.number, After(kPatienceToShow)));
  return reply;
}

Activity Computation::ShowActivity() {
  Activity activity = run_->Observe();
  const auto is_unsaved = [saved = progress_.saved_children()](const schedule::Finished& answer) {
    return !boost::icl::contains(saved, TaskId::FirstTryOf(answer.task.number()));
  };
  if (progress_.is_behind() || std::ranges::any_of(run_->ListQuickAnswers(), is_unsaved)) {
    progress_.SaveSoon(After(kPatienceToShow / 4));
  }
  gate_.HoldBack(activity);
  return activity;
}

Result<FileRef> Computation::SaveResults(RunRecord& record, std::chrono::nanoseconds wall_time,
                                         const std::stop_token& stop) {
  StopSaving();
  if (spec_.job.tests) {
    // Without it an abort can still be recorded, and an answer could not be acknowledged anyway.
    Errand errand(catalog_.peers, stop);
    const RunEntry entry = hooks_.entry.read();
    RemoteBlobs source(errand, catalog_.peers.view()->LiveFirst(JobHolders(entry), entry.Holders()), &catalog_.vault);
    if (const Result<Bytes> list = FileReader(source, *spec_.job.tests).ReadAll()) {
      record.tests = TRY(WriteFile(results_hold_, *list));
    }
  }
  const Activity activity = run_->Observe();
  record.SetStats(wall_time, activity.progress.task_cpu, activity.progress.attempts,
                  TRY(WriteFile(results_hold_, Encode(activity.timeline))), activity.profile());
  SavedResults results{.input_log = TRY(log_->Save(results_hold_))};
  std::swap(results.record, record);  // It may name a million files.
  Result<FileRef> saved = results.Save(results_hold_);
  std::swap(results.record, record);
  return saved;
}

}  // namespace tine
