// The part of Attempt that takes checkpoints, and goes on from one.

#include "base/profile/stopwatch.h"
#include "execute/task/attempt.h"
#include "execute/task/checkpoint_codec.h"

namespace tine {
namespace {

Result<std::vector<Inspector::Region>> ListRegions(Stage& stage, std::size_t depth) {
  std::vector<Inspector::Region> regions;
  for (const Segment& segment : stage.context.program->segments()) regions.push_back({segment.range});
  for (const AddressMap::Input& input : stage.map.inputs()) {
    if (!input.bytes.empty()) regions.push_back({{input.bytes.begin, StartOf(input.bytes.end_block())}});
  }
  for (auto& [range, blocks] : regions) {
    for (BlockIndex block = range.first_block(); block < range.end_block(); ++block) blocks.push_back(block);
  }
  for (std::size_t each = 0; each <= depth; ++each) {
    const Range stack = abi::StackAt(each, stage.map.stack_bytes());
    regions.push_back({stack, TRY(stage.pager.ListBlocksInUse(stack))});
  }
  regions.push_back({abi::kHeap, TRY(stage.pager.ListBlocksInUse(abi::kHeap))});
  return regions;
}

}  // namespace

// After a fork, what its children made and where that is would have to go with it. A rollback is soon over.
bool Attempt::CanCheckpoint() const {
  return keeper_ != nullptr && !children_.has_forked() && !has_tried_inline_ && !rollback_.is_active();
}

bool Attempt::IsCheckpointDue(bool is_last, bool is_failing) {
  if (!CanCheckpoint()) return false;
  work_.Tick();
  const auto estimate = [this](bool with_chunks) {
    CheckpointWriter counter(stage_.blobs, nullptr);
    counter.Put(*this);
    return counter.added_bytes() - (with_chunks ? 0 : counter.estimated_chunk_bytes());
  };
  return keeper_->IsDue({.is_last = is_last,
                         .estimate_bytes = [estimate] { return estimate(true); },
                         .estimate_bytes_without_chunks = [estimate] { return estimate(false); },
                         .is_failing = is_failing,
                         .read_work = [this] { return work_.Read(); }});
}

Result<bool> Attempt::FailsWith(const GateCall& call) const try {
  if (call.call == std::to_underlying(abi::Call::kTimedOut)) return true;
  return call.call == std::to_underlying(abi::Call::kExit) && TRY(guest_.Read<abi::Exit>(call.arguments)).failed != 0;
} catch (const TaskFault&) {
  return false;
}

Result<Stop> Attempt::CheckpointIfDue(Stop stop) {
  if (!CanCheckpoint()) return stop;
  const auto* call = std::get_if<GateCall>(&stop);
  const bool is_taken = TRY(CheckpointIfDue(stop, call != nullptr && TRY(FailsWith(*call))));
  // It has read the task's memory, and so may have mapped the very block that was missed.
  return is_taken && std::holds_alternative<PageFault>(stop) ? stage_.sandbox->Continue() : std::move(stop);
}

Result<bool> Attempt::CheckpointIfDue(const Stop& stop, bool is_failing) {
  const auto* call = std::get_if<GateCall>(&stop);
  const auto calls = [&](abi::Call which) { return call != nullptr && call->call == std::to_underlying(which); };
  const bool forks = calls(abi::Call::kFork) || calls(abi::Call::kRunTests);
  is_failing = is_failing && result_.outcome == Outcome::kOk;
  if (!IsCheckpointDue(/*is_last=*/forks, is_failing) || !stage_.sandbox->CanSaveProcessor(stop)) return false;
  if (inspector_ != nullptr && !inspector_->MayCheckpoint()) return false;
  TRY(TakeCheckpoint(stop, is_failing));
  return true;
}

std::optional<TaskPosition> Attempt::FindPosition(bool is_failing) {
  // A child's first few instructions still have its parent's ticks.
  constexpr std::chrono::milliseconds kLongerThanAnyPrologue{20};
  const bool has_begun = progress_ > 0 || id_.is_root() || work_.ReadSandbox() >= kLongerThanAnyPrologue;
  if (!has_begun || result_.outcome != Outcome::kOk) return std::nullopt;
  if (!position_reader_) position_reader_.emplace(*stage_.context.program);
  Result<TaskPosition> position = position_reader_->Read(guest_);
  if (position && is_failing) position->progress = TaskPosition::kFailing;
  if (!position || position->progress < progress_) return std::nullopt;
  progress_ = position->progress;
  return *position;
}

Result<> Attempt::TakeCheckpoint(const Stop& stop, bool is_failing) {
  const auto began = std::chrono::steady_clock::now();
  Checkpoint head{.build = OwnBuild(), .heap_grants = static_cast<std::uint32_t>(grants_.size()), .work = work_.Read()};
  const ProcessorState processor = TRY(stage_.sandbox->SaveProcessor(stop));
  CheckpointWriter writer(stage_.blobs, keeper_);
  const auto write = [&]() -> Result<Checkpoint> {
    TRY(PrepareTestForCheckpoint());
    processor_clock_.BeforeCheckpoint();
    head.position = FindPosition(is_failing);
    const LogCursor cursor = TRY(host_.log().Tell());
    writer.Put(LabelOf(head, stage_.context, task_), processor, cursor, stage_.thread_pointer, stage_.map.stack_bytes(),
               *this);
    head.contents = TRY(writer.Finish());
    return head;
  };
  const Result<Checkpoint> written = write();
  return keeper_->Finish(written, {.processor = work_.Read() - head.work,
                                   .pause = std::chrono::steady_clock::now() - began,
                                   .added_bytes = writer.added_bytes()});
}

// Only where it can take a checkpoint, and holds nothing that another task might wait for.
Result<Stop> Attempt::StandStill(Stop stop) {
  if (rollback_.is_active() || !stage_.sandbox->CanSaveProcessor(stop)) return stop;
  const auto meanwhile = [&]() -> Result<> {
    TRY(stage_.pager.KeepWithinBudget());
    TRY(ReleaseTextIfDue());
    AnswerLooks();
    TRY(CheckpointIfDue(stop, /*is_failing=*/false));
    return {};
  };
  TRY(host_.AwaitSlot(meanwhile));
  return std::holds_alternative<PageFault>(stop) ? stage_.sandbox->Continue() : std::move(stop);
}

Result<Stop> Attempt::Resume(const Resumption& from) {
  const Checkpoint& head = from.checkpoint;
  stage_.blobs.set_earlier_chunks(from.chunks);
  CheckpointReader reader(stage_.blobs, from.blobs);
  TRY(reader.OpenAs(head, LabelOf(head, stage_.context, task_)));

  ProcessorState processor;
  LogCursor cursor;
  Address thread_pointer = 0;
  JobSpec grown;
  if (!reader.Get(processor, cursor, thread_pointer, grown.stack_bytes) || thread_pointer >= abi::kMemoryLimit ||
      !grown.Valid()) {
    return std::unexpected(reader.error());
  }
  SetThreadPointer(thread_pointer);
  stage_.map.set_stack_bytes(grown.stack_bytes);
  if (!reader.Get(*this) || !reader.done()) return std::unexpected(reader.error());
  if (std::ranges::mismatch(grants_, task_.heap_grants).in1 != grants_.end()) {
    return std::unexpected(BadCheckpoint("has used heap that this attempt was not granted"));
  }
  if (const Result<> found = cursor.entries > 0 ? host_.log().Seek(cursor) : Result<>(); !found) {
    const bool differs = found.error().kind == ErrorKind::kBadInput;
    return std::unexpected(differs ? BadCheckpoint("rests on values that are not in the input log") : found.error());
  }

  work_.Set(head.work);
  if (head.position) progress_ = head.position->progress;
  TRY(memory_.WitnessAgain());
  TRY(transcriber_.PublishAgain());
  TRY(WatchTimeout());
  KeepTimerRunning();
  BeginInspection(/*is_resumed=*/true);
  latest_ = Latest::kInMemory;
  return stage_.sandbox->ContinueFrom(processor);
}

void Attempt::BeginInspection(bool is_resumed) {
  if (inspector_ == nullptr) return;
  const auto take_checkpoint = [this]() -> Result<bool> {
    if (!CanCheckpoint() || !stage_.sandbox->CanSaveProcessor(TimerExpired())) return false;
    progress_ = std::max<std::uint64_t>(progress_, 1);  // It asks only once the task has begun.
    TRY(TakeCheckpoint(TimerExpired(), /*is_failing=*/false));
    return true;
  };
  const auto serve_fault = [&pager = stage_.pager](const PageFault& fault) -> Result<bool> {
    if (pager.protections().FindForbidden({fault.address, fault.address + 1}, fault.write)) return false;
    return (fault.write && pager.UnguardAt(fault.address)) || TRY(pager.Fault(fault.address, fault.write));
  };
  const auto read_file = [this](const std::string& name, std::uint64_t offset,
                                std::size_t size) -> Result<std::string> {
    TRY(EmptyOutbox());
    std::string part;
    while (part.size() < size) {
      const Blob some = TRY(files_.ReadSome(name, offset + part.size()));
      if (some.bytes().empty()) break;
      part += AsText(some.bytes()).substr(0, size - part.size());
    }
    return part;
  };
  const auto visit_own_text = [this](std::uint64_t& seen_bytes, const Transcriber::Visitor& visit) -> Result<> {
    TRY(EmptyOutbox());
    return transcriber_.VisitOwnText(seen_bytes, visit);
  };
  inspector_->Begin({*stage_.sandbox, guest_, children_, is_resumed, take_checkpoint, serve_fault,
                     [this] { return ListRegions(stage_, id_.depth()); }, read_file, visit_own_text});
}

bool Attempt::RestoreRest(CheckpointReader& /*reader*/) const {
  // Only a crash sets any of the result before the task ends.
  const TaskResult crashed{.outcome = Outcome::kFailed, .exit_code = result_.exit_code, .reason = result_.reason};
  return EncodeFixed(result_) == EncodeFixed(result_.outcome == Outcome::kOk ? TaskResult() : crashed);
}

}  // namespace tine
