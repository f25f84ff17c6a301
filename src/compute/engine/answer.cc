#include "compute/engine/answer.h"

namespace tine::engine {
namespace {

constexpr std::size_t kLargestInline = 64 << 10;

using Packed = std::variant<TaskResult, FileRef>;
constexpr std::size_t kInlineAlternative = 0;

// It may have passed through several nodes since it was made, and waited long for its join.
bool IsIntact(const schedule::Answer& answer) { return schedule::FingerprintOf(*answer.bytes) == answer.fingerprint; }

Result<TaskResult> Unpack(ByteView bytes, const TaskId& task, BlobSource& source) {
  Packed packed = TRY(Decode<Packed>(bytes, "task result"));
  if (auto* result = std::get_if<TaskResult>(&packed)) return std::move(*result);
  return Unpack(TRY(FileReader(source, std::get<FileRef>(packed), task).ReadAll()), task, source);
}

}  // namespace

Result<schedule::Answer> PackResult(const TaskResult& result, const TaskId& task, BlobSink& sink) {
  Bytes bytes = Encode(kInlineAlternative, result);
  const bool needs_heap = result.outcome == Outcome::kNeedsHeap;
  // The root's result never travels, and only a task that has ended can be run again for its blobs.
  if (bytes.size() > kLargestInline && !task.is_root() && !needs_heap) {
    bytes = Encode(Packed(TRY(WriteFile(sink, bytes))));
  }
  const schedule::Fingerprint fingerprint = schedule::FingerprintOf(bytes);
  return schedule::Answer{std::make_shared<const Bytes>(std::move(bytes)), fingerprint, needs_heap};
}

std::uint64_t UnpackedBytes(const schedule::Ending& ending) {
  const auto* answer = std::get_if<schedule::Answer>(&ending);
  if (answer == nullptr) return 0;
  Decoder decoder(*answer->bytes);
  std::size_t alternative = kInlineAlternative;
  FileRef file;
  const bool is_file = decoder.Get(alternative) && alternative != kInlineAlternative && decoder.Get(file);
  return is_file ? file.size : answer->bytes->size();
}

std::optional<TaskResult> UnpackIfInline(const schedule::Answer& answer) {
  if (!IsIntact(answer)) return std::nullopt;
  Result<Packed> packed = Decode<Packed>(*answer.bytes, "task result");
  if (!packed || packed->index() != kInlineAlternative) return std::nullopt;
  return std::get<TaskResult>(*std::move(packed));
}

Result<TaskResult> UnpackResult(const schedule::Ending& ending, const TaskId& task, BlobSource& source) {
  if (const Error* error = std::get_if<Error>(&ending)) return std::unexpected(*error);
  const auto& answer = std::get<schedule::Answer>(ending);
  if (!IsIntact(answer)) {
    return Fail(ErrorKind::kAbort, "the result of task {} was damaged in a node's memory; run the job again",
                task.ToString());
  }
  return Unpack(*answer.bytes, task, source);
}

}  // namespace tine::engine
