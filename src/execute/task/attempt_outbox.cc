// The part of Attempt that serves a task's abi::Outbox.
#include "execute/task/attempt.h"

namespace tine {
namespace {

using Text = OutboxContents::Text;

constexpr std::chrono::milliseconds kPreviewPeriod{90};  // Every second stop by the timer.

Result<> Apply(const OutboxContents::FileChange& change, OutFiles& files) {
  using enum abi::OutboxRecord::Kind;
  const auto& [kind, name_text, offset, data] = change;
  const std::string name(name_text);
  if (kind == kResize) return TRY(files.Make(name, offset, /*kept_bytes=*/offset))->Resize(offset);
  if (kind == kWriteOrAppend && TRY(files.EndsInherited(name, offset))) return files.Append(name, data);
  return TRY(files.Make(name, std::max(offset, offset + data.size())))->Write(offset, data);
}

std::vector<Text> OneForEachStream(const std::vector<Text>& texts) {
  std::vector<Text> joined;
  for (const Text& text : texts) {
    const auto found = std::ranges::find(joined, text.stream, &Text::stream);
    Append((found != joined.end() ? *found : joined.emplace_back(text.stream)).bytes, text.bytes);
  }
  return joined;
}

Result<> AddTexts(const std::vector<Text>& texts, TestPart& to) {
  for (const auto& [stream, bytes] : texts) {
    for (std::size_t at = 0; at < bytes.size(); at += kBlockBytes) {
      TRY(to.AddOwnText(stream, ByteView(bytes).subspan(at, std::min(kBlockBytes, bytes.size() - at))));
    }
  }
  return {};
}

}  // namespace

Result<> Attempt::EmptyOutbox() {
  if (!is_outbox_open_) return {};
  if (window_ != nullptr) {
    for (const abi::Stream stream : {abi::Stream::kStdout, abi::Stream::kStderr}) {
      const std::string name = TestText::ScratchFileOf(stream);
      text_ends_[name] = TRY(files_.Size(name)).value_or(0);
    }
  }
  TRY(outbox_.Take(guest_));
  latest_ = Latest::kBeingTaken;
  previewed_bytes_ = 0;
  // Files come first, since the text may pass its limit.
  for (const OutboxContents::FileChange& change : outbox_.file_changes()) TRY(Apply(change, files_));
  // A test's streams are separate files.
  if (test_.is_test() && !outbox_.texts().empty()) TRY(test_.NoteOrder(outbox_.texts()));
  TRY(test_.is_test() ? AddTexts(OneForEachStream(outbox_.texts()), test_) : AddTexts(outbox_.texts(), test_));
  latest_ = Latest::kOutboxTaken;
  return outbox_.texts().empty() || test_.is_test() ? Result<>() : PublishOrHoldText();
}

// To empty the outbox now would make the task's memory, and the pieces of its text, depend on timing.
Result<> Attempt::PreviewOutbox() try {
  if (!is_outbox_open_ || !id_.is_root() || std::chrono::steady_clock::now() < next_preview_) return {};
  next_preview_ = std::chrono::steady_clock::now() + kPreviewPeriod;
  TRY(outbox_.Read(guest_));
  std::vector<TextPiece> pieces;
  std::size_t size_bytes = 0;
  for (const auto& [stream, bytes] : outbox_.texts()) {
    pieces.push_back({id_, JobStreamOf(stream), Payload{bytes}});
    size_bytes += bytes.size();
  }
  if (std::exchange(previewed_bytes_, size_bytes) == size_bytes) return {};
  return transcriber_.Preview(std::move(pieces), size_bytes);
} catch (const TaskFault&) {
  return {};  // Its next call will fail it.
}

}  // namespace tine
