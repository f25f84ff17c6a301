#include "compute/engine/answer.h"

namespace tine::engine {
namespace {

constexpr std::size_t kLargestInline = 64 << 10;

using Packed = std::variant<TaskResult, FileRef>;
constexpr std::size_t kInlineAlternative = 0;

// It may have passed through several nodes since it was made, and waited long for its join.
bool IsIntact(const schedule::Answer& answer) {
  return schedule::FingerprintOf(*answer.bytes) == answer.fingerprint &&
         (!answer.added || schedule::FingerprintOf(*answer.added) == answer.added_fingerprint);
}

// Nothing, if `packed` holds the result itself.
std::optional<FileRef> FileIn(ByteView packed) {
  Decoder decoder(packed);
  std::size_t alternative = kInlineAlternative;
  FileRef file;
  const bool is_file = decoder.Get(alternative) && alternative != kInlineAlternative && decoder.Get(file);
  return is_file ? std::optional(file) : std::nullopt;
}

// Frees, appends and names are added fields, but every attempt has the same ones, and they may be many. So they follow
// the fixed fields, and are fingerprinted and left behind with those.
Bytes EncodeInline(const TaskResult& result) {
  if (result.frees.empty() && result.appended.empty() && result.transcript.names.empty()) {
    return Encode(kInlineAlternative, result);
  }
  TaskResult rest = result;
  const std::vector<Freed> frees = std::exchange(rest.frees, {});
  const auto appended = std::exchange(rest.appended, {});
  const std::vector<ForkNames> names = std::exchange(rest.transcript.names, {});
  return names.empty() ? Encode(kInlineAlternative, rest, frees, appended)
                       : Encode(kInlineAlternative, rest, frees, appended, names);
}

Result<TaskResult> DecodeInline(ByteView bytes) {
  Decoder decoder(bytes);
  TaskResult result;
  if (decoder.Get(result) && (decoder.done() || (decoder.Get(result.frees) && decoder.Get(result.appended))) &&
      (decoder.done() || decoder.Get(result.transcript.names)) && decoder.done())
    return result;
  return Fail(ErrorKind::kBadInput, "malformed task result");
}

Result<TaskResult> UnpackInline(ByteView packed, const schedule::Answer& answer) {
  if (packed.empty() || packed[0] != kInlineAlternative) return Fail(ErrorKind::kBadInput, "malformed task result");
  if (!answer.added) return DecodeInline(packed.subspan(1));
  Bytes whole = *answer.added;
  Append(whole, packed.subspan(1));
  return DecodeInline(whole);
}

}  // namespace

Result<schedule::Answer> PackResult(const TaskResult& result, const TaskId& task, BlobSink& sink) {
  schedule::Answer answer{.needs_heap = result.outcome == Outcome::kNeedsHeap};
  Bytes bytes = EncodeInline(result);
  // They stay out of the file too, since any attempt must be able to make that again.
  if (const ByteView added = Decoder(ByteView(bytes).subspan(1)).SkipAddedFields(); !added.empty()) {
    answer.added = std::make_shared<const Bytes>(ToBytes(added));
    answer.added_fingerprint = schedule::FingerprintOf(added);
    bytes.erase(bytes.begin() + 1, bytes.begin() + 1 + std::ssize(added));
  }
  // The root's result never travels, and only a task that has ended can be run again for its blobs.
  if (bytes.size() > kLargestInline && !task.is_root() && !answer.needs_heap) {
    bytes = Encode(Packed(TRY(WriteFile(sink, bytes))));
  }
  answer.fingerprint = schedule::FingerprintOf(bytes);
  answer.bytes = std::make_shared<const Bytes>(std::move(bytes));
  return answer;
}

FileRef FileOf(const schedule::Answer& answer) { return FileIn(*answer.bytes).value_or(FileRef()); }

std::uint64_t UnpackedBytes(const schedule::Ending& ending) {
  const auto* answer = std::get_if<schedule::Answer>(&ending);
  if (answer == nullptr) return 0;
  const std::optional<FileRef> file = FileIn(*answer->bytes);
  return answer->size_bytes() + (file ? file->size - answer->bytes->size() : 0);
}

std::optional<TaskResult> UnpackIfInline(const schedule::Answer& answer) {
  if (!IsIntact(answer) || FileIn(*answer.bytes)) return std::nullopt;
  Result<TaskResult> result = UnpackInline(*answer.bytes, answer);
  return result ? std::optional(*std::move(result)) : std::nullopt;
}

Result<TaskResult> UnpackResult(const schedule::Ending& ending, const TaskId& task, BlobSource& source) {
  if (const Error* error = std::get_if<Error>(&ending)) return std::unexpected(*error);
  const auto& answer = std::get<schedule::Answer>(ending);
  if (!IsIntact(answer)) {
    return Fail(ErrorKind::kAbort, "the result of task {} was damaged in a node's memory; run the job again",
                task.ToString());
  }
  const std::optional<FileRef> file = FileIn(*answer.bytes);
  if (!file) return UnpackInline(*answer.bytes, answer);
  return UnpackInline(TRY(FileReader(source, *file, task).ReadAll()), answer);
}

}  // namespace tine::engine
