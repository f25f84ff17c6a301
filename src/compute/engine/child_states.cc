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
      state.is_cancelled = test->is_cancelled;
      state.findings = test->findings;
      const std::size_t room = kMostBytesOfReasons / children.size();
      state.lacks_findings = !state.findings.empty() && Encode(state.findings).size() > room;
      if (state.lacks_findings)
        state.findings = {{.text = state.failure.value_or(""), .waiver = test->findings.front().waiver}};
    }
  }
  return states;
}

schedule::Indexes IndexesOf(std::span<const ChildRange> ranges) {
  schedule::Indexes children;
  for (const auto [first, end] : ranges) children.add(schedule::Interval(first, end));
  return children;
}

void HoldBackUnsaved(Activity& activity, std::span<const ChildRange> joined_with_files,
                     const schedule::Indexes& saved) {
  for (ChildState& child : activity.children) {
    if (!boost::icl::contains(saved, child.number)) child = {.number = child.number, .time = child.time};
  }
  const schedule::Indexes unsaved = IndexesOf(joined_with_files) - saved;
  activity.unsaved.assign(boost::icl::elements_begin(unsaved), boost::icl::elements_end(unsaved));
}

}  // namespace tine::engine
