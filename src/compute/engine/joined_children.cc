#include "compute/engine/joined_children.h"

#include <algorithm>

#include "base/check.h"
#include "base/codec.h"

namespace tine::engine {
namespace {

struct Addition {
  std::vector<TextPiece> text;
  std::map<std::string, OutputFile> files;
  std::map<std::string, OutputFile> appended;
  TINE_FIELDS(text, files, appended)
};

Salvage::Child ChildOf(std::uint32_t number, ByteView encoded) {
  Result<Addition> addition = Decode<Addition>(encoded, "joined child");
  CHECK(addition.has_value());
  return {.task = TaskId::Root().Child(number),
          .was_joined = true,
          .text = std::move(addition->text),
          .files = std::move(addition->files),
          .appended = std::move(addition->appended)};
}

}  // namespace

void JoinedChildren::OnPublished(const std::vector<TextPiece>& text) {
  for (const TextPiece& piece : text) {
    if (!piece.task.is_root()) ++published_pieces_[piece.task.AncestorAt(1).number()];
  }
}

void JoinedChildren::OnWitnessed(const std::vector<TaskEvent>& events) {
  for (const TaskEvent& event : events) {
    if (const auto* made = std::get_if<event::Forked>(&event); made && made->fork->first_child < TaskId::kSecondTry) {
      forked_ = std::max(forked_, made->fork->first_child + made->fork->count);
    }
    const auto* joined = std::get_if<event::Joined>(&event);
    if (joined == nullptr) continue;
    numbers_.add(TaskId::FirstTryOf(joined->child));
    const auto published = published_pieces_.extract(joined->child);
    if (joined->conflicted) continue;

    Addition child{.files = joined->result->files, .appended = joined->result->appended};
    // The root's own files are not kept, so text that it has sent to one would be lost.
    const std::vector<TextPiece>& text = joined->result->transcript.text;
    std::ranges::copy_if(text, std::back_inserter(child.text),
                         [](const TextPiece& piece) { return piece.stream != abi::JobStreamOf(piece.stream); });
    if ((published ? published.mapped() : 0) == text.size()) child.text.clear();
    if (child.text.empty() && child.files.empty() && child.appended.empty()) continue;
    children_.emplace_back(joined->child, Encode(child)).second.shrink_to_fit();
  }
}

std::vector<Salvage::Child> JoinedChildren::ListChildren() const {
  std::vector<Salvage::Child> children;
  children.reserve(children_.size());
  for (const auto& [number, encoded] : children_) children.push_back(ChildOf(number, encoded));
  return children;
}

std::optional<Salvage::Child> JoinedChildren::Find(const TaskId& task) const {
  for (const auto& [number, encoded] : children_) {
    if (number == task.number() && task == TaskId::Root().Child(number)) return ChildOf(number, encoded);
  }
  return std::nullopt;
}

Salvage::Child JoinedChildren::Unjoined(const TaskId& task, TaskResult result) const {
  Salvage::Child child{.task = task,
                       .text = std::move(result.transcript.text),
                       .files = std::move(result.files),
                       .appended = std::move(result.appended),
                       .test = result.test};
  if (const auto published = published_pieces_.find(task.number()); published != published_pieces_.end()) {
    child.text.erase(child.text.begin(), child.text.begin() + std::min(published->second, child.text.size()));
  }
  if (result.conflict) {
    child.failure = "conflict: " + Summarise(*result.conflict);
  } else if (result.outcome == Outcome::kFailed) {
    child.failure = result.reason.substr(0, Step::kMostFailureBytes);
  }
  return child;
}

}  // namespace tine::engine
