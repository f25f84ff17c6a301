#pragma once

#include "base/mutex.h"
#include "compute/engine/engine.h"
#include "compute/engine/shown_text.h"
#include "runs/run/input_log.h"
#include "runs/run/run_spec.h"
#include "runs/run/test_request.h"

namespace tine {

// What the lead of a list's run does about single tests, with or without a cluster. See journal/live-tests.md.
// Thread-safe.
class RunningTests {
 public:
  // Engine::LookAtTests, on all those nodes at once. One that does not answer shows nothing.
  using LookOn =
      std::function<ViewsOfTests(std::span<const NodeId>, std::optional<std::uint32_t> only, const TestLook&)>;
  // The rest of the lead.
  struct Hooks {
    LookOn look;
    std::function<std::vector<NodeId>()> workers;  // With this node.
    // Begins a chain of the input log with that entry, if there is one; and then waits until the chain is safe.
    std::function<Result<>(const TaskId& chain, const std::optional<LogEntry>&)> log;
    std::function<Result<Bytes>(std::uint32_t test)> read_log;                         // SaveLogOfTest.
    std::function<std::optional<Cancellation>(std::uint32_t test)> find_cancellation;  // In the input log.
    ShownText::Store store;
    std::function<std::uint64_t()> free_bytes;  // Of the disk that has that.
    Level level = kLevelOfFindings;             // The run's.
    // Whether an earlier lead has joined it.
    std::function<bool(std::uint32_t test)> was_joined = [](std::uint32_t /*test*/) { return false; };
  };

  RunningTests(LedRun& run, const RunSpec& spec, Hooks hooks);

  // `save` returns once the run's progress safely has the result of a call of WriteShown that began after it did.
  using Save = std::function<Result<>()>;
  Result<TestReply> Serve(const TestRequest& request, const Save& save);

  // As in ShownText. The first comes before any request.
  Result<> LoadShown(std::span<const ShownPiece> pieces, BlobSource& source);
  Result<std::vector<ShownPiece>> WriteShown(const schedule::Indexes& saved_tests, BlobSink& sink);

  // Fails, with the reason to abort the run, once RunSpec::most_failures tests have failed and others have yet to end.
  // It may be called as often as one likes, by one thread.
  Result<> CheckFailures();

  // For a run that is being aborted, if possible while its tests still run. Only the first call counts.
  void TakePartingLooks(const std::stop_token& stop);
  // The same in two steps, for a lead that has no RunningTests yet.
  static ViewsOfTests Part(const LookOn& look, std::span<const NodeId> nodes, std::optional<std::uint32_t> only,
                           std::uint64_t running_tasks, const std::stop_token& stop);
  void KeepParting(ViewsOfTests views);
  bool has_parting();
  // Has the nodes of the unfinished ones put their whole files in packs. False if none needs that.
  bool BeginSavingWholeFiles(const Salvage& salvage);
  // Adds to its unfinished tests what those and readers have been shown, and the cancels that have no result yet. No
  // more of them is shown from then on. Whole files that are in no pack may take `room_bytes` of `sink`.
  Result<> AddTo(Salvage& salvage, BlobSink& sink, std::uint64_t room_bytes);

 private:
  std::optional<ViewOfTest> Look(std::uint32_t test, const TestLook& look);
  Result<TestReply> Show(std::uint32_t test, const TestLook& look, ViewOfTest view, const Save& save);
  Result<std::optional<ShownText::Version>> NoteShown(std::uint32_t test, const TestLook& look, const ViewOfTest& view);
  Result<> LookAhead(std::uint32_t test, const TestLook& look, const ViewOfTest& view, ShownText::Version& version);
  std::vector<NodeId> ListNodes();
  ShownText::Destination DestinationOf(BlobSink& sink, std::uint64_t room_bytes) const;
  ShownText CopyShown();
  Result<bool> Cancel(std::uint32_t test, const std::string& user, const Save& save);
  Result<Cancellation> SaveLeft(std::uint32_t test, const ViewOfTest& parting, const Save& save);
  Result<Cancellation> LeaveInLog(std::uint32_t test, const ViewOfTest& parting);
  Result<> AddCancelled(Salvage& salvage, BlobSink& sink);

  LedRun& run_;
  const std::uint32_t test_count_;
  const std::uint32_t most_failures_;
  const bool has_given_log_;
  const Hooks hooks_;
  std::chrono::steady_clock::time_point next_count_;

  Mutex mutex_;  // Never held while a hook is called.
  std::optional<std::uint32_t> cancelling_ GUARDED_BY(mutex_);
  bool is_aborted_ GUARDED_BY(mutex_) = false;
  bool has_parted_ GUARDED_BY(mutex_) = false;
  ShownText shown_ GUARDED_BY(mutex_){hooks_.store};
  std::shared_ptr<const ViewsOfTests> parting_ GUARDED_BY(mutex_) = std::make_shared<ViewsOfTests>();
  std::set<std::uint32_t> being_saved_ GUARDED_BY(mutex_);
};

}  // namespace tine
