#pragma once

#include <mutex>

#include "cluster/node/lead_log.h"
#include "cluster/node/progress_source.h"
#include "cluster/node/verdict_gate.h"
#include "compute/engine/engine.h"
#include "compute/engine/running_tests.h"
#include "compute/engine/test_log_copier.h"
#include "compute/trail/keeper.h"

namespace tine {

// One epoch's computing of a run, on its lead: the engine's run, the input log, the transcript so far, and the packs
// that workers have saved. What it writes to the vault is not pinned, but is held for as long as this lives.
// Thread-safe.
class Computation {
 public:
  // Blocks until the run may use this node's memory and vault.
  using AwaitTurn = std::function<Result<>(const std::stop_token&)>;
  struct Hooks {
    LeadLog::Hooks log;
    ProgressKeeper::EntryHooks entry;
    TextVisitor show;  // Is given the run's text as it comes, from its start. May be empty.
    ProgressSource::SayAwaited say_awaited;
  };

  // Both take over what the last lead had saved, and wait for as long as that takes.
  static Result<std::shared_ptr<Computation>> Start(const Catalog& catalog, Engine& engine, const RunEntry& entry,
                                                    bool head_start, Hooks hooks, const AwaitTurn& await_turn,
                                                    const std::stop_token& stop);
  // For a run that is aborted before this lead has begun. It stops all tasks at once, and runs none.
  static Result<std::shared_ptr<Computation>> StartToAbort(const Catalog& catalog, Engine& engine,
                                                           const RunEntry& entry, Hooks hooks,
                                                           const std::stop_token& stop);
  ~Computation() { packs_->Close(); }

  // Blocks until the root ends. The errors are LedRun::Compute's. An excerpt that comes to its end is kAbort.
  Result<TaskResult> Compute(const std::stop_token& stop);
  // Call it a few times a second.
  void Tick(Deadline now);
  // Has the workers save the last of the files of the root's answer, and writes those that they have not.
  Result<RunRecord> SaveAnswer(const TaskResult& root, const std::stop_token& stop);
  // Puts in `sink` what SaveAnswer and SaveResults would write, but for a few small blobs.
  Result<> Rehearse(const TaskResult& root, BlobSink& sink, const std::stop_token& stop);
  // Lets the vault free what those two have written.
  void ReleaseResults() { results_hold_.Release(); }
  BlobSink& results_sink() { return results_hold_; }
  // Before the run passes to another lead, which may have to abort it: saves all that has ended, unless that takes
  // long.
  void SaveProgress(const std::stop_token& stop);
  // While its tasks still run: Engine::PrepareForAbort, on every node that has any, and a parting look at its
  // tests. It waits only briefly.
  void PrepareForAbort(const std::stop_token& stop);
  // Only the last of that. If the tasks have been stopped already, the tests leave what their nodes saw then.
  void PartFromTests(const std::stop_token& stop);
  bool has_stopped_tests() { return tests_.has_parting(); }
  // Writes all that a run which is being aborted has to show. See RecordWithSalvage.
  Result<RunRecord> SaveSalvage(Error why, std::uint64_t free_bytes, const std::stop_token& stop);
  // What the root has published.
  Result<RunRecord> SoFar(RunStatus status, std::string reason = {});
  // The same for a client, once it may be shown; or what was last saved, while too few nodes can save more.
  // kUnavailable if that takes long.
  Result<RunRecord> Show();
  // Likewise for the text of a listed test; see TestLogCopier.
  Result<std::optional<TestLogs>> ShowTestLogs(std::uint32_t number, const std::stop_token& stop);
  Result<TestReply> Serve(const TestRequest& request);
  Result<> CheckFailures() { return tests_.CheckFailures(); }  // See RunningTests.
  // What it is doing, with only the verdicts that may be shown. It may wait a moment for more to be saved.
  Activity ShowActivity();
  // Calls StopSaving, fills in the record's stats, and writes the file that stands for the run's results.
  Result<FileRef> SaveResults(RunRecord& record, std::chrono::nanoseconds wall_time, const std::stop_token& stop);
  // Closes the log, saves no more progress, and calls no more hooks that write.
  void StopSaving();
  // For a run whose answer must wait, so that its text need not.
  void ResumeProgress() { progress_.Reopen(); }

  // It covers all text that `show` has been given.
  ProgressKeeper::Count published_count() const { return published_count_; }
  bool MayShow(ProgressKeeper::Count count) { return progress_.MayShow(count); }

  // Once Compute has returned.
  const Trail& trail() const { return trail_; }
  LedRun& run() { return *run_; }
  LeadLog& log() { return *log_; }
  RunPacks& packs() { return *packs_; }
  RunEntry entry() const { return hooks_.entry.read(); }

 private:
  void FlushWorkers(const std::stop_token& stop);
  RunningTests::Hooks HooksForTests();
  Result<> AwaitSavedTest(std::uint32_t number, Deadline give_up);
  Result<TestReply> ServeOnceSaved(const TestRequest& request);
  void AwaitHoldersOfPacks(const std::stop_token& stop);
  Result<RunRecord> SaveWhatCanBeRead(Error why, std::uint64_t free_bytes, const std::stop_token& stop);
  Computation(const Catalog& catalog, const RunEntry& entry, std::unique_ptr<LeadLog> log, std::unique_ptr<LedRun> run,
              Hooks hooks);

  Result<> TakeOver(const ProgressPlace& place, const std::stop_token& stop);
  Result<ProgressKeeper::Snapshot> TakeSnapshot(BlobSink& sink);
  // Until a successor would be bound by all that has been published.
  Result<> AwaitSavedProgress(Deadline give_up);
  // The packs that can be relied on. With `flush`, the workers first save all that they have.
  PackedFiles CollectPacks(bool flush, const std::stop_token& stop);

  const Catalog& catalog_;
  const RunId id_;
  const RunSpec spec_;
  const Hooks hooks_;
  Hold hold_;  // The trail, and what has been published.
  Hold results_hold_;
  const std::unique_ptr<LeadLog> log_;
  const std::unique_ptr<LedRun> run_;
  const std::shared_ptr<RunPacks> packs_;
  Trail trail_;
  Bytes last_forks_;  // For Tick.
  bool is_only_for_abort_ = false;
  bool lacks_log_ = false;  // Some that the saved progress rests on.
  TestLogCopier test_logs_{*run_, hold_};
  RunningTests tests_{*run_, spec_, HooksForTests()};

  std::timed_mutex mutex_;  // Publishing holds it while it writes to the vault.
  Publication published_;
  std::atomic<ProgressKeeper::Count> published_count_ = 0;

  Mutex forked_mutex_;
  std::map<TaskId, std::uint32_t> forked_ GUARDED_BY(forked_mutex_);

  ProgressKeeper progress_;
  VerdictGate gate_{catalog_.peers, *run_, published_, *packs_, progress_};
};

}  // namespace tine
