#include "compute/schedule/given_up_tests.h"

#include "base/error_code.h"

namespace tine::schedule {
namespace {

constexpr std::size_t kMostDisksFilled = 3;
// If more run out of attempts, the fault is hardly theirs, and another lead had better try soon.
constexpr std::size_t kMostHeldForOtherReasons = 16;

}  // namespace

std::optional<Error> GivenUpTests::OnDiskFilled(const TaskId& task, NodeId node, const Error& error) {
  std::vector<NodeId>& nodes = filled_[task];
  nodes.push_back(node);
  const bool is_alone = link_.peers().live().empty();
  if (!is_alone && nodes.size() < kMostDisksFilled) return std::nullopt;
  const bool was_only_here = std::ranges::count(nodes, link_.self()) == std::ssize(nodes);
  return Error{ErrorKind::kAbort, error.message,
               was_only_here && !is_alone ? ErrorCode::kOutOfAttempts : ErrorCode::kTaskTooLarge};
}

bool GivenUpTests::Hold(const TaskId& task, const Error& error) {
  if (task.depth() != 1) return false;
  const bool is_its_own = link_.ticket()->job.tests && error.kind == ErrorKind::kAbort &&
                          error.code != ErrorCode::kCrowdedOut && held_.size() < kMostHeldForOtherReasons;
  if (!is_its_own && error.code != ErrorCode::kTaskTooLarge) return false;
  held_.insert_or_assign(task, error);
  return true;
}

}  // namespace tine::schedule
