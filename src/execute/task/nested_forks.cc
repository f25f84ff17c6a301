#include "execute/task/nested_forks.h"

#include <utility>

#include "abi/ticks.h"

namespace tine {

bool NestedForks::HaveRoomFor(std::span<const std::shared_ptr<const TaskResult>> children) const {
  std::uint64_t count = count_;
  for (const auto& child : children) count += CountIn(*child);
  return Allows(count);
}

std::string NestedForks::Describe() const {
  return fmt::format(
      "passed max_ticks ({}): so many of its descendants forked that a recursion of forks may never end; "
      "if it does end, raise max_ticks",
      max_ticks_);
}

std::uint64_t NestedForks::CountIn(const TaskResult& child) const {
  if (max_ticks_ == 0) return 0;
  // A task's own joins come just before the join of that task.
  const std::vector<Step>& steps = child.transcript.steps;
  std::uint64_t count = 0;
  std::size_t last_parents_depth = 0;
  for (std::size_t i = 1; i < steps.size(); ++i) {
    const std::size_t depth = steps[i].task.depth();
    if (steps[i - 1].task.depth() <= depth) continue;
    const bool is_twig = std::exchange(last_parents_depth, depth) <= depth;
    if (is_twig) count += depth > abi::kUsualForkDepth ? abi::kUsualTwigsPerDeepOne : 1;
  }
  return count;
}

bool NestedForks::Allows(std::uint64_t count) const {
  return count / abi::kUsualTwigsPerDeepOne <= abi::MostNestedForks(max_ticks_);
}

}  // namespace tine
