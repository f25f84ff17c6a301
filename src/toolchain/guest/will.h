// A child's last message to its parent's runtime: its return value, and what became of the heap.
#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "toolchain/guest/borrowed_objects.h"
#include "toolchain/guest/heap/range_set.h"
#include "toolchain/guest/private_memory.h"
#include "toolchain/guest/task.h"

namespace tine::guest {

struct WrittenWill {
  PrivateVector<char> message;  // Empty if there is nothing to say, so that the parent has nothing to do.
  Ranges unused;                // Heap addresses whose contents need not be merged.
  Ranges picks;                 // See abi::Exit.
};

// In the child. After WriteWill its heap must not be used.
// Nothing if the child has neither a value nor anything else to leave, and has not used its heap.
std::optional<WrittenWill> WriteWill(std::span<const char> value);
// A child that has failed leaves only what it did to files and pipes. Empty if that is nothing.
PrivateVector<char> WriteWillOfFailure();

// In the parent, before it looks at anything that the join has merged.
void OpenChildsHeap(std::span<const char> message);
// In the parent, once it has taken back the child's addresses. `message` is aligned to 8. Returns the value.
std::span<const char> ExecuteWill(Fork& fork, std::span<const char> message, const BorrowedObjects& borrowed);

}  // namespace tine::guest
