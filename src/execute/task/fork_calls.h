// Reads what a task passes when it forks. Each throws TaskFault if that makes no sense.
#pragma once

#include "execute/task/guest_memory.h"

namespace tine {

// All that the program chose.
Result<ForkSpec> ReadFork(const GuestMemory& guest, const AddressMap& map, const TaskId& parent, const abi::Fork& fork);

// What the task has listed in its abi::UnusedHeap.
Result<RangeSet> ReadUnusedHeap(const GuestMemory& guest);

struct ForkHints {
  std::vector<ChildHint> children;
  ForkNames names;
};
Result<ForkHints> ReadHints(const GuestMemory& guest, const TaskId& parent, const abi::ForkWithHints& given);

}  // namespace tine
