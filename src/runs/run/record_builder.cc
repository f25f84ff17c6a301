#include "runs/run/record_builder.h"

#include "runs/run/cause.h"

namespace tine {
namespace {

class StoppableSource final : public BlobSource {
 public:
  StoppableSource(BlobSource& source, std::stop_token stop) : source_(source), stop_(std::move(stop)) {}

  Result<Blob> Get(const Ref& ref) override {
    if (stop_.stop_requested()) return Fail(ErrorKind::kCancelled, "the run was stopped");
    return source_.Get(ref);
  }
  void Prefetch(std::span<const Ref> refs) override { source_.Prefetch(refs); }

 private:
  BlobSource& source_;
  const std::stop_token stop_;
};

RunStatus StatusOf(const TaskResult& root) {
  // No join is left to report a file that the root itself made a second time, so that counts here.
  if (root.conflict) return RunStatus::kConflict;
  return root.outcome == Outcome::kOk && root.exit_code == 0 ? RunStatus::kOk : RunStatus::kFailed;
}

Hash OutputHashOf(const RunRecord& record) {
  return HashValues("output 1", ToBytes(AsBytes(ToString(record.status))), record.exit_code, record.stdout_text,
                    record.stderr_text, record.files, record.conflict);
}

}  // namespace

RecordBuilder::RecordBuilder(BlobSource& source, BlobSink& sink)
    : source_(source), stdout_text_(sink), stderr_text_(sink), text_spans_(sink), steps_(sink), names_(sink) {}

Result<RunRecord> RecordBuilder::ForAnswer(const TaskResult& root, BlobSource& blobs, BlobSink& sink,
                                           const std::stop_token& stop, PackedFiles packed, const JobSpec& job) {
  StoppableSource source(blobs, stop);
  RecordBuilder builder(source, sink);
  TRY(builder.Add(root.transcript));
  RunRecord record = TRY(builder.SoFar(StatusOf(root)));
  if (std::max({record.steps.size, record.names.size, record.text_spans.size}) > kMostBytesReadAtOnce) {
    return Fail(ErrorKind::kAbort, "the list of the run's steps takes over {} GiB, and no replay could read it",
                kMostBytesReadAtOnce >> 30);
  }
  record.exit_code = root.exit_code;
  record.conflict = root.conflict;
  record.root_drew_entropy = root.drew_entropy;
  if (record.status == RunStatus::kFailed) {
    record.reason = root.reason.empty() ? fmt::format("exit code {}", root.exit_code) : root.reason;
    record.cause = TRY(FindCause(record.reason, root.transcript, job, source));
  }

  packed.ForgetWhatMustNotExpire(root);
  TRY(SaveOutputs(root.files, std::move(packed), source, sink, record));

  record.output_hash = OutputHashOf(record);
  record.steps_hash = HashValues("steps 1", builder.steps_chain_);
  return record;
}

Result<> RecordBuilder::CheckIntact(const RunRecord& record) {
  if (record.output_hash ? *record.output_hash == OutputHashOf(record) : !IsAnswer(record.status)) return {};
  return Fail(ErrorKind::kUnavailable, "the run's record has changed in memory; check that host's memory");
}

Result<> RecordBuilder::Add(const Transcript& addition, const TextVisitor& visit) {
  std::vector<Ref> remote;
  for (const TextPiece& piece : addition.text) {
    if (const Ref* ref = std::get_if<Ref>(&piece.text.value)) remote.push_back(*ref);
  }
  source_.Prefetch(remote);
  for (const TextPiece& piece : addition.text) TRY(AddText(piece, visit));

  for (const Step& step : addition.steps) {
    TRY(steps_.Append(Encode(step)));
    steps_chain_ = HashValues("step", steps_chain_, step.task, step.digest);
    ++step_count_;
    failed_step_count_ += step.failure.has_value();
  }
  for (const ForkNames& names : addition.names) TRY(names_.Append(Encode(names)));
  warnings_.insert(warnings_.end(), addition.warnings.begin(), addition.warnings.end());
  return {};
}

Result<> RecordBuilder::AddText(const TextPiece& piece, const TextVisitor& visit) {
  const Blob text = TRY(piece.text.Read(source_));
  if (text.bytes().empty()) return {};
  TRY((piece.stream == abi::Stream::kStdout ? stdout_text_ : stderr_text_).Append(text.bytes()));
  if (piece.task != open_span_.task || piece.stream != open_span_.stream) {
    if (open_span_.size > 0) TRY(text_spans_.Append(Encode(open_span_)));
    open_span_ = {piece.task, piece.stream, 0};
  }
  open_span_.size += text.bytes().size();
  return visit ? visit(piece.task, piece.stream, text.bytes()) : Result<>();
}

Result<RunRecord> RecordBuilder::SoFar(RunStatus status, std::string reason) const {
  RunRecord record{.status = status,
                   .reason = std::move(reason),
                   .step_count = step_count_,
                   .failed_step_count = failed_step_count_,
                   .warnings = warnings_};
  FileWriter spans = text_spans_;
  if (open_span_.size > 0) TRY(spans.Append(Encode(open_span_)));
  record.text_spans = TRY(std::move(spans).Finish());
  record.stdout_text = TRY(FileWriter(stdout_text_).Finish());
  record.stderr_text = TRY(FileWriter(stderr_text_).Finish());
  record.steps = TRY(FileWriter(steps_).Finish());
  record.names = TRY(FileWriter(names_).Finish());
  return record;
}

}  // namespace tine
