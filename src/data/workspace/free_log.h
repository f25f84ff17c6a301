// A free writes all of its allocation, but changes no byte. So it is kept as a range, which costs the same at any size,
// and never becomes an edit. See journal/frees.md.
#pragma once

#include <map>
#include <vector>

#include "data/workspace/write_log.h"

namespace tine {

// Allocations of one size that lie side by side, and were freed.
struct Freed {
  Range bytes;  // All of them, unless a part has been cut off.
  std::uint64_t each_bytes = 0;
  std::uint64_t phase = 0;  // Where any of them begins, modulo that.
  TINE_FIELDS(bytes, each_bytes, phase)
  bool Valid() const {
    return !bytes.empty() && phase < each_bytes && phase <= bytes.begin && each_bytes <= abi::kMemoryLimit;
  }

  static Freed Of(Range allocation) { return {allocation, allocation.size(), allocation.begin % allocation.size()}; }
  Freed Within(Range range) const { return {bytes.Intersect(range), each_bytes, phase}; }
  // The one that has that byte.
  Range AllocationAt(Address address) const {
    const Address begin = address - (address - phase) % each_bytes;
    return {begin, std::min(begin + each_bytes, abi::kMemoryLimit)};
  }
};

// Of rows in address order: those that have a byte of `range`.
std::span<const Freed> FreesIn(std::span<const Freed> frees, Range range);

// Who last freed each byte, and when.
class FreeLog {
 public:
  struct Entry {
    Freed freed;
    WriteLog::Stamp stamp;
  };

  // Moments must not go backwards.
  void Add(Freed freed, const WriteLog::Stamp& stamp = {});
  void Remove(Range range);
  void ForgetBefore(Moment moment);

  // The lowest that has a byte of `range`, and was freed after `since`.
  const Entry* First(Range range, Moment since) const;
  // The lowest byte of `mask` that was freed after `since`, by any task but `except`; or else Bitmap::kBits.
  std::uint32_t FirstOverlap(BlockIndex block, const Mask& mask, Moment since, const TaskId& except = {}) const;
  Blocks BlocksWritten(SectionIndex section, Moment since) const;
  // The parts that lie in `places`, in address order.
  std::vector<Freed> Within(const RangeSet& places) const;

 private:
  // Disjoint, by where they end.
  std::map<Address, Entry> entries_;
};

}  // namespace tine
