#include "compute/engine/leadership.h"

namespace tine::engine {
namespace {

template <class T>
std::vector<T> Unpublished(std::vector<T> addition, std::size_t& position, std::size_t& published) {
  const std::size_t repeated = std::min(addition.size(), published - position);
  position += addition.size();
  published = std::max(published, position);
  addition.erase(addition.begin(), addition.begin() + static_cast<std::ptrdiff_t>(repeated));
  return addition;
}

// Drops up to `size_bytes` from the start of inline text. Returns how many bytes there were before.
std::size_t DropStart(std::vector<TextPiece>& text, std::size_t size_bytes) {
  std::size_t seen = 0;
  for (TextPiece& piece : text) {
    Bytes& bytes = std::get<Bytes>(piece.text.value);
    const std::size_t dropped = std::min(bytes.size(), size_bytes - std::min(size_bytes, seen));
    seen += bytes.size();
    bytes.erase(bytes.begin(), bytes.begin() + static_cast<std::ptrdiff_t>(dropped));
  }
  return seen;
}

}  // namespace

void Leadership::OnRootEnded(const schedule::Ending& ending) {
  ending_.Post(ending);
  const Error* error = std::get_if<Error>(&ending);
  if (error == nullptr) return;
  failure_.Post(*error);
  if (error->kind == ErrorKind::kCancelled) lost_.request_stop();
}

void Leadership::SetPublisher(const LedRun::Publish* publish, const LedRun::Witness* witness) {
  const std::lock_guard lock(publish_mutex_);
  publish_ = publish;
  witness_ = witness;
}

void Leadership::Publish(const Transcript& addition, Position& position) {
  const std::lock_guard lock(publish_mutex_);
  Transcript fresh{Unpublished(addition.text, position.text, published_.text),
                   Unpublished(addition.steps, position.steps, published_.steps),
                   Unpublished(addition.warnings, position.warnings, published_.warnings),
                   Unpublished(addition.names, position.names, published_.names)};
  if (previewed_bytes_ > 0) previewed_bytes_ -= std::min(DropStart(fresh.text, previewed_bytes_), previewed_bytes_);
  if (publish_ != nullptr) joined_.OnPublished(fresh.text);
  const bool is_empty = fresh.text.empty() && fresh.steps.empty() && fresh.warnings.empty() && fresh.names.empty();
  if (publish_ != nullptr && *publish_ && !is_empty) (*publish_)(fresh);
}

void Leadership::Preview(std::vector<TextPiece> text, const Position& position) {
  const std::lock_guard lock(publish_mutex_);
  if (position.text < published_.text) return;
  const std::size_t size_bytes = DropStart(text, previewed_bytes_);
  if (size_bytes <= previewed_bytes_) return;
  previewed_bytes_ = size_bytes;
  if (publish_ != nullptr && *publish_) (*publish_)({.text = std::move(text)});
}

std::size_t Leadership::SkipPublishedText(std::size_t count, Position& position) {
  const std::lock_guard lock(publish_mutex_);
  const std::size_t repeated = std::min(count, published_.text - position.text);
  position.text += repeated;
  return repeated;
}

std::optional<Salvage::Child> Leadership::FindJoined(const TaskId& task) {
  const std::lock_guard lock(publish_mutex_);
  return joined_.Find(task);
}

schedule::Indexes Leadership::JoinedNumbers() {
  const std::lock_guard lock(joined_mutex_);
  return joined_.numbers();
}

void Leadership::Witness(std::vector<TaskEvent> events, Position& position) {
  const std::lock_guard lock(publish_mutex_);
  if (witness_ == nullptr) return;
  events = Unpublished(std::move(events), position.events, published_.events);
  {
    const std::lock_guard joined_lock(joined_mutex_);
    joined_.OnWitnessed(events);
  }
  (*witness_)(std::move(events));
}

}  // namespace tine::engine
