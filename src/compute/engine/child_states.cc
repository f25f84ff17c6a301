#include "compute/engine/child_states.h"

#include "compute/engine/answer.h"

namespace tine::engine {

std::vector<ChildState> StatesOf(std::span<const schedule::StartedChild> children, const ReadLargeResult& read_large) {
  constexpr std::size_t kMostBytesOfReasons = 8 << 20;
  std::vector<ChildState> states;
  for (const schedule::StartedChild& child : children) {
    ChildState& state =
        states.emplace_back(ChildState{.number = TaskId::FirstTryOf(child.number), .time = child.lent_for});
    if (!child.answer.bytes || child.answer.needs_heap) continue;
    const std::optional<TaskResult> result =
        FileOf(child.answer).size > 0 ? read_large(child) : UnpackIfInline(child.answer);
    if (!result) continue;
    state.has_ended = true;
    if (result->conflict) state.failure = "conflict";
    if (result->outcome == Outcome::kFailed) {
      state.failure =
          result->reason.substr(0, std::min(Step::kMostFailureBytes, kMostBytesOfReasons / children.size()));
    }
    if (const std::optional<TestEnd>& test = result->test) {
      state.time = test->cpu_time;
      state.timed_out = test->timed_out;
    }
  }
  return states;
}

}  // namespace tine::engine
