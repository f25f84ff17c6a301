#pragma once

#include <atomic>
#include <mutex>
#include <stop_token>
#include <thread>

#include "cluster/catalog/audience.h"
#include "cluster/node/recorder.h"
#include "cluster/node/run_quota.h"
#include "cluster/node/verifier.h"

namespace tine {

// This node's turn at leading one run: claim an epoch, compute, record the results on their holders, and settle. Each
// of those ends with a write to etcd that fails if the run has passed to another lead.
//
// Run blocks, and Show and ShowTestLogs may. The rest is for the transport's threads.
class Lead {
 public:
  Lead(const Catalog& catalog, Engine& engine, StoredEntry assigned);

  // Call it once, unless the run is over while it is still queued; and then Close.
  void Run(bool head_start, Computation::AwaitTurn await_turn);
  void Close();
  // For when the node has left the network to stop, or etcd has lost the run.
  void Quit();

  void Learn(const StoredEntry& news);
  // Whether there is nothing left for this lead to do.
  bool over() const { return life_.stop_requested(); }
  void Tick(Deadline now);
  StoredEntry known() const;
  Ownership owner() const { return Ownership::Of(known().entry.spec); }

  void Watch(WatchRun request, Respond<WatchRun> respond);
  void Sample(SampleWorld request, Respond<SampleWorld> respond);
  // kUnavailable until the run is being computed.
  Result<std::shared_ptr<Computation>> computation() const;
  Result<RunRecord> Show() const;
  Result<std::optional<TestLogs>> ShowTestLogs(std::uint32_t number) const;
  Result<Activity> Observe() const;

 private:
  struct HeldText {
    TextPosition end;
    ProgressKeeper::Count count = 0;
  };

  Result<> AddText(abi::Stream stream, ByteView text);
  // See ProgressKeeper::MayShow.
  void ReleaseText(Computation& computation);
  Result<> Conduct();
  Result<RunEntry> Claim();
  Result<> ComputeAnswer(RunEntry claimed);
  Computation::Hooks ComputationHooks();
  Recorder::Hooks RecorderHooks();
  void SayAwaited(std::span<const NodeId> holders);
  bool HasTimedOutLocked(Deadline now) const;
  // Whether the disk is too full for the record of an abort, which would cost the run its saved tasks.
  bool NeedsRoomForAbort() const;
  // Its first lead has yet to begin.
  bool HasNothingToShow() const;
  void SetComputation(std::shared_ptr<Computation> computation);
  Result<> RecordAbort(const Error& why);
  // For an abort that this lead has failed to record. The next begins afresh, from the saved progress.
  Result<> PassOnAbort(const Error& why, const Error& failure);
  // A live node whose disk has far more room than this one's, if this one is short of it.
  std::optional<Member> FindRoomierLead();
  Result<> HandOverAbort(const Error& why, const Member& next);
  // Frees the run's memory on every node, and has it start again later. Meanwhile it keeps its place on this lead, so
  // that no run from the queue takes that memory.
  Result<> StandBack(const Error& why);
  Result<> HandOver(bool counts, std::optional<Member> next);  // Towards the most that a run may have.
  Result<> Settle();

  // Changes the entry if it is still this lead's (or else kCancelled), and still at `stage`.
  Result<> Write(RunStage stage, const std::function<Result<>(RunEntry&)>& change);
  // The same at kOpen; but kCancelled if it is past that.
  Result<> WriteOpen(const std::function<void(RunEntry&)>& change);
  Verifier verifier();
  void AskForReliefIfDue();
  // Stops the computing. The first reason counts.
  void Abort(Error why);
  // The same, once its tasks have had a moment to save what a debugger needs.
  void AbortSoon(Error why);
  void SayWait(std::optional<std::string> what);
  std::optional<std::string> waiting_for() const;

  const Catalog& catalog_;
  Engine& engine_;
  const RunId run_;
  bool head_start_ = false;
  Computation::AwaitTurn await_turn_;
  std::atomic<bool> is_recording_abort_ = false;

  RunQuota quota_{catalog_};
  const std::shared_ptr<ProgressKeeper::Sent> sent_progress_ = std::make_shared<ProgressKeeper::Sent>();

  std::stop_source life_;  // Stopped when the run is settled, removed or another's.
  std::stop_source work_;  // Stopped then too, or to abort the run.
  std::atomic<bool> superseded_ = false;
  std::atomic<bool> write_failed_ = false;
  std::atomic<unsigned> lost_writes_ = 0;
  std::atomic<std::uint64_t> text_bytes_ = 0;

  mutable std::mutex mutex_;
  StoredEntry known_;
  Epoch epoch_;
  Deadline start_ = Deadline::max();  // When the first lead claimed the run, by this node's clock.
  std::optional<Error> abort_reason_;
  Audience audience_;
  Deadline last_tick_ = After(std::chrono::seconds(0));
  std::optional<HeldText> held_text_;
  std::shared_ptr<Computation> computation_;
  std::optional<std::string> waiting_for_;  // Its input log, or room.
  bool is_aborting_ = false;
  std::jthread aborter_;
};

}  // namespace tine
