#include "compute/engine/saved_answers.h"

#include "compute/engine/answer.h"
#include "compute/engine/joined_children.h"
#include "data/store/memory_blobs.h"

namespace tine::engine {

std::vector<schedule::Finished> QuickAnswersOf(std::span<const schedule::StartedChild> children,
                                               const schedule::Indexes& joined) {
  std::vector<schedule::Finished> answers;
  for (const schedule::StartedChild& child : children) {
    if (!child.answer.bytes || child.answer.needs_heap) continue;
    if (boost::icl::contains(joined, TaskId::FirstTryOf(child.number))) continue;
    std::optional<TaskResult> whole = UnpackIfInline(child.answer);
    if (!whole || whole->test || WritesToFiles(*whole)) continue;
    const TaskResult result{.outcome = whole->outcome,
                            .exit_code = whole->exit_code,
                            .reason = std::move(whole->reason),
                            .conflict = std::move(whole->conflict),
                            .transcript = {.text = std::move(whole->transcript.text)}};
    const TaskId task = TaskId::Root().Child(child.number);
    MemoryBlobs unused;  // It is no larger than it was.
    if (const auto answer = PackResult(result, task, unused)) answers.push_back({.task = task, .ending = *answer});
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
    if (const auto* answer = std::get_if<schedule::Answer>(&one.ending)) by_task.emplace(one.task, *answer);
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
