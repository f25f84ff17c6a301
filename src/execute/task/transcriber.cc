#include "execute/task/transcriber.h"

#include "abi/outbox.h"
#include "execute/task/runaway_text.h"
#include "execute/task/task_fault.h"

namespace tine {
namespace {

// Endless output fails its task, before it fills a node's memory or disk.
constexpr std::uint64_t kMostTextBytes = 1ULL << 30;
constexpr std::size_t kMostPieces = 1 << 22;

Hash Chain(Hash chain, const auto& items) {
  for (const auto& item : items) chain = HashValues("published", chain, item);
  return chain;
}

}  // namespace

Result<> Transcriber::AddOwnText(abi::Stream stream, ByteView text) {
  stream = Own(stream);
  // The task has failed, and must be able to flush its files.
  if (has_passed_limit_) return {};
  has_passed_limit_ = (own_text_bytes_ += text.size()) > kMostTextBytes || own_pieces_ > kMostPieces;
  if (has_passed_limit_) {
    // The root's has been published.
    if (!blobs_.task().is_root()) TRY(CutRunawayText(transcript_.text, blobs_));
    throw TaskFault{fmt::format("the task printed more than {} GiB or {} pieces of text; write to a file under /out",
                                kMostTextBytes >> 30, kMostPieces)};
  }
  if (transcript_.text.size() > sealed_pieces_) {
    TextPiece& last = transcript_.text.back();
    Bytes* bytes = std::get_if<Bytes>(&last.text.value);
    if (bytes != nullptr && last.stream == stream && last.task == blobs_.task()) {
      Append(*bytes, text);
      if (bytes->size() > Payload::kMostInlineBytes) last.text = TRY(Payload::Of(*bytes, blobs_));
      return {};
    }
  }
  ++own_pieces_;
  transcript_.text.push_back({blobs_.task(), stream, TRY(Payload::Of(text, blobs_))});
  return {};
}

Result<> Transcriber::VisitOwnText(std::uint64_t& seen_bytes, const Visitor& visit) const {
  std::vector<std::pair<abi::Stream, Blob>> unseen;  // The latest first.
  std::uint64_t left = own_text_bytes_ - std::exchange(seen_bytes, own_text_bytes_);
  for (auto piece = transcript_.text.rbegin(); left > 0 && piece != transcript_.text.rend(); ++piece) {
    if (piece->task != blobs_.task()) continue;
    const Blob text = TRY(piece->text.Read(blobs_));
    const ByteView end = text.bytes().last(std::min(left, text.bytes().size()));
    unseen.emplace_back(piece->stream, Blob(ToBytes(end)));
    left -= end.size();
  }
  for (; !unseen.empty(); unseen.pop_back()) visit(unseen.back().first, unseen.back().second.bytes());
  return {};
}

bool Transcriber::TakesTextPlainly() const {
  return routes_.empty() && own_text_bytes_ < kMostTextBytes / 2 && own_pieces_ < kMostPieces / 2;
}

Result<> Transcriber::AddChildText(const Transcript& child, OutFiles& files) {
  for (const TextPiece& piece : child.text) {
    const auto route = routes_.find(piece.stream);
    if (route == routes_.end()) {
      transcript_.text.push_back({piece.task, Own(piece.stream), piece.text});
    } else if (const auto* stream = std::get_if<abi::Stream>(&route->second)) {
      transcript_.text.push_back({piece.task, Own(*stream), piece.text});
    } else if (const auto* name = std::get_if<std::string>(&route->second)) {
      TRY(files.AddText(*name, TRY(piece.text.Read(blobs_)).bytes()));
    }
  }
  return {};
}

void Transcriber::AddChildSteps(const Transcript& child, Step join) {
  transcript_.steps.insert(transcript_.steps.end(), child.steps.begin(), child.steps.end());
  transcript_.steps.push_back(std::move(join));
  for (const Warning& warning : child.warnings) AddWarning(warning);
  transcript_.names.insert(transcript_.names.end(), child.names.begin(), child.names.end());
}

bool Transcriber::AddWarning(const Warning& warning) {
  std::vector<Warning>& all = transcript_.warnings;
  // There are no more of those than the submitter had variables, or the test was given files.
  const bool has_room = warning.kind == abi::Warn::Kind::kVariable || warning.kind == abi::Warn::Kind::kKept ||
                        std::ranges::count(all, warning.kind, &Warning::kind) < Warning::kMostOfAKind;
  const bool is_kept = has_room && std::ranges::count(all, warning.text, &Warning::text) == 0;
  if (is_kept) all.push_back(warning);
  return is_kept;
}

const Warning* Transcriber::FindWarning(abi::Warn::Kind kind) const {
  const auto found = std::ranges::find(transcript_.warnings, kind, &Warning::kind);
  return found == transcript_.warnings.end() ? nullptr : &*found;
}

void Transcriber::Hold() {
  if (blobs_.task().is_root()) sealed_pieces_ = transcript_.text.size();
}

Result<> Transcriber::Publish() {
  if (!blobs_.task().is_root()) return {};
  Hold();
  return PublishSealed();
}

Result<> Transcriber::PublishSealed() {
  const auto take_new = [](const auto& all, std::size_t& published, std::size_t end = SIZE_MAX) {
    const auto some = std::span(all).first(std::min(end, all.size())).subspan(published);
    published += some.size();
    return std::vector(some.begin(), some.end());
  };
  if (before_showing_) TRY(before_showing_());
  TRY(host_.log().Commit());
  Transcript addition{
      take_new(transcript_.text, published_pieces_, sealed_pieces_), take_new(transcript_.steps, published_steps_),
      take_new(transcript_.warnings, published_warnings_), take_new(transcript_.names, published_names_)};
  text_checksum_ = Chain(text_checksum_, addition.text);
  steps_checksum_ = Chain(steps_checksum_, addition.steps);
  host_.Publish(std::move(addition));
  return {};
}

Result<> Transcriber::Preview(std::vector<TextPiece> text, std::size_t size_bytes) {
  // What passes a limit is dropped, and so must never have been shown.
  const std::size_t most_pieces = text.size() + size_bytes / kBlockBytes;
  if (own_text_bytes_ + sizeof(abi::Outbox) > kMostTextBytes || own_pieces_ + most_pieces > kMostPieces) return {};
  TRY(PublishSealed());
  host_.Preview(std::move(text));
  return {};
}

Result<> Transcriber::CheckPublished() const {
  if (Chain({}, std::span(transcript_.text).first(published_pieces_)) == text_checksum_ &&
      Chain({}, std::span(transcript_.steps).first(published_steps_)) == steps_checksum_) {
    return {};
  }
  return Fail(ErrorKind::kUnavailable, "the run's text or steps have changed in memory; check that host's memory");
}

bool Transcriber::RestoreRest(CheckpointReader& /*reader*/) const {
  return sealed_pieces_ <= (blobs_.task().is_root() ? transcript_.text.size() : 0) && transcript_.steps.empty();
}

}  // namespace tine
