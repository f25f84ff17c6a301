#include "run/record.h"

namespace tine {
namespace {

template <class T>
Result<std::vector<T>> ReadSequence(BlobSource& source, const FileRef& file, std::string_view what) {
  const Bytes bytes = TRY(FileReader(source, file).ReadAll());
  std::vector<T> values;
  for (Decoder decoder(bytes); !decoder.done();) {
    if (!decoder.Get(values.emplace_back())) return Fail(ErrorKind::kBadInput, "malformed {}", what);
  }
  return values;
}

// Reads a file from the start, in pieces of the caller's choice.
class FileCursor {
 public:
  FileCursor(BlobSource& source, const FileRef& file) : reader_(source, file) {}

  // At least one byte, valid until the next call.
  Result<ByteView> TakeUpTo(std::uint64_t size) {
    if (rest_.empty()) {
      chunk_ = TRY(reader_.Chunk(next_chunk_++));
      rest_ = chunk_.bytes();
    }
    size = std::min(size, rest_.size());
    return std::exchange(rest_, rest_.subspan(size)).first(size);
  }

 private:
  FileReader reader_;
  std::uint64_t next_chunk_ = 0;
  Blob chunk_;
  ByteView rest_;
};

}  // namespace

std::string_view ToString(RunStatus status) {
  constexpr std::array kNames = {"queued", "running", "ok", "failed", "conflict", "aborted", "refused"};
  return kNames.at(std::to_underlying(status));
}

std::vector<FileRef> RunRecord::Files() const {
  std::vector<FileRef> all = {stdout_text, stderr_text, text_spans, steps};
  for (const auto& [name, file] : files) all.push_back(file);
  return all;
}

Result<std::vector<Step>> ReadSteps(const RunRecord& record, BlobSource& source) {
  return ReadSequence<Step>(source, record.steps, "list of steps");
}

Result<> ReadText(const RunRecord& record, BlobSource& source, const TextVisitor& visit) {
  FileCursor out(source, record.stdout_text);
  FileCursor err(source, record.stderr_text);
  const std::vector<TextSpan> spans = TRY(ReadSequence<TextSpan>(source, record.text_spans, "index of text"));
  for (const TextSpan& span : spans) {
    FileCursor& cursor = span.stream == abi::Stream::kStdout ? out : err;
    for (std::uint64_t left = span.size; left > 0;) {
      const ByteView text = TRY(cursor.TakeUpTo(left));
      TRY(visit(span.task, span.stream, text));
      left -= text.size();
    }
  }
  return {};
}

}  // namespace tine
