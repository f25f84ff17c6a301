// A task's address space. It is the same on every node, and part of the rules that a program file records.
// This folder is shared with code inside the sandbox, so it holds only constants and plain structs.
#pragma once

#include <cstdint>

namespace tine::abi {

using Address = std::uint64_t;

// The bytes from `begin` up to `end`.
struct Range {
  Address begin = 0;
  Address end = 0;

  constexpr std::uint64_t size() const { return end - begin; }
  constexpr bool empty() const { return begin >= end; }
  constexpr bool Contains(Address address) const { return begin <= address && address < end; }
  constexpr bool operator==(const Range&) const = default;
};

inline constexpr std::uint64_t kMiB = 1ULL << 20;
inline constexpr std::uint64_t kTiB = 1ULL << 40;

// The unit of snapshots, paging and hashing.
inline constexpr std::uint64_t kBlockBytes = 64 << 10;

// The program's segments. Each starts on a block boundary and is accessible up to the end of its last block.
inline constexpr Range kImage = {4 * kMiB, 1 * kTiB};
// The inputs, read-only, in order of name. Each starts on a block boundary, after an inaccessible block.
inline constexpr Range kInputs = {1 * kTiB, 3 * kTiB};
// The heap reads as zero until written.
inline constexpr Range kHeap = {4 * kTiB, 60 * kTiB};
// Since rules 14, a task protects unused parts of the heap below this, in whole units. An access to such a part is a
// bad one, and so is a wild one to its marks.
inline constexpr Address kUnusedHeapEnd = kHeap.end - kTiB;
inline constexpr std::uint64_t kUnusedHeapUnit = 1024 * kMiB;

// A task's stack depends on its depth alone. Its ancestors' stacks stay accessible; the gaps between them never are.
inline constexpr std::uint32_t kMaxDepth = 256;
inline constexpr std::uint64_t kStackBytes = 8 * kMiB;  // Unless the job or the task asks for more.
inline constexpr std::uint64_t kMostStackBytes = 960 * kMiB;
inline constexpr std::uint64_t kStackSpacing = 1024 * kMiB;
constexpr Range StackAt(std::uint64_t depth, std::uint64_t size_bytes = kStackBytes) {
  const Address top = 3 * kTiB + (depth + 1) * kStackSpacing;
  return {top - size_bytes, top};
}

// All of a task's memory lies below this, and all of its marks above.
inline constexpr Address kMemoryLimit = 64 * kTiB;

// After storing to address A, marked code stores 0xFF to %gs:A, which is A + kMarksOffset. Any access up here without
// %gs is a bad one, but is noticed only if it faults. So this address and the monitor's are ones that no bug is likely
// to make: they are not round, and are not text (journal/wild-addresses.md).
//
// The block less is for some AMD processors, which are many times slower at two addresses that differ only in their
// high bits.
inline constexpr std::uint64_t kMarksOffset = 0x4085'd000'0000 - kBlockBytes;
static_assert(kImage.begin + kMarksOffset >= kMemoryLimit);

// The monitor: the node's agent in the sandbox. Nothing here is part of a snapshot.
inline constexpr Range kMonitor = {0x7dc9'96b5'0000, 0x7dca'0000'0000};
static_assert(kHeap.end + kMarksOffset <= kMonitor.begin);

}  // namespace tine::abi
