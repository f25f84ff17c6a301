// The part of Attempt that takes checkpoints, and goes on from one.

#include "base/profile/stopwatch.h"
#include "execute/task/attempt.h"
#include "execute/task/checkpoint_codec.h"

namespace tine {

bool Attempt::IsCheckpointDue(bool is_last) {
  // After a fork, what its children made and where that is would have to go with it. A rollback is soon over.
  if (keeper_ == nullptr || children_.has_forked() || rollback_.is_active()) return false;
  work_.Tick();
  return keeper_->IsDue({is_last, [this] {
                           CheckpointWriter counter(stage_.blobs, nullptr);
                           counter.Put(*this);
                           return counter.added_bytes();
                         }});
}

Result<> Attempt::CheckpointIfDue(const Stop& stop) {
  const auto* call = std::get_if<GateCall>(&stop);
  const auto calls = [&](abi::Call which) { return call != nullptr && call->call == std::to_underlying(which); };
  const bool forks = calls(abi::Call::kFork) || calls(abi::Call::kRunTests);
  if (!IsCheckpointDue(/*is_last=*/forks) || !stage_.sandbox->CanSaveProcessor(stop)) return {};

  const auto began = std::chrono::steady_clock::now();
  Checkpoint head{.build = OwnBuild(), .heap_grants = static_cast<std::uint32_t>(grants_.size()), .work = work_.Read()};
  const ProcessorState processor = TRY(stage_.sandbox->SaveProcessor(stop));
  CheckpointWriter writer(stage_.blobs, keeper_);
  const auto write = [&]() -> Result<Checkpoint> {
    TRY(PrepareTestForCheckpoint());
    const LogCursor cursor = TRY(host_.log().Tell());
    writer.Put(LabelOf(head), processor, cursor, stage_.thread_pointer, stage_.map.stack_bytes(), *this);
    head.contents = TRY(writer.Finish());
    return head;
  };
  const Result<Checkpoint> written = write();
  return keeper_->Finish(written, {.processor = work_.Read() - head.work,
                                   .pause = std::chrono::steady_clock::now() - began,
                                   .added_bytes = writer.added_bytes()});
}

Hash Attempt::LabelOf(const Checkpoint& head) const {
  const RunContext& run = stage_.context;
  return HashWithAddedFields("checkpoint", head.build, head.heap_grants, head.work, run.cache.account().run(), run.job,
                             HashValues("task", task_.fork, task_.index));
}

Result<Stop> Attempt::Resume(const Resumption& from) {
  const Checkpoint& head = from.checkpoint;
  if (head.build != OwnBuild()) return std::unexpected(BadCheckpoint("was taken by another build of Tine"));
  CheckpointReader reader(stage_.blobs, from.blobs);
  Hash label;
  if (!reader.Open(head.contents) || !reader.Get(label)) return std::unexpected(reader.error());
  if (label != LabelOf(head) || head.work.count() < 0) return std::unexpected(BadCheckpoint("is another task's"));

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
  TRY(memory_.WitnessAgain());
  TRY(transcriber_.PublishAgain());
  TRY(WatchTimeout());
  KeepTimerRunning();
  return stage_.sandbox->ContinueFrom(processor);
}

bool Attempt::RestoreRest(CheckpointReader& /*reader*/) const {
  // Only a crash sets any of the result before the task ends.
  const TaskResult crashed{.outcome = Outcome::kFailed, .exit_code = result_.exit_code, .reason = result_.reason};
  return EncodeFixed(result_) == EncodeFixed(result_.outcome == Outcome::kOk ? TaskResult() : crashed);
}

}  // namespace tine
