#include "compute/engine/ended_children.h"

namespace tine::engine {

void EndedChildren::Restore(std::span<const schedule::Finished> answers) {
  std::vector<schedule::StartedChild> children;
  for (const schedule::Finished& child : answers) {
    if (const auto* answer = std::get_if<schedule::Answer>(&child.ending)) {
      children.push_back({.number = child.task.number(), .answer = *answer});
    }
  }
  const std::vector<ChildState> states =
      StatesOf(children, [](const schedule::StartedChild& /*large*/) { return std::nullopt; });
  const MutexLock lock(mutex_);
  for (const ChildState& state : states) {
    if (state.has_ended) known_[state.number] = {.state = state, .is_restored = true};
  }
}

std::vector<ChildState> EndedChildren::Complete(std::vector<ChildState> listed, const schedule::Indexes& gone) {
  const MutexLock lock(mutex_);
  schedule::Indexes numbers;
  for (ChildState& child : listed) {
    numbers.add(child.number);
    if (child.has_ended) {
      known_[child.number].state = child;
    } else if (const auto found = known_.find(child.number); found != known_.end() && found->second.is_restored) {
      child = found->second.state;
    }
  }
  std::erase_if(known_, [&](const auto& one) { return boost::icl::contains(gone, one.first); });
  for (const auto& [number, known] : known_) {
    if (!boost::icl::contains(numbers, number)) listed.push_back(known.state);
  }
  return listed;
}

}  // namespace tine::engine
