#pragma once

#include <array>
#include <cstdint>
#include <limits>

#include "toolchain/guest/heap/address_space.h"
#include "toolchain/guest/heap/span.h"

namespace tine::guest {

// One task's allocator. It writes only to memory that the task owns, so allocating never conflicts. Making one costs
// nothing until it is used. An address of 0 means that there was no room.
class Heap {
 public:
  static constexpr std::int64_t kNoCap = std::numeric_limits<std::int64_t>::max() / 4;

  // See AddressSpace for `slice` and `parent`. One that `starts_mixed` puts its first objects one after another,
  // rather than touch a span for each size. See journal/inline-forks.md.
  constexpr Heap(HeapHost& host, Range slice, AddressSpace* parent, std::int64_t budget_bytes,
                 bool starts_mixed = false)
      : host_(&host), slice_(slice), parent_(parent), budget_bytes_(budget_bytes), mixed_spans_left_(starts_mixed ? kMostMixedSpans : 0) {}

  Address Allocate(std::uint64_t size_bytes);
  Address AllocateZeroed(std::uint64_t size_bytes, std::uint64_t alignment = kMinAlignment);
  Address AllocateAligned(std::uint64_t size_bytes, std::uint64_t alignment);
  // Leaves a large object room to grow in place.
  Address AllocateGrowing(std::uint64_t size_bytes);

  // The size of a live object, whichever task owns it. 0 if there is none at that address.
  static std::uint64_t SizeOf(Address object);

  bool Owns(Address object) const { return slice_.Contains(object) || (space_ != nullptr && space_->Owns(object)); }
  bool has_children() const { return space_ != nullptr && space_->has_children(); }

  // These are for objects that the task owns. They change nothing and return false if the object is not live.
  bool Free(Address object);
  // Frees a large result of Allocate without touching it, since it may be on another node. False for any other object.
  bool FreeUnseen(Address object, std::uint64_t size_bytes);
  // False, too, if the object would have to move.
  bool Resize(Address object, std::uint64_t size_bytes);

  // How much more may be allocated. What joined children kept can make it negative.
  std::int64_t budget_bytes() const { return budget_bytes_; }
  void Charge(std::int64_t size_bytes) { budget_bytes_ -= size_bytes; }

  AddressSpace& space();
  bool used() const { return space_ != nullptr; }
  Range slice() const { return slice_; }

  // The last call: makes all that is still allocated fit for the parent to own.
  Legacy Finish();

 private:
  static constexpr std::uint32_t kMostMixedSpans = 8;

  Address AllocateSmall(std::size_t size_class);
  Address AllocateMixed(std::uint32_t size_bytes);
  bool FreeMixed(Address object);
  void LeaveMixedSpan();
  Address AllocateLarge(std::uint64_t size_bytes, std::uint64_t capacity_bytes, std::uint64_t alignment, bool zeroed);
  bool Affords(std::uint64_t size_bytes) const;
  SmallSpan* NewSpan(std::size_t size_class);
  void CheckIsFirst(const SmallSpan* span, std::size_t size_class) const;
  void List(SmallSpan* span);
  void Unlist(SmallSpan* span);
  void ReleaseSpan(SmallSpan* span);
  void ReleaseSpanAt(SpanKind& header);
  bool FreeLarge(Address object);
  AddressSpace::Extent TakeExtent(std::uint64_t size_bytes, bool prefer_zero);
  void ReleaseExtent(Range extent);

  HeapHost* host_;
  Range slice_;
  AddressSpace* parent_;
  AddressSpace* space_ = nullptr;
  std::int64_t budget_bytes_;
  std::uint32_t mixed_spans_left_;  // With the present one.
  MixedSpan* mixed_ = nullptr;
  std::array<SmallSpan*, kSizeClasses.size()> spans_with_room_{};
  // The last extent freed of each small number of spans. Larger objects can be freed without being touched.
  std::array<Range, 3> spare_extents_{};
};

}  // namespace tine::guest
