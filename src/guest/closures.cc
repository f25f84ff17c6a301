#include "guest/closures.h"

#include <algorithm>
#include <cstring>

namespace tine::guest {
namespace {

std::span<char> ClosureOf(const Fork& fork) {
  return {reinterpret_cast<char*>(fork.body.unmerged.address), fork.body.unmerged.size};
}

bool ChangesAPointerToTheHeap(std::span<const char> before, std::span<const char> after) {
  for (std::size_t offset = 0; offset + sizeof(Address) <= before.size(); offset += sizeof(Address)) {
    Address was = 0;
    Address is = 0;
    std::memcpy(&was, &before[offset], sizeof(Address));
    std::memcpy(&is, &after[offset], sizeof(Address));
    if (was != is && (kProgramHeap.Contains(was) || kProgramHeap.Contains(is))) return true;
  }
  return false;
}

}  // namespace

void RememberClosure(Fork& fork) {
  if (!fork.keeps_heap || fork.body.destroy == nullptr) return;
  const std::span<const char> closure = ClosureOf(fork);
  fork.closure_at_fork.assign(closure.begin(), closure.end());
}

std::span<const char> ChangedClosure() {
  const std::span<const char> before = task.origin->closure_at_fork;
  const std::span<const char> after = ClosureOf(*task.origin);
  if (before.empty() || std::ranges::equal(before, after)) return {};
  // A counter or a random engine may change in every child, and the closure still owns what it did.
  const bool may_own_other = task.freed_inherited.made() || ChangesAPointerToTheHeap(before, after);
  return may_own_other ? after : std::span<const char>();
}

void AdoptClosure(Fork& fork, std::span<const char> bytes) {
  if (std::exchange(fork.closure_was_changed, true)) {
    fork.body.destroy = nullptr;
  } else {
    std::ranges::copy(bytes, ClosureOf(fork).begin());
  }
}

}  // namespace tine::guest
