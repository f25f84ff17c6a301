#pragma once

#include <optional>

#include "execute/sandbox/sandbox.h"
#include "execute/task/checkpoint.h"
#include "execute/task/children.h"
#include "execute/task/clock_lease.h"
#include "execute/task/early_commits.h"
#include "execute/task/file_calls.h"
#include "execute/task/guest_memory.h"
#include "execute/task/inspector.h"
#include "execute/task/outbox.h"
#include "execute/task/processor_clock.h"
#include "execute/task/rollback.h"
#include "execute/task/runner.h"
#include "execute/task/slice_pacer.h"
#include "execute/task/stage.h"
#include "execute/task/test_part.h"
#include "execute/task/timeout.h"
#include "execute/task/work_clock.h"
#include "execute/tool/live_tools.h"

namespace tine {

// One execution of one task: runs its code, and answers its faults and its calls (abi/calls.h) until it ends.
class Attempt {
 public:
  Attempt(Stage& stage, const TaskSpec& task, const Ref& snapshot, TaskHost& host);
  ~Attempt();
  Result<TaskResult> Run(CheckpointKeeper* keeper, const Resumption* from) &&;

 private:
  std::uint64_t rules_version() const { return stage_.context.program->descriptor().rules_version; }

  Result<TaskResult> RunToEnd(const Resumption* from);

  // Each runs the task to its first stop.
  Result<Stop> Enter();
  Result<Stop> Resume(const Resumption& from);

  void BeginInspection(bool is_resumed);

  bool CanCheckpoint() const;
  bool IsCheckpointDue(bool is_last, bool is_failing = false);
  Result<bool> FailsWith(const GateCall& call) const;
  // These two return the stop to go on from.
  Result<Stop> StandStill(Stop stop);
  Result<Stop> CheckpointIfDue(Stop stop);
  Result<bool> CheckpointIfDue(const Stop& stop, bool is_failing);
  Result<> TakeCheckpoint(const Stop& stop, bool is_failing);
  std::optional<TaskPosition> FindPosition(bool is_failing);
  // Ties a checkpoint's contents to its head, and to this task of this run.
  bool RestoreRest(CheckpointReader& reader) const;

  // Each lets the task go on to its next stop, unless it has ended.
  Result<std::optional<Stop>> Dispatch(const Stop& stop);
  Result<std::optional<Stop>> Handle(const PageFault& fault);
  Result<std::optional<Stop>> Handle(TimerExpired);
  Result<std::optional<Stop>> Handle(const Crash& crash);
  Result<std::optional<Stop>> Handle(const GateCall& call);

  Result<std::uint64_t> Serve(abi::Call call, Address arguments);
  Result<std::uint64_t> ServeAfterConflict(abi::Call call, Address arguments);
  // Before the task may wait for long.
  Result<> BeforeWaiting();
  Result<> PublishOrHoldText();
  Result<> ReleaseTextIfDue();
  void KeepTimerRunning();
  std::uint64_t Answer(Bytes answer);
  std::uint64_t AnswerWithList(const std::vector<std::string>& items);
  void SetThreadPointer(Address address);

  Result<> Exit(const abi::Exit& exit);
  Result<> ForkWithHints(const abi::ForkWithHints& given);
  Result<> Fork(const abi::Fork& fork);
  bool MayRunInline() const;
  // Ends the task, unless it is promoted.
  Result<> TryInline(const abi::Fork& fork);
  Result<std::uint64_t> Join(const abi::Join& join);
  Result<> GrowHeap(Address arguments);
  bool PickHeap(Range blocks);
  Result<> Free(abi::Array<abi::Range> allocations);
  Result<> Discard(Range range);
  Result<> StoreZeros(Range range);
  Result<bool> Protect(abi::Array<abi::Protection> protections);
  std::uint64_t GrowStack(std::uint64_t size_bytes);
  Result<> WriteText(const abi::WriteText& write);
  Result<> Warn(const abi::Warn& warn);
  Result<> RouteText(const abi::RouteText& route);
  Result<std::uint64_t> ReadLive(const abi::ReadLive& read);
  Result<std::uint64_t> UseTool(abi::UseTool use);
  Result<> WhileToolWorks();
  Result<std::uint64_t> ReadStdin(std::uint64_t size);
  Result<std::uint64_t> PollStdin(std::chrono::nanoseconds patience);
  Result<std::uint64_t> PollTimers(const abi::PollTimers& poll);

  // In attempt_outbox.cc.
  Result<> EmptyOutbox();
  Result<> PreviewOutbox();

  // In attempt_tests.cc.
  Result<> FindTestPart();
  Result<> StartTest();
  Result<std::uint64_t> DescribeTest(Address arguments);
  Result<> RunTests(std::uint64_t argument);
  void ExplainFailedBoot();
  void StartTimeout();
  bool MayTimeOut() const;
  Result<> WatchTimeout();
  std::chrono::nanoseconds TimeTowardsTimeout() const;
  bool HasOverrunUnlogged() const;
  Result<std::uint64_t> TimeOut(Address arguments);  // It returns only an error.
  std::chrono::nanoseconds ReadCpuClock() const;
  std::chrono::nanoseconds CpuTime() const;
  Result<> PrepareTestForCheckpoint();
  Result<> ConcludeTest();

  // In attempt_looks.cc.
  void OpenWindow();
  bool IsLookedAt() const;
  void AnswerLooks();
  Result<Stop> AnswerLooks(Stop stop);
  Result<ViewOfTest> View(const TestLook& look);
  Result<ViewOfTest> ViewEnded(const TestLook& look);
  // For an attempt that ends with no result.
  void LeaveFiles(bool is_resumed);

  // In attempt_coverage.cc: the parts of the root, and of a task that sums.
  Result<> SumCoverage(ByteView reports_of_tests);
  Result<TaskResult> SumShareOfCoverage();

  Stage& stage_;
  const TaskSpec& task_;
  const TaskId id_;
  const Ref snapshot_;
  TaskHost& host_;
  EarlyCommits early_commits_{host_};
  Inspector* const inspector_ = stage_.context.inspector;

  GuestMemory guest_;
  TaskMemory memory_;
  OutFiles files_;
  FileCalls file_calls_{guest_, stage_.map, files_, host_};
  Transcriber transcriber_;
  Children children_;
  Rollback rollback_{*stage_.context.program, stage_.map, stage_.pager, id_.depth()};
  LiveTools tools_{[this](const std::string& name) { return host_.FindTool(name); },
                   stage_.context.cache.account().budget().limit_bytes() / 2, [this] { return WhileToolWorks(); }};
  TestPart test_{stage_.context, id_, files_, transcriber_};
  Timeout timeout_{guest_, host_};
  TestWindow* window_ = nullptr;
  // Only with a list of tests: what CpuTime and ReadCpuClock gave at the start, or at the last checkpoint. Both
  // leave out the tools that were running then.
  std::chrono::nanoseconds cpu_time_then_{};
  std::chrono::nanoseconds cpu_clock_then_{};
  // Likewise for this thread's time, which is reported as the test's but does not count towards its timeout.
  std::chrono::nanoseconds node_time_then_{};
  std::chrono::nanoseconds thread_clock_then_{};

  bool is_outbox_open_ = false;
  OutboxContents outbox_;
  // Where the latest of what the task has written is, should the attempt fail just now.
  enum class Latest : std::uint8_t { kNotStarted, kInMemory, kBeingTaken, kOutboxTaken, kAllTaken };
  Latest latest_ = Latest::kNotStarted;
  std::map<std::string, std::uint64_t> text_ends_;  // kBeingTaken: from before `outbox_`.
  std::size_t previewed_bytes_ = 0;                 // Of the text that is there.
  std::chrono::steady_clock::time_point next_preview_;
  ClockLease clock_{guest_, *stage_.sandbox, host_};

  ProcessorClock processor_clock_{*stage_.sandbox};
  SlicePacer pacer_;
  bool has_polled_ = false;
  std::chrono::steady_clock::time_point text_held_until_;
  Bytes answer_;
  std::vector<Range> grants_;  // That it has used.
  std::uint64_t random_calls_ = 0;
  TaskResult result_;  // Its outcome is kFailed from the first crash, while the task flushes its text.
  std::uint32_t crashes_ = 0;
  bool ended_ = false;
  bool has_tried_inline_ = false;
  CheckpointKeeper* keeper_ = nullptr;
  std::optional<PositionReader> position_reader_;
  std::uint64_t progress_ = 0;  // At the last checkpoint.
  WorkClock work_{*stage_.sandbox};
  TINE_CHECKPOINTED((has_polled_, answer_, grants_, random_calls_, result_, memory_, files_, transcriber_, timeout_,
                     cpu_time_then_, node_time_then_, is_outbox_open_, processor_clock_, crashes_),
                    (stage_, task_, id_, snapshot_, host_, early_commits_, inspector_, guest_, file_calls_, children_,
                     rollback_, tools_, pacer_, text_held_until_, ended_, has_tried_inline_, keeper_, work_, test_,
                     cpu_clock_then_, outbox_, previewed_bytes_, next_preview_, clock_, position_reader_, progress_,
                     thread_clock_then_, window_, latest_, text_ends_))
};

}  // namespace tine
