#include "execute/task/attempt.h"

#include <csignal>

#include "abi/skipping.h"
#include "base/error_code.h"
#include "execute/program/instruction.h"
#include "execute/task/fork_calls.h"
#include "execute/task/inline_forks.h"
#include "execute/task/test_window.h"
#include "execute/task/tool_calls.h"

namespace tine {
namespace {

constexpr std::size_t kMostProtections = 1 << 16;  // Linux allows about as many mappings.
constexpr std::chrono::milliseconds kLongestHoldOfText{100};
constexpr std::uint32_t kMostCrashes = 32;
constexpr std::uint64_t kMostReasonBytes = 64 << 10;
constexpr std::uint64_t kMostExplanationBytes = 1024;
constexpr std::uint64_t kMostBytesPerLoggedRead = 1 << 20;
constexpr std::uint64_t kMostLiveReadBytes = 256 << 20;  // A device may have no end.

Result<std::optional<Stop>> Next(Result<Stop> stop) { return TRY(std::move(stop)); }

bool IsBlocksOfHeap(Range range) {
  return range.Valid() && range.Intersect(abi::kHeap) == range && (range.begin | range.end) % kBlockBytes == 0;
}

bool WritesMappingBack(abi::Call call) {
  using enum abi::Call;
  return call == kFileSize || call == kReadFile || call == kWriteFile || call == kProtect;
}

}  // namespace

Attempt::Attempt(Stage& stage, const TaskSpec& task, const Ref& snapshot, TaskHost& host)
    : stage_(stage),
      task_(task),
      id_(task.id()),
      snapshot_(snapshot),
      host_(host),
      guest_(stage.pager, stage.map),
      memory_(task, snapshot, stage.trees, stage.blobs, stage.pager, host, rules_version()),
      files_(task.fork.get(), stage.blobs, stage.context.program->descriptor().rules_version,
             stage.context.file_tables.get(), stage.blobs.cache().spool()),
      transcriber_(stage.blobs, host, [this] { return timeout_.BeforeCheckpoint(); }),
      children_(memory_, stage.blobs, files_, transcriber_, stage.map, host) {}

Result<TaskResult> Attempt::Run(CheckpointKeeper* keeper, const Resumption* from) && {
  keeper_ = keeper;
  Result<TaskResult> result = RunToEnd(from);
  if (!result) LeaveFiles(/*is_resumed=*/from != nullptr);
  return result;
}

Result<TaskResult> Attempt::RunToEnd(const Resumption* from) {
  if (const auto kept = host_.MayRunInline() ? stage_.context.inline_results->TakeResultOf(id_) : nullptr;
      kept && kept->first_digest == memory_.digest()) {
    if (std::optional<TaskResult> result = TRY(kept->ToTaskResult(task_, memory_.workspace())))
      return *std::move(result);
  }
  TRY(memory_.Begin(snapshot_));
  if (const std::uint64_t usual_bytes = stage_.context.job.stack_bytes; stage_.map.stack_bytes() != usual_bytes) {
    TRY(stage_.pager.Evict({abi::kInputs.end, abi::kHeap.begin}));  // The last task's had grown.
    stage_.map.set_stack_bytes(usual_bytes);
  }
  TRY(FindTestPart());
  if (test_.sums_coverage()) return SumShareOfCoverage();
  SetThreadPointer(task_.fork ? task_.fork->thread_pointer : 0);
  if (from == nullptr) TRY(StartTest());
  if (from == nullptr) BeginInspection(/*is_resumed=*/false);
  OpenWindow();
  stage_.sandbox->set_wants_stop([this] {
    return IsCheckpointDue(/*is_last=*/false) || host_.IsParked() || IsLookedAt() || stage_.stop.stop_requested();
  });
  std::optional<Stop> stop;
  if (!ended_) stop = TRY(from != nullptr ? Resume(*from) : Enter());
  while (stop) {
    if (host_.IsParked()) stop = TRY(StandStill(*std::move(stop)));
    stop = TRY(Dispatch(TRY(CheckpointIfDue(TRY(AnswerLooks(*std::move(stop)))))));
  }
  latest_ = Latest::kAllTaken;
  ExplainFailedBoot();

  if (result_.outcome != Outcome::kNeedsHeap) {
    TRY(timeout_.Finish());
    TRY(test_.is_test() ? ConcludeTest() : std::move(files_).Finish(result_));
    TRY(transcriber_.Release());
    TRY(transcriber_.CheckPublished());
    result_.transcript = std::move(transcriber_).Finish();
    result_.drew_entropy = random_calls_ > 0;
    result_.overran = HasOverrunUnlogged();
  }
  TRY(host_.log().Commit());
  if (result_.outcome == Outcome::kFailed && task_.fork && inspector_ == nullptr) memory_.Abandon();
  return std::move(result_);
}

Attempt::~Attempt() {
  tools_.StopAll();
  stage_.tool_time += tools_.processor_time();
}

Result<Stop> Attempt::Enter() {
  if (task_.fork && !test_.is_test() && rules_version() >= 15) {
    const RangeSet closed = TRY(ReadUnusedHeap(guest_));
    for (const Range& part : closed.ranges) TRY(stage_.pager.Protect({part, abi::Access::kNone}));
  }
  const abi::Descriptor& program = stage_.context.program->descriptor();
  const Address stack_top = abi::StackAt(id_.depth()).end;
  latest_ = Latest::kInMemory;
  return task_.fork ? stage_.sandbox->Enter(program.start_child, stack_top, task_.fork->argument,
                                            test_.is_test() ? abi::kTestIndex : task_.fork->first_index + task_.index)
                    : stage_.sandbox->Enter(program.start_root, stack_top, 0, 0);
}

Result<std::optional<Stop>> Attempt::Dispatch(const Stop& stop) {
  TRY(host_.AwaitTurn());
  TRY(clock_.EndIfDue());
  if (inspector_ != nullptr) {
    if (std::optional<Stop> next = TRY(inspector_->Intercept(stop))) return next;
  }
  return std::visit([&](const auto& why) { return this->Handle(why); }, stop);
}

Result<std::optional<Stop>> Attempt::Handle(const PageFault& fault) {
  const Program& program = *stage_.context.program;
  const Address page = fault.address / kPageBytes * kPageBytes;
  if (fault.write && TRY(rollback_.OnWrite(page))) return Next(stage_.sandbox->Continue());
  const bool is_unused = program.descriptor().rules_version >= 14 && stage_.pager.IsOfUnusedHeap(fault.address);
  if (!is_unused && stage_.pager.protections().FindForbidden({page, page + 1}, fault.write)) {
    return Dispatch(Crash{fmt::format("bad access to the protected page at {:#x} {}: if it guards a coroutine's stack, "
                                      "make that larger",
                                      page, program.DescribeCode(fault.instruction)),
                          SIGSEGV});
  }
  if (!is_unused && fault.write && stage_.pager.UnguardAt(fault.address)) return Next(stage_.sandbox->Continue());
  // A wild access to marks cannot be made to fault where they are mapped, so it is served where they are not. Under
  // rules 10 only a mark's own store was, which faults if its block was evicted just before.
  const bool is_wild = program.descriptor().rules_version < 11 && fault.address >= abi::kMemoryLimit &&
                       !(program.IsCode(fault.instruction) && IsMark(program.OriginalAt(fault.instruction)));
  if (!is_wild && !is_unused && TRY(stage_.pager.Fault(fault.address, fault.write)))
    return Next(stage_.sandbox->Continue());
  // With more memory it would not have faulted. So, as for a store that lands there, a failure must not be its answer.
  if (is_wild && TRY(stage_.pager.IsAmongMarksInUse(fault.address))) {
    return Fail(ErrorKind::kAbort, "task {} used a wild pointer into Tine's own memory {}", id_.ToString(),
                program.DescribeCode(fault.instruction));
  }
  const std::size_t stack = test_.is_test() ? 0 : id_.depth();  // A test goes on where the root left off.
  TRY(CheckpointIfDue(fault, /*is_failing=*/true));
  return Dispatch(Crash{stage_.map.DescribeBadAccess(fault.address, fault.instruction, stack), SIGSEGV});
}

Result<std::optional<Stop>> Attempt::Handle(TimerExpired) {
  TRY(stage_.pager.KeepWithinBudget());
  TRY(ReleaseTextIfDue());
  TRY(PreviewOutbox());
  TRY(WatchTimeout());
  early_commits_.OnTimer();
  TRY(Result<>(tools_.confirmation()));
  KeepTimerRunning();
  return Next(stage_.sandbox->Continue());
}

Result<std::optional<Stop>> Attempt::Handle(const Crash& crash) {
  if (result_.outcome == Outcome::kConflict) return std::nullopt;  // It crashed while explaining that.
  try {
    TRY(EmptyOutbox());
  } catch (const TaskFault&) {  // NOLINT(bugprone-empty-catch): the first reason stands.
  }
  // It may crash again while flushing. From rules 14 it then goes on with its other streams.
  if (++crashes_ > (rules_version() < 14 ? 1 : kMostCrashes)) return std::nullopt;
  if (result_.outcome != Outcome::kFailed) {
    result_.outcome = Outcome::kFailed;
    result_.reason = crash.reason;
    result_.exit_code = 128 + crash.signal;
  }
  rollback_.Abandon();
  TRY(stage_.pager.Protect({{0, abi::kMemoryLimit}, abi::Access::kAll}));  // Its text may lie under one.
  const abi::Descriptor& program = stage_.context.program->descriptor();
  latest_ = Latest::kInMemory;
  return Next(stage_.sandbox->Enter(program.on_fault, program.fault_stack_top, 0, 0));
}

Result<std::optional<Stop>> Attempt::Handle(const GateCall& call) {
  TRY(MakeRoom());
  if (MayTimeOut()) TRY(timeout_.BeforeServing());
  std::uint64_t value = 0;
  try {
    value = TRY(Serve(static_cast<abi::Call>(call.call), call.arguments));
  } catch (const TaskFault& fault) {
    return Dispatch(Crash{fault.reason, fault.signal});
  }
  if (ended_) return std::nullopt;
  TRY(WatchTimeout());
  KeepTimerRunning();
  latest_ = Latest::kInMemory;
  return Next(stage_.sandbox->Return(value));
}

Result<std::uint64_t> Attempt::Serve(abi::Call call, Address arguments) {
  using enum abi::Call;
  if (result_.outcome == Outcome::kConflict && (rules_version() < 14 || !WritesMappingBack(call)))
    return ServeAfterConflict(call, arguments);
  TRY(clock_.BeforeServing(call));
  TRY(EmptyOutbox());
  rollback_.CheckAllows(call);
  switch (call) {
    case kTakeAnswer: {
      const auto into = TRY(guest_.Read<abi::Buffer>(arguments));
      TRY(guest_.Write(into.address, ByteView(answer_).first(std::min(into.size, answer_.size()))));
      return 0;
    }
    case kArguments:
      return AnswerWithList(test_.Arguments());
    case kEnvironment:
      return AnswerWithList(test_.Environment());
    case kSeededTexts:
      return AnswerWithList(test_.SeededTexts());
    case kUserFolder:
      return AnswerWithList(stage_.context.job.user_folder);
    case kSetThreadPointer:
      SetThreadPointer(TRY(guest_.Read<Address>(arguments)));
      return 0;
    case kExit:
      TRY(Exit(TRY(guest_.Read<abi::Exit>(arguments))));
      return 0;
    case kForkWithHints:
      TRY(ForkWithHints(TRY(guest_.Read<abi::ForkWithHints>(arguments))));
      return 0;
    case kFork: {
      const auto fork = TRY(guest_.Read<abi::Fork>(arguments));
      if (MayRunInline()) TRY(TryInline(fork));
      if (!ended_) TRY(Fork(fork));
      return 0;
    }
    case kJoin:
      return Join(TRY(guest_.Read<abi::Join>(arguments)));
    case kAbandon:
      children_.Abandon(TRY(guest_.Read<std::uint64_t>(arguments)));
      return 0;
    case kGrowHeap:
      TRY(BeforeWaiting());
      TRY(GrowHeap(arguments));
      return 0;
    case kPickHeap:
      return PickHeap(TRY(guest_.Read<abi::Range>(arguments))) ? 1 : 0;
    case kDiscard:
      for (const abi::Range& range : TRY(guest_.Read(TRY(guest_.Read<abi::Array<abi::Range>>(arguments))))) {
        TRY(Discard(range));
      }
      return 0;
    case kDropPages: {
      const Range range = TRY(guest_.Read<abi::Range>(arguments));
      if (!IsBlocksOfHeap(range)) throw TaskFault{"the task dropped memory that is not whole blocks of the heap"};
      TRY(memory_.DropPages(range));
      return 0;
    }
    case kStoreZeros:
      TRY(StoreZeros(TRY(guest_.Read<abi::Range>(arguments))));
      return 0;
    case kHasStored:
      return TRY(memory_.HasStored(TRY(guest_.Read(TRY(guest_.Read<abi::Array<abi::Range>>(arguments)))))) ? 1 : 0;
    case kHasWritten:
      return TRY(memory_.HasWritten(TRY(guest_.ReadRanges(TRY(guest_.Read<abi::Array<abi::Range>>(arguments)))))) ? 1
                                                                                                                  : 0;
    case kFree:
      TRY(Free(TRY(guest_.Read<abi::Array<abi::Range>>(arguments))));
      return 0;
    case kConflictsIn:
    case kExplainConflict:
      throw TaskFault{"the task spoke of a conflict that it does not have"};
    case kWriteText:
      TRY(WriteText(TRY(guest_.Read<abi::WriteText>(arguments))));
      return 0;
    case kOpenOutbox:
      is_outbox_open_ = true;
      return 0;
    case kRouteText:
      TRY(RouteText(TRY(guest_.Read<abi::RouteText>(arguments))));
      return 0;
    case kFindInput:
      return file_calls_.FindInput(arguments);
    case kListFiles:
      return AnswerWithList(TRY(file_calls_.ListFiles(TRY(guest_.Read<abi::Folder>(arguments)))));
    case kLookUp:
      return file_calls_.LookUp(TRY(guest_.Read<abi::LookUp>(arguments)), test_);
    case kListFolder:
      return AnswerWithList(TRY(file_calls_.ListFolder(TRY(guest_.Read<abi::LookUp>(arguments)))));
    case kNoteTold:
    case kFileSize:
    case kResizeFile:
    case kWriteFile:
    case kWriteOrAppend:
    case kReadFile:
    case kRemoveFile:
    case kRenameFile:
      return file_calls_.Access(call, TRY(guest_.Read<abi::FileAccess>(arguments)));
    case kRandom:
      return std::bit_cast<std::array<std::uint64_t, 4>>(test_.RandomSource(random_calls_++))[0];
    case kNow:
      return TRY(host_.log().Now()).count();
    case kLeaseClock:
      has_polled_ = true;
      return TRY(clock_.Begin()).count();
    case kReadLive:
      TRY(BeforeWaiting());
      return ReadLive(TRY(guest_.Read<abi::ReadLive>(arguments)));
    case kReadStdin:
      TRY(BeforeWaiting());
      return ReadStdin(TRY(guest_.Read<std::uint64_t>(arguments)));
    case kUseTool:
      return UseTool(TRY(guest_.Read<abi::UseTool>(arguments)));
    case kBeginRollback:
      TRY(rollback_.Begin(TRY(guest_.Read<abi::Range>(arguments))));
      return 0;
    case kRollBack:
      TRY(rollback_.Finish());
      return 0;
    case kProtect:
      return TRY(Protect(TRY(guest_.Read<abi::Array<abi::Protection>>(arguments)))) ? 1 : 0;
    case kGrowStack:
      return GrowStack(TRY(guest_.Read<std::uint64_t>(arguments)));
    case kPollStdin:
      return PollStdin(TRY(guest_.Read<std::chrono::nanoseconds>(arguments)));
    case kPollTimer:
      return PollTimers({TRY(guest_.Read<abi::PollTimer>(arguments)), INT64_MAX});
    case kPollTimers:
      return PollTimers(TRY(guest_.Read<abi::PollTimers>(arguments)));
    case kTakeProcessorTime:
      return host_.log().PollTimer([used = processor_clock_.Take()] { return used.count(); });
    case kTakeHeldTime:
      return host_.log().PollTimer([&] { return tools_.TakeHeldTime().count(); });
    case kDescribeTest:
      return DescribeTest(arguments);
    case kRunTests:
      TRY(RunTests(TRY(guest_.Read<std::uint64_t>(arguments))));
      return 0;
    case kTestNumber:
      return id_.is_root() ? 0 : id_.AncestorAt(1).number();
    case kStartTimeout:
      StartTimeout();
      return 0;
    case kTimedOut:
      return TimeOut(arguments);

    case kWarn:
      TRY(Warn(TRY(guest_.Read<abi::Warn>(arguments))));
      return 0;
  }
  throw TaskFault{"the task made a call that its node does not know"};
}

Result<std::uint64_t> Attempt::ServeAfterConflict(abi::Call call, Address arguments) {
  if (call == abi::Call::kConflictsIn) {
    const Range range = TRY(guest_.Read<abi::Range>(arguments));
    return range.Valid() && children_.has_clashed() && TRY(children_.ClashesIn(range)) ? 1 : 0;
  }
  if (call == abi::Call::kExplainConflict && children_.has_clashed()) {
    const auto text = TRY(guest_.Read<abi::Buffer>(arguments));
    result_.conflict->explanation = TRY(guest_.ReadText({text.address, std::min(text.size, kMostExplanationBytes)}));
  }
  ended_ = true;
  return 0;
}

Result<> Attempt::BeforeWaiting() {
  TRY(transcriber_.Release());
  early_commits_.BeforeWaiting();
  return {};
}

Result<> Attempt::ReleaseTextIfDue() {
  if (!transcriber_.is_holding() || std::chrono::steady_clock::now() < text_held_until_) return {};
  TRY(transcriber_.Release());
  text_held_until_ = std::chrono::steady_clock::now() + kLongestHoldOfText;
  return {};
}

void Attempt::KeepTimerRunning() {
  stage_.sandbox->KeepTimerRunning(host_.log().has_uncommitted() || transcriber_.is_holding() ||
                                   timeout_.has_started() || (is_outbox_open_ && id_.is_root()));
}

std::uint64_t Attempt::Answer(Bytes answer) {
  answer_ = std::move(answer);
  return answer_.size();
}

std::uint64_t Attempt::AnswerWithList(const std::vector<std::string>& items) {
  Bytes list;
  for (const std::string& item : items) Append(list, AsBytes({item.c_str(), item.size() + 1}));
  return Answer(std::move(list));
}

void Attempt::SetThreadPointer(Address address) {
  if (address >= abi::kMemoryLimit) throw TaskFault{"the task set its thread pointer outside its memory"};
  if (std::exchange(stage_.thread_pointer, address) != address) stage_.sandbox->SetThreadPointer(address);
}

Result<> Attempt::Exit(const abi::Exit& exit) {
  timeout_.NoteEnd();
  if (exit.failed == abi::skip::kWrongSkip && rules_version() >= 15) {
    return Fail(
        ErrorKind::kAbort, "task {} skipped logic that was not idle, in {}; build with -fno-tine-skip, and report this",
        id_.ToString(), TRY(guest_.ReadText({exit.reason.address, std::min(exit.reason.size, kMostReasonBytes)})));
  }
  // After a crash or a timeout, the runtime gives a reason only if the task had failed before.
  const bool had_failed = rules_version() >= 14 && exit.failed != 0 && exit.reason.size != 0;
  if (result_.outcome == Outcome::kFailed && !had_failed) {
    // The reason for the crash stands.
  } else if (exit.failed != 0) {
    result_.reason = TRY(guest_.ReadText({exit.reason.address, std::min(exit.reason.size, kMostReasonBytes)}));
    result_.exit_code = static_cast<std::int32_t>(exit.exit_code);
    result_.outcome = Outcome::kFailed;
    if (result_.test) result_.test->timed_out = false;
  } else if (task_.fork) {
    rollback_.CheckAllows(abi::Call::kJoin);
    const RangeSet dropped = TRY(guest_.ReadRanges(exit.drop));
    result_.message = ToBytes(AsBytes(TRY(guest_.ReadText(exit.message))));
    RangeSet picks = TRY(guest_.ReadRanges(exit.picks));
    TRY(memory_.Finish(dropped, result_));
    result_.picks = std::move(picks);
  }
  if (exit.failed != 0 && rules_version() >= 14) result_.message = ToBytes(AsBytes(TRY(guest_.ReadText(exit.message))));
  ended_ = true;
  return {};
}

// Each of these would have the node do something at a fork or a join, or for a child, that InlineForks does not.
bool Attempt::MayRunInline() const {
  // Nobody times an inline task, so it must be promoted long before it could overrun.
  if (test_.setup().timeout && *test_.setup().timeout < 10 * Heartbeat::LongestBeat()) return false;
  return task_.fork && !has_tried_inline_ && !children_.has_forked() && rules_version() >= 15 && host_.MayRunInline() &&
         inspector_ == nullptr && id_ == id_.Name() && result_.outcome == Outcome::kOk && !is_outbox_open_ &&
         !timeout_.has_started() && stage_.map.stack_bytes() == stage_.context.job.stack_bytes;
}

Result<> Attempt::TryInline(const abi::Fork& fork) {
  has_tried_inline_ = true;
  const bool is_timed = test_.list() != nullptr;
  const std::chrono::nanoseconds clock_before = is_timed ? ReadCpuClock() : cpu_clock_then_;
  const std::chrono::nanoseconds used_before = processor_clock_.Untaken();
  std::optional<TaskResult> result =
      TRY(InlineForks::Try({stage_, task_, host_, guest_, memory_, transcriber_, files_}, fork));
  if (is_timed) cpu_clock_then_ += ReadCpuClock() - clock_before;       // Each task has the whole timeout for itself.
  processor_clock_.LeaveOut(processor_clock_.Untaken() - used_before);  // Its own part of that is done again.
  if (result) result_ = *std::move(result);
  ended_ = result.has_value();
  return {};
}

Result<> Attempt::Fork(const abi::Fork& fork) {
  ForkSpec spec = TRY(ReadFork(guest_, stage_.map, id_, fork));
  spec.thread_pointer = stage_.thread_pointer;
  children_.nested_forks().set_max_ticks(fork.max_ticks);
  return children_.Fork(std::move(spec));
}

Result<> Attempt::ForkWithHints(const abi::ForkWithHints& given) {
  auto [hints, names] = TRY(ReadHints(guest_, id_, given));
  host_.DescribeChildren(hints);
  TRY(Fork(given.fork));
  if (names.names.empty()) return {};
  transcriber_.AddNames(std::move(names));
  return transcriber_.Publish();
}

Result<std::uint64_t> Attempt::Join(const abi::Join& join) {
  TRY(BeforeWaiting());
  Children::Joined joined = TRY(inspector_ != nullptr ? inspector_->Join(join) : children_.Join(join));
  if (joined.conflict) {
    result_ = {.outcome = Outcome::kConflict, .conflict = std::move(joined.conflict)};
    ended_ = rules_version() < (children_.has_clashed() ? 11 : 14);
    if (ended_) return 0;
    joined.reports = ToBytes(BytesOf(abi::JoinReport{0, abi::JoinReport::kConflict, sizeof(Address)}));
    Append(joined.reports, BytesOf(result_.conflict->address));
  } else if (children_.nested_forks().are_too_many()) {
    throw TaskFault{children_.nested_forks().Describe()};
  }
  if (joined.reports.size() <= join.room.size) TRY(guest_.Write(join.room.address, joined.reports));
  return Answer(std::move(joined.reports));
}

Result<> Attempt::GrowHeap(Address arguments) {
  const auto request = TRY(guest_.Read<abi::GrowHeap>(arguments));
  if (!task_.fork || test_.is_test()) throw TaskFault{"the root has no parent to ask for heap"};
  const std::optional<Range> grant = grants_.size() < task_.heap_grants.size()
                                         ? task_.heap_grants[grants_.size()]
                                         : TRY(host_.AwaitGrant(request.size_bytes));
  if (grant) return guest_.Write(arguments + offsetof(abi::GrowHeap, grant), BytesOf(grants_.emplace_back(*grant)));
  result_ = {.outcome = Outcome::kNeedsHeap, .wanted_heap_bytes = request.size_bytes};
  ended_ = true;
  return {};
}

bool Attempt::PickHeap(Range blocks) {
  if (id_ != id_.Name()) return false;
  children_.NotePick(blocks);
  return true;
}

Result<> Attempt::Free(abi::Array<abi::Range> allocations) {
  for (const Range allocation : TRY(guest_.Read(allocations))) {
    if (!allocation.Valid() || allocation.empty()) throw TaskFault{"the task freed memory that it cannot have"};
    TRY(MakeRoom());
    memory_.Free(allocation);
  }
  return {};
}

Result<> Attempt::Discard(Range range) {
  if (!IsBlocksOfHeap(range)) throw TaskFault{"the task discarded memory that is not whole blocks of the heap"};
  return memory_.Discard(range);
}

Result<> Attempt::StoreZeros(Range range) {
  if (!IsBlocksOfHeap(range) || range.size() > abi::kMostStoredZeros) {
    throw TaskFault{"the task asked its node to zero memory that is not a few whole blocks of the heap"};
  }
  guest_.CheckProtections(range, /*write=*/true);
  return stage_.pager.StoreZeros(range);
}

Result<bool> Attempt::Protect(abi::Array<abi::Protection> protections) {
  for (const abi::Protection& protection : TRY(guest_.Read(protections))) {
    const Range pages = protection.pages;
    if (pages.empty() || pages.end > abi::kMemoryLimit || (pages.begin | pages.end) % kPageBytes != 0 ||
        protection.access > abi::Access::kLast || !stage_.map.IsWritable(pages, id_.depth())) {
      return false;
    }
    TRY(stage_.pager.Protect(protection));
    if (stage_.pager.protections().size() > kMostProtections) {
      throw TaskFault{fmt::format("mmap and mprotect have protected more than {} separate ranges", kMostProtections)};
    }
  }
  return true;
}

std::uint64_t Attempt::GrowStack(std::uint64_t size_bytes) {
  const std::uint64_t rounded = (std::min(size_bytes, abi::kMostStackBytes) + abi::kMiB - 1) / abi::kMiB * abi::kMiB;
  stage_.map.set_stack_bytes(std::max(stage_.map.stack_bytes(), rounded));
  return stage_.map.stack_bytes();
}

Result<> Attempt::WriteText(const abi::WriteText& write) {
  if (write.stream > abi::Stream::kLast) throw TaskFault{"the task wrote to a stream that does not exist"};
  TRY(guest_.ForEachPiece(write.text, [&](ByteView piece) { return test_.AddOwnText(write.stream, piece); }));
  return PublishOrHoldText();
}

Result<> Attempt::PublishOrHoldText() {
  if (!has_polled_ || !host_.log().has_uncommitted()) return transcriber_.Publish();
  transcriber_.Hold();
  return ReleaseTextIfDue();
}

Result<> Attempt::Warn(const abi::Warn& warn) {
  if (warn.kind > abi::Warn::Kind::kLast) throw TaskFault{"the task gave a kind of warning that does not exist"};
  std::string text = TRY(guest_.ReadText({warn.text.address, std::min(warn.text.size, Warning::kMostBytes)}));
  return test_.AddWarning(warn.kind, std::move(text)) ? transcriber_.Publish() : Result<>();
}

Result<> Attempt::RouteText(const abi::RouteText& route) {
  if (std::max(route.from, route.stream) > abi::Stream::kLast || route.kind > abi::RouteText::kLast) {
    throw TaskFault{"the task sent its children's text to a stream that does not exist"};
  }
  Transcriber::Route to = std::monostate();
  if (route.kind == abi::RouteText::kToStream) to = test_.RouteTo(route.stream);
  if (route.kind == abi::RouteText::kToEndOfFile) to = TRY(guest_.ReadName(route.file));
  transcriber_.SetRoute(route.from, std::move(to));
  return {};
}

Result<std::uint64_t> Attempt::ReadLive(const abi::ReadLive& read) {
  const std::string name = TRY(guest_.ReadName(read.name));
  Bytes all;
  while (true) {
    const std::uint64_t size = std::min(read.size - all.size(), kMostBytesPerLoggedRead);
    const std::optional<Bytes> piece = TRY(host_.log().ReadLive(name, read.offset + all.size(), size));
    if (!piece) return abi::kNoFile;
    Append(all, *piece);
    if (piece->size() < size || all.size() >= read.size) return Answer(std::move(all));
    if (all.size() >= kMostLiveReadBytes) {
      return Fail(ErrorKind::kAbort, "a read of {} is over {} MiB; give it as an --input", name,
                  kMostLiveReadBytes >> 20);
    }
    TRY(host_.AwaitTurn());
    TRY(MakeRoom(all.size()));  // The log has it all too, and may grow just as `all` does.
  }
}

Result<std::uint64_t> Attempt::UseTool(abi::UseTool use) {
  if (rules_version() < 14) use.waits_for_ever = 0;
  has_polled_ = true;
  TRY(ReleaseTextIfDue());
  return Answer(TRY(ServeToolCall(use, guest_, host_.log(), tools_, early_commits_)));
}

Result<> Attempt::WhileToolWorks() {
  TRY(host_.AwaitTurn());
  TRY(MakeRoom());
  early_commits_.OnTimer();
  AnswerLooks();
  return ReleaseTextIfDue();
}

Result<std::uint64_t> Attempt::ReadStdin(std::uint64_t size) {
  return Answer(id_.is_root() ? TRY(host_.log().ReadStdin(std::min(size, kMostBytesPerLoggedRead))) : Bytes());
}

Result<std::uint64_t> Attempt::PollStdin(std::chrono::nanoseconds patience) {
  if (!id_.is_root()) return 1;
  has_polled_ = true;
  TRY(patience.count() > 0 ? BeforeWaiting() : ReleaseTextIfDue());
  return host_.log().PollStdin(patience);
}

Result<std::uint64_t> Attempt::PollTimers(const abi::PollTimers& poll) {
  const std::chrono::nanoseconds took = pacer_.EndSlice(std::chrono::steady_clock::now());
  has_polled_ = true;
  TRY(ReleaseTextIfDue());
  return host_.log().PollTimer([&]() -> std::uint64_t {
    const std::chrono::nanoseconds now = std::chrono::system_clock::now().time_since_epoch();
    const std::chrono::nanoseconds due{poll.real.due};
    const std::chrono::nanoseconds used = processor_clock_.Untaken(), allowed{poll.processor_due};
    if (now >= due || used >= allowed) return 0;
    return SlicePacer::NextSlice(poll.real.slice_work, took, std::min(due - now, allowed - used));
  });
}

}  // namespace tine
