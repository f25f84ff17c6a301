#pragma once

#include "execute/task/children.h"
#include "execute/task/event.h"

namespace tine {

// One call can join thousands of children. This does the part of it that ends with a chosen child while the task is
// still about to make the call, so that memory can be seen as of that step. The task cannot tell.
class SplitJoin {
 public:
  // `child` is k, for T.k.
  explicit SplitJoin(std::uint32_t child) : child_(TaskId::FirstTryOf(child)) {}

  // It must be given all the task's events.
  void Witness(const TaskEvent& event);

  // Before each of the task's calls to join. True if the child has just been joined.
  Result<bool> JoinFirstPart(Children& children, const abi::Join& join);
  // In place of that call.
  Result<Children::Joined> JoinRest(Children& children, const abi::Join& join);

  // Once the child has been joined: whether the call has nothing left to do but return, with no failure to throw.
  bool will_just_return() const { return rest_ == 0 && all_merged_; }
  // Then the task has the recorded bytes, but made by other edits, so its later snapshots may have other hashes.
  bool has_reduced_in_parts() const { return reduces_ && rest_ > 0; }

 private:
  const std::uint32_t child_;
  std::optional<std::uint32_t> fork_;  // The first child of its fork, once there is one.
  std::uint32_t next_ = 0;             // Of that fork, the child to be joined next.
  std::uint32_t end_ = 0;
  bool reduces_ = false;

  std::optional<Children::Joined> first_part_;
  std::uint64_t rest_ = 0;
  bool all_merged_ = true;
};

}  // namespace tine
