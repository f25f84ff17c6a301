#include "execute/task/command_checkpoints.h"

#include "execute/task/work_clock.h"

namespace tine {

CommandCheckpoints::CommandCheckpoints(const RunContext& context, const TaskSpec& task, AttemptBlobs& blobs,
                                       TaskHost& host, const Resumption* from)
    : context_(context), task_(task), blobs_(blobs), from_(from) {
  if (CheckpointKeeper* const keeper = host.checkpoint_keeper()) keeper_ = keeper->ForLosses();
}

Result<std::shared_ptr<const CommandResumption>> CommandCheckpoints::Resume(OutFiles& files, Transcriber& transcriber) {
  if (from_ == nullptr) return nullptr;
  const auto reader = std::make_shared<CheckpointReader>(blobs_, from_->blobs);
  TRY(reader->OpenAs(from_->checkpoint, LabelOf(from_->checkpoint, context_, task_)));
  auto resumption = std::make_shared<CommandResumption>();
  if (!reader->Get(resumption->state, files, transcriber) || !reader->done()) return std::unexpected(reader->error());
  resumption->read = [reader](const Hash& hash) -> Result<Bytes> {
    const std::optional<Blob> blob = reader->ReadBlob(hash);
    if (!blob) return std::unexpected(reader->error());
    return ToBytes(blob->bytes());
  };
  return resumption;
}

bool CommandCheckpoints::IsDue(const CommandUsage& usage) {
  const auto without_chunks = [&] { return usage.memory_bytes; };
  const auto estimate = [&] { return usage.memory_bytes + usage.long_file_bytes; };
  return keeper_ != nullptr &&
         keeper_->IsDue({.estimate_bytes = estimate, .estimate_bytes_without_chunks = without_chunks});
}

// The command has read nothing from its log but its timeout, which a resumed attempt reads again.
Result<> CommandCheckpoints::Take(PausedCommand& command, OutFiles& files, Transcriber& transcriber) {
  const auto began = std::chrono::steady_clock::now();
  const std::chrono::nanoseconds used_before = ThreadCpuTime();
  CheckpointWriter writer(blobs_, keeper_);
  const auto write = [&]() -> Result<Checkpoint> {
    CommandState state = TRY(command.Save([&](ByteView bytes) -> Result<Hash> {
      const Hash hash = writer.AddBlob(bytes);
      return writer.has_failed() ? writer.Finish() : hash;
    }));
    Checkpoint head{.build = OwnBuild(), .work = state.processor_time};
    writer.Put(LabelOf(head, context_, task_), state, files, transcriber);
    head.contents = TRY(writer.Finish());
    return head;
  };
  const Result<Checkpoint> written = write();
  // The command's own copying of its pages costs about a third as much as this thread's reading and hashing.
  return keeper_->Finish(written, {.processor = (ThreadCpuTime() - used_before) * 4 / 3,
                                   .pause = std::chrono::steady_clock::now() - began,
                                   .added_bytes = writer.added_bytes()});
}

}  // namespace tine
