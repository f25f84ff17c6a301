#pragma once

#include <future>

#include "base/profile/critical_path.h"
#include "base/profile/stopwatch.h"
#include "compute/engine/attempt_checkpoints.h"
#include "compute/engine/cores.h"
#include "compute/engine/leadership.h"
#include "compute/engine/mailbox.h"
#include "compute/engine/quick_joins.h"
#include "compute/engine/runners.h"
#include "compute/engine/save_task.h"
#include "compute/engine/site_reader.h"
#include "compute/schedule/effects.h"
#include "execute/sandbox/turn_watch.h"
#include "execute/task/test_window.h"
#include "runs/run/input_log.h"

namespace tine::engine {

class Lane;

// One go at a task on this node: the host that its Runner talks to, which turns its calls into the scheduler's events.
class Attempt final : public TaskHost, private TaskLog, private BlobSink {
 public:
  struct Outcome {
    schedule::Ending ending;
    schedule::Cost cost;
  };

  Attempt(Driver& driver, std::shared_ptr<Site> site, schedule::StartAttempt start);

  const schedule::AttemptId& id() const { return start_.id; }
  // Blocks until the task ends. Uses `pooled` if it can, and leaves its Runner there if that is fit for more.
  Outcome Run(PooledRunner& pooled);

  // From any thread.
  void Stop() { stop_.request_stop(); }
  // Stops it for its node's memory, which has come back when it is no longer under way. It will be tried again.
  void GiveWay(bool uses_up_attempt);
  bool is_under_way() const { return is_under_way_; }
  void Wake() { sleeper_.Wake(); }
  void SetParked(bool is_parked);
  void TakeCheckpointSoon() { checkpoints_.TakeSoon(); }
  TurnWatch& turn_watch() { return turn_watch_; }
  TestWindow* test_window() override { return window_.get(); }

 private:
  // Gives up the attempt's slot while a fetch is slow.
  class Reader final : public SiteReader {
   public:
    explicit Reader(Attempt& attempt)
        : SiteReader(attempt.driver_, attempt.site_, attempt.stop_.get_token()), attempt_(attempt) {}

   private:
    Result<> Ask(const Ref& ref) override;
    bool IsImpatient() const override { return attempt_.start_.waits_often; }
    Result<> OnSlow(schedule::Duration waited) override;
    void OnSlowEnded() override { attempt_.SetFetching(false); }

    Attempt& attempt_;
  };

  Result<schedule::Answer> RunTest(PooledRunner& pooled, schedule::Cost& cost);
  Result<schedule::Answer> RunAndPack(PooledRunner& pooled, schedule::Cost& cost);
  // From the best checkpoint that can be had, or else from its start.
  Result<TaskResult> RunTask(PooledRunner& pooled, schedule::Cost& cost);
  Result<TaskResult> RunFrom(const Resumption* from, PooledRunner& pooled, schedule::Cost& cost);
  void StopTiming(Outcome& outcome);
  void FollowPath(const TaskId& child, const schedule::Answer& answer);
  void SetFetching(bool fetching);
  Result<> CheckNotStopped() const;
  Result<std::shared_ptr<void>> AwaitAdmission();  // See Runners::AdmitRoot.
  void BeginAwaitingClient();                      // SetFetching(false) ends it.
  // Runs it on this thread, which has nothing else to do, if it is just that child; otherwise on another.
  void RunIfAwaited(std::shared_ptr<Lane> lane, const std::optional<TaskId>& child);
  // Nothing, if there is nothing to show yet.
  std::optional<Siblings> LookAhead(const Join& join);
  // Reads the text as the attempt reads all else: with no lock held, without a slot while it waits, and only until it
  // is stopped. The lead is handed the bytes themselves.
  Result<> PublishText(Leadership& leadership, std::vector<TextPiece> text);
  void FinishPublishing();
  // Whether the run has used so much of this node's memory or disk, or of its share of the input log, that what is left
  // must be kept for the tasks that it is waiting for.
  bool IsRunShort();
  void CountLogged(std::uint64_t value_bytes) { site_->logged_bytes += sizeof(LogEntry) + value_bytes; }

  Result<Blob> Get(const Ref& ref) override { return reader_.Get(ref); }
  Result<Blob> GetIfKept(const Ref& ref) override { return reader_.GetIfKept(ref); }
  void Prefetch(std::span<const Ref> refs) override { reader_.Prefetch(refs); }
  void OnMade(const Hash& hash, std::size_t size_bytes) override;
  void OnRead(const Ref& ref, std::size_t size_bytes) override;
  std::uint32_t SiblingsHere() const override;
  bool MayRunInline() const override { return !start_.remake; }
  bool HasBacklog() override;
  // For a result that is too large to travel.
  Result<Hash> Put(ByteView bytes) override;
  std::vector<Edit> Fold(std::span<const Reducer> reducers, std::vector<Ref>& bundles) override;
  std::vector<SectionIndex> Compare(std::span<const PatchComparison> comparisons) override;

  void DescribeChildren(std::span<const ChildHint> hints) override { hints_.assign(hints.begin(), hints.end()); }
  schedule::Forecast Foresee(const ForkSpec& fork);
  Result<> Fork(std::shared_ptr<const ForkSpec> fork) override;
  Result<Siblings> Await(const Join& join) override;
  void Skip(const Join& join) override;
  Result<> Grant(std::uint32_t first_child, std::uint32_t index, Range grant) override;
  void Abandon(std::uint32_t first_child) override;
  Result<> AwaitTurn() override;
  bool WantsCommit() override;
  bool IsParked() const override { return is_parked_; }
  Result<> AwaitSlot(const std::function<Result<>()>& meanwhile) override;
  void Publish(Transcript addition) override;
  void Preview(std::vector<TextPiece> text) override;
  void Retire(std::vector<Ref> refs, bool are_lineage) override;
  void RetireOwn(std::span<const Hash> hashes) override;
  Result<> Witness(TaskEvent event) override;
  // Hands the root's events to its lead. The log must have been committed, or another attempt might differ.
  void ReleaseEvents();

  bool is_at_test() const { return start_.ticket->job.tests && id().task.depth() == 1; }
  void CloseWindow(bool has_result);
  Result<std::optional<Cancellation>> FindCancellation() override;
  // For the root of a list. The scheduler knows tests only by their ids.
  void NameGivenUpTests(std::string& message);
  // Until it is woken. False if it is stopped.
  bool SleepAtJoin();

  bool has_checkpoints() const;  // For the loss of its node.
  CheckpointKeeper* checkpoint_keeper() override;

  // The real log is opened at the first logged call.
  TaskLog& log() override { return *this; }
  Result<TaskLog*> OpenLog();
  void LeaveLastCommits();
  std::optional<NodeId> FindLead(schedule::Duration failing_for);
  Result<std::chrono::nanoseconds> Now() override;
  Result<ClockReading> LeaseClock(const EndLease& end_lease) override;
  Result<> UseTool(ToolUse& use) override;
  Result<std::optional<std::string>> FindTool(const std::string& name) override;
  // These wait for a client, so the slot is given up meanwhile.
  Result<std::optional<Bytes>> ReadLive(const std::string& name, std::uint64_t offset, std::uint64_t size) override;
  Result<Bytes> ReadStdin(std::uint64_t size) override;
  Result<std::uint64_t> PollStdin(std::chrono::nanoseconds patience) override;
  Result<std::uint64_t> PollTimer(const std::function<std::uint64_t()>& decide) override;
  Result<std::optional<TimeoutMark>> NextTimeout(const DecideTimeout& decide) override;
  Result<std::optional<TimeoutMark>> PeekLastMark() override { return TRY(OpenLog())->PeekLastMark(); }
  Result<> Commit() override;
  Result<LogCursor> Tell() override { return log_ ? log_->Tell() : LogCursor(); }
  Result<> Seek(const LogCursor& cursor) override { return TRY(OpenLog())->Seek(cursor); }
  bool has_uncommitted() const override { return log_ && log_->has_uncommitted(); }

  Driver& driver_;
  std::shared_ptr<Site> site_;
  schedule::StartAttempt start_;
  const std::chrono::steady_clock::time_point created_ = std::chrono::steady_clock::now();
  std::stop_source stop_;
  std::atomic<const Error*> why_it_gave_way_ = nullptr;
  std::atomic<bool> is_under_way_ = false;
  std::atomic<bool> is_parked_ = false;
  Mailbox<bool> unparked_;
  schedule::Duration parked_for_{};
  Reader reader_{*this};
  AttemptCheckpoints checkpoints_{driver_, start_};
  std::optional<KeptSeries> kept_;
  const SpillRelief::Member* in_test_ = nullptr;
  Sleeper sleeper_;
  TurnWatch turn_watch_;
  std::shared_ptr<TestWindow> window_;  // Only at a test of a list.
  // From the scheduler, for the join that is under way, and for a second try inside it: by fork. The next is last.
  std::map<std::uint32_t, std::vector<schedule::Ending>> taken_;
  bool is_behind_ = false;  // The last look ahead was long, so there may be more to see at once.
  bool is_awaited_ = false;
  bool has_had_turn_ = false;
  std::optional<MemoryBudget::Offer> offer_;  // While it is held back, and until it has then given back its memory.
  std::uint32_t turns_ = 0;
  schedule::MadeBlobs made_;
  bool is_in_last_commits_ = false;
  std::vector<Hash> remade_;  // All that it has made, if it is a remake.
  CompanionChooser fresh_;
  std::uint64_t read_bytes_ = 0;  // See schedule::DataUse.
  std::uint64_t read_of_parent_bytes_ = 0;
  std::optional<Stopwatch> stopwatch_;  // While it runs.
  ProcessorTime used_;
  CriticalPathFinder path_;
  std::vector<ChildHint> hints_;  // For the next fork.
  QuickJoins quick_joins_;
  std::shared_ptr<Lane> held_;  // The child just forked, if it is left for this thread to run at its join.
  std::shared_ptr<const RunTicket> log_ticket_;
  std::unique_ptr<TaskLog> log_;
  Leadership::Position published_;
  Result<> text_read_;  // An error here has stopped the attempt, and is its ending.
  std::vector<TaskEvent> events_;
  std::future<void> publishing_;  // It has `published_` to itself.
};

}  // namespace tine::engine
