#include "compute/engine/saved_answers.h"

#include "compute/engine/answer.h"
#include "compute/engine/joined_children.h"
#include "data/store/memory_blobs.h"

namespace tine::engine {

bool IsQuickAnswer(const TaskResult& result) {
  constexpr std::size_t kMostTextBytes = 8 << 10;
  if (result.test || WritesToFiles(result)) return false;
  for (std::size_t size_bytes = 0; const TextPiece& piece : result.transcript.text) {
    const Bytes* text = std::get_if<Bytes>(&piece.text.value);
    if (text == nullptr || (size_bytes += sizeof piece + text->size()) > kMostTextBytes) return false;
  }
  return true;
}

TaskResult VerdictOf(const TaskResult& result) {
  TaskResult verdict{.outcome = result.outcome,
                     .exit_code = result.exit_code,
                     .reason = result.reason.substr(0, Step::kMostFailureBytes),
                     .conflict = result.conflict,
                     .test = result.test};
  if (IsQuickAnswer(result)) verdict.transcript.text = result.transcript.text;
  return verdict;
}

std::vector<schedule::Finished> QuickAnswersOf(std::span<const schedule::StartedChild> children,
                                               const schedule::Indexes& joined, const ReadLargeResult& read_large) {
  std::vector<schedule::Finished> answers;
  for (const schedule::StartedChild& child : children) {
    if (!child.answer.bytes || child.answer.needs_heap) continue;
    if (boost::icl::contains(joined, TaskId::FirstTryOf(child.number))) continue;
    const auto whole = FileOf(child.answer).size > 0 ? read_large(child) : UnpackIfInline(child.answer);
    if (!whole || !IsQuickAnswer(*whole)) continue;
    MemoryBlobs unused;  // It is packed as a root's result, which is never put in a file.
    const auto answer = PackResult(VerdictOf(*whole), TaskId::Root(), unused);
    if (answer) answers.push_back({.task = TaskId::Root().Child(child.number), .ending = *answer});
  }
  return answers;
}

void DropFirstTries(std::map<TaskId, schedule::Answer>& answers) {
  const auto second_tries = answers.lower_bound(TaskId::Root().Child(TaskId::kSecondTry));
  for (auto second = second_tries; second != answers.end(); ++second) answers.erase(second->first.Name());
}

Salvage SalvageOfAnswers(std::span<const schedule::Finished> answers, std::unique_ptr<BlobSource> blobs) {
  std::map<TaskId, schedule::Answer> by_task;
  for (const schedule::Finished& one : answers) {
    if (const auto* answer = std::get_if<schedule::Answer>(&one.ending)) {
      // A test may have ended just as it was cancelled. Only the later try counts.
      if (!by_task.contains(one.task) || !one.grants.empty()) by_task[one.task] = *answer;
    }
  }
  DropFirstTries(by_task);
  Salvage salvage{.blobs = std::move(blobs)};
  const JoinedChildren none;
  for (const auto& [task, answer] : by_task) {
    Result<TaskResult> result = UnpackResult(answer, task, *salvage.blobs);
    if (result) salvage.ended.push_back(none.Unjoined(task, *std::move(result)));
  }
  return salvage;
}

}  // namespace tine::engine
