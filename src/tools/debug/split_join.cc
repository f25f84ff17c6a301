#include "tools/debug/split_join.h"

namespace tine {

void SplitJoin::Witness(const TaskEvent& event) {
  if (const auto* forked = std::get_if<event::Forked>(&event)) {
    const ForkSpec& fork = *forked->fork;
    if (child_ - fork.first_child >= fork.count) return;
    fork_ = next_ = fork.first_child;
    end_ = fork.first_child + fork.count;
    reduces_ = !fork.reducers.empty();
  } else if (const auto* joined = std::get_if<event::Joined>(&event);
             joined && TaskId::FirstTryOf(joined->child) == next_ && next_ < end_) {
    ++next_;
    all_merged_ &= joined->merged();
  }
}

Result<bool> SplitJoin::JoinFirstPart(Children& children, const abi::Join& join) {
  if (join.first_child != fork_ || next_ > child_ || join.count <= child_ - next_) return false;
  abi::Join part = join;
  part.count = child_ - next_ + 1;
  all_merged_ = true;
  first_part_ = TRY(children.Join(part));
  // It stops short at a conflict, or at a child that needs more heap. Then so must the whole call.
  const bool reached = next_ > child_;
  rest_ = reached && !first_part_->conflict ? join.count - part.count : 0;
  return reached;
}

Result<Children::Joined> SplitJoin::JoinRest(Children& children, const abi::Join& join) {
  if (!first_part_ || join.first_child != fork_) return children.Join(join);
  Children::Joined joined = *std::exchange(first_part_, std::nullopt);
  if (rest_ == 0) return joined;
  Children::Joined rest = TRY(children.Join({.first_child = join.first_child, .count = rest_}));
  Append(joined.reports, rest.reports);
  joined.unwaived_failures += rest.unwaived_failures;
  joined.conflict = std::move(rest.conflict);
  return joined;
}

}  // namespace tine
