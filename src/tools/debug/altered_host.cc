#include "tools/debug/altered_host.h"

#include "tools/replay/altered_log.h"

namespace tine {

AlteredHost::AlteredHost(PastRun& past, TaskId task, std::stop_token stop, Callbacks callbacks)
    : past_(past),
      task_(std::move(task)),
      stop_(std::move(stop)),
      callbacks_(std::move(callbacks)),
      recorded_(past.HostFor(task_, stop_, callbacks_.on_event)),
      log_(AlteredLog(task_, past.saved(), past.log(), callbacks_.is_altered)) {}

Result<> AlteredHost::Fork(std::shared_ptr<const ForkSpec> fork) {
  if (!callbacks_.is_altered()) {
    if (IsSecondTo(fork->ChildId(0))) TRY(past_.Reach(fork->ChildId(0), stop_));
    return recorded_->Fork(std::move(fork));
  }
  if (!own_) {
    callbacks_.on_notice("gdb has changed the task, so from here its children run anew");
    own_ = past_.HostApartFor(task_, stop_);
  }
  own_forks_.insert(fork->first_child);
  return own_->Fork(std::move(fork));
}

Result<> AlteredHost::Grant(std::uint32_t first_child, std::uint32_t index, Range grant) {
  const TaskId child = task_.Child(TaskId::FirstTryOf(first_child + index));
  if (!own_forks_.contains(first_child) && IsSecondTo(child)) std::ignore = past_.AwaitJoinOf(child, stop_);
  return HostOf(first_child).Grant(first_child, index, grant);
}

// The first attempt to make a fork or a grant decides it for all, so an untouched one goes first. But that might hang
// on the way to a child that the run never joined.
bool AlteredHost::IsSecondTo(const TaskId& child) const {
  return (callbacks_.is_altered() || callbacks_.has_other_hashes()) &&
         past_.saved().StepOf(past_.saved().TaskNamed(child.Name()));
}

}  // namespace tine
