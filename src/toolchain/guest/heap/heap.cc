#include "toolchain/guest/heap/heap.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <optional>
#include <utility>

namespace tine::guest {

namespace {

std::size_t SizeClassOf(std::uint64_t size_bytes) {
  return kSizeClassOfUnits[(size_bytes + kMinAlignment - 1) / kMinAlignment];
}

// The position in its span of a live small object.
std::optional<std::uint32_t> IndexOf(const SmallSpan* span, Address object) {
  const SizeClass& size_class = kSizeClasses[span->size_class];
  const std::uint32_t offset = object - reinterpret_cast<Address>(span) - size_class.first_offset;
  const std::uint32_t index = std::uint64_t{offset} * size_class.reciprocal >> 32;
  if (index >= size_class.count || index * size_class.size_bytes != offset) return std::nullopt;
  if ((span->free[index / 64] >> index % 64 & 1) != 0) return std::nullopt;
  return index;
}

// 0 unless it is live.
std::uint32_t SizeIn(const MixedSpan* span, Address object) {
  const std::uint32_t first = (object - reinterpret_cast<Address>(span)) / kMinAlignment;
  if (object % kMinAlignment != 0 || first / 64 >= span->firsts.size()) return 0;
  if ((span->firsts[first / 64] >> first % 64 & 1) == 0) return 0;
  for (std::uint32_t unit = first; unit / 64 < span->lasts.size(); unit = RoundUp(unit + 1, 64)) {
    const std::uint64_t lasts = span->lasts[unit / 64] >> unit % 64;
    if (lasts != 0) return (unit + std::countr_zero(lasts) + 1 - first) * kMinAlignment;
  }
  return 0;
}

LargeSpan* LargeSpanOf(Address object) {
  auto* span = HeaderOf<LargeSpan>(object);
  return span->kind == SpanKind::kLarge && span->object == object ? span : nullptr;
}

}  // namespace

Address Heap::Allocate(std::uint64_t size_bytes) {
  if (size_bytes > kMaxSmallBytes) [[unlikely]] {
    return AllocateLarge(size_bytes, size_bytes, kMinAlignment, false);
  }
  return AllocateSmall(SizeClassOf(size_bytes));
}

Address Heap::AllocateZeroed(std::uint64_t size_bytes, std::uint64_t alignment) {
  if (size_bytes > kMaxSmallBytes) return AllocateLarge(size_bytes, size_bytes, alignment, true);
  const Address object = AllocateAligned(size_bytes, alignment);
  if (object != 0) std::memset(reinterpret_cast<void*>(object), 0, size_bytes);
  return object;
}

Address Heap::AllocateAligned(std::uint64_t size_bytes, std::uint64_t alignment) {
  if (size_bytes <= kMaxSmallBytes) {
    for (std::size_t size_class = SizeClassOf(size_bytes); size_class < kSizeClasses.size(); ++size_class) {
      if ((kSizeClasses[size_class].size_bytes & (alignment - 1)) == 0) return AllocateSmall(size_class);
    }
  }
  size_bytes = std::max(size_bytes, kMinAlignment);
  return AllocateLarge(size_bytes, size_bytes, alignment, false);
}

Address Heap::AllocateGrowing(std::uint64_t size_bytes) {
  if (size_bytes <= kMaxSmallBytes) return Allocate(size_bytes);
  return AllocateLarge(size_bytes, size_bytes + size_bytes / 2, kMinAlignment, false);
}

[[gnu::always_inline]] inline Address Heap::AllocateSmall(std::size_t size_class) {
  const SizeClass& sizes = kSizeClasses[size_class];
  if (budget_bytes_ < sizes.size_bytes) return 0;
  SmallSpan* span = spans_with_room_[size_class];
  if (span == nullptr) [[unlikely]] {
    if (const Address object = mixed_spans_left_ != 0 ? AllocateMixed(sizes.size_bytes) : 0) return object;
    span = NewSpan(size_class);
    if (span == nullptr) return 0;
  }
  CheckIsFirst(span, size_class);
  budget_bytes_ -= sizes.size_bytes;
  ++span->live;
  const int word = std::countr_zero(span->words_with_room);
  const int index = word * 64 + std::countr_zero(span->free[word]);
  span->free[word] &= span->free[word] - 1;
  if (span->free[word] == 0) {
    span->words_with_room &= span->words_with_room - 1;
    if (span->words_with_room == 0) Unlist(span);
  }
  return reinterpret_cast<Address>(span) + sizes.first_offset + index * sizes.size_bytes;
}

[[gnu::noinline]] Address Heap::AllocateMixed(std::uint32_t size_bytes) {
  if (mixed_ == nullptr) {
    const Range extent = TakeExtent(kSpanBytes, false).range;
    if (extent.empty()) return 0;
    mixed_ = new (reinterpret_cast<void*>(extent.begin))
        MixedSpan{.kind = SpanKind::kMixed, .used_bytes = sizeof(MixedSpan)};
  }
  if (mixed_->kind != SpanKind::kMixed) host_->FailDamaged(reinterpret_cast<Address>(mixed_));
  // As in a span of its own size.
  const std::uint64_t begin = RoundUp(mixed_->used_bytes, size_bytes & -size_bytes), end = begin + size_bytes;
  if (end > kSpanBytes) {
    LeaveMixedSpan();
    return --mixed_spans_left_ != 0 ? AllocateMixed(size_bytes) : 0;
  }
  const std::uint64_t first = begin / kMinAlignment, last = end / kMinAlignment - 1;
  mixed_->firsts[first / 64] |= 1ULL << first % 64;
  mixed_->lasts[last / 64] |= 1ULL << last % 64;
  mixed_->used_bytes = end;
  ++mixed_->live;
  budget_bytes_ -= size_bytes;
  return reinterpret_cast<Address>(mixed_) + begin;
}

bool Heap::FreeMixed(Address object) {
  auto* span = HeaderOf<MixedSpan>(object);
  const std::uint32_t size_bytes = SizeIn(span, object);
  if (size_bytes == 0) return false;
  const std::uint64_t first = (object - reinterpret_cast<Address>(span)) / kMinAlignment;
  span->firsts[first / 64] &= ~(1ULL << first % 64);
  budget_bytes_ += size_bytes;
  if (--span->live == 0 && span != mixed_) ReleaseSpanAt(span->kind);
  return true;
}

void Heap::LeaveMixedSpan() {
  MixedSpan* span = std::exchange(mixed_, nullptr);
  if (span != nullptr && span->live == 0) ReleaseSpanAt(span->kind);
}

Address Heap::AllocateLarge(std::uint64_t size_bytes, std::uint64_t capacity_bytes, std::uint64_t alignment,
                            bool zeroed) {
  if (!Affords(size_bytes) || alignment > abi::kHeap.size()) return 0;
  const std::uint64_t most_lead_bytes = std::max(alignment, sizeof(LargeSpan));
  const auto [extent, zero] = TakeExtent(RoundUp(most_lead_bytes + capacity_bytes, kSpanBytes), zeroed);
  if (extent.empty()) return 0;
  budget_bytes_ -= size_bytes;
  const Address object = RoundUp(extent.begin + sizeof(LargeSpan), alignment);
  *HeaderOf<LargeSpan>(object) = {SpanKind::kLarge, object, size_bytes, extent};
  if (zeroed && !zero) std::memset(reinterpret_cast<void*>(object), 0, size_bytes);
  return object;
}

bool Heap::Affords(std::uint64_t size_bytes) const {
  return size_bytes <= abi::kHeap.size() && std::cmp_less_equal(size_bytes, budget_bytes_);
}

std::uint64_t Heap::SizeOf(Address object) {
  if (const auto* span = HeaderOf<SmallSpan>(object); span->kind == SpanKind::kSmall) {
    return IndexOf(span, object) ? kSizeClasses[span->size_class].size_bytes : 0;
  }
  if (const auto* span = HeaderOf<MixedSpan>(object); span->kind == SpanKind::kMixed) return SizeIn(span, object);
  const LargeSpan* span = LargeSpanOf(object);
  return span == nullptr ? 0 : span->size_bytes;
}

bool Heap::Free(Address object) {
  auto* span = HeaderOf<SmallSpan>(object);
  if (span->kind != SpanKind::kSmall) [[unlikely]] {
    return span->kind == SpanKind::kMixed ? FreeMixed(object) : FreeLarge(object);
  }
  const std::optional<std::uint32_t> index = IndexOf(span, object);
  if (!index) return false;
  budget_bytes_ += kSizeClasses[span->size_class].size_bytes;
  span->free[*index / 64] |= 1ULL << *index % 64;
  span->words_with_room |= 1U << *index / 64;
  if (!span->listed) List(span);
  // The last span with room stays, or a loop over one object would take and release a span on each turn.
  if (--span->live == 0 && (span->previous != nullptr || span->next != nullptr)) ReleaseSpan(span);
  return true;
}

bool Heap::FreeLarge(Address object) {
  LargeSpan* span = LargeSpanOf(object);
  if (span == nullptr) return false;
  // FreeUnseen leaves a header that looks live.
  if (span->extent.size() / kSpanBytes >= spare_extents_.size() && space().IsPartlyFree(span->extent)) return false;
  span->kind = SpanKind::kFreed;
  budget_bytes_ += span->size_bytes;
  ReleaseExtent(span->extent);
  return true;
}

bool Heap::FreeUnseen(Address object, std::uint64_t size_bytes) {
  if (size_bytes / kSpanBytes < spare_extents_.size() || object % kSpanBytes != sizeof(LargeSpan)) return false;
  const Range extent = {object - sizeof(LargeSpan), RoundUp(object + size_bytes, kSpanBytes)};
  if (space().IsPartlyFree(extent)) return false;
  budget_bytes_ += size_bytes;
  space().Release(extent);
  return true;
}

bool Heap::Resize(Address object, std::uint64_t size_bytes) {
  LargeSpan* span = LargeSpanOf(object);
  if (span == nullptr) {
    const std::uint64_t room_bytes = SizeOf(object);
    return size_bytes <= room_bytes && size_bytes >= room_bytes / 2;
  }
  if (size_bytes > span->extent.end - object || size_bytes <= span->size_bytes / 2) return false;
  const auto growth_bytes = static_cast<std::int64_t>(size_bytes - span->size_bytes);
  if (growth_bytes > 0 && !Affords(growth_bytes)) return false;
  budget_bytes_ -= growth_bytes;
  span->size_bytes = size_bytes;
  return true;
}

AddressSpace& Heap::space() {
  if (space_ == nullptr) {
    space_ = std::pmr::polymorphic_allocator<>(host_->memory()).new_object<AddressSpace>(*host_, slice_, parent_);
  }
  return *space_;
}

Legacy Heap::Finish() {
  mixed_spans_left_ = 0;
  LeaveMixedSpan();
  for (std::size_t size_class = 0; size_class < spans_with_room_.size(); ++size_class) {
    while (SmallSpan* span = spans_with_room_[size_class]) {
      CheckIsFirst(span, size_class);  // So each turn unlists one for good.
      span->live == 0 ? ReleaseSpan(span) : Unlist(span);
    }
  }
  for (const Range extent : spare_extents_) {
    if (!extent.empty()) space().Release(extent);
  }
  return space().Finish();
}

[[gnu::noinline]] SmallSpan* Heap::NewSpan(std::size_t size_class) {
  const Range extent = TakeExtent(kSpanBytes, false).range;
  if (extent.empty()) return nullptr;
  auto* span = new (reinterpret_cast<void*>(extent.begin))
      SmallSpan{.kind = SpanKind::kSmall, .size_class = static_cast<std::uint8_t>(size_class)};
  const std::uint32_t count = kSizeClasses[size_class].count;
  for (std::uint32_t first = 0; first < count; first += 64) {
    span->free[first / 64] = ~0ULL >> (64 - std::min(count - first, 64U));
    span->words_with_room |= 1U << first / 64;
  }
  List(span);
  return span;
}

// A store past the end of one span's last object lands in the next span's header.
[[gnu::always_inline]] inline void Heap::CheckIsFirst(const SmallSpan* span, std::size_t size_class) const {
  if (span->kind != SpanKind::kSmall || span->size_class != size_class || !span->listed || span->previous != nullptr)
      [[unlikely]] {
    host_->FailDamaged(reinterpret_cast<Address>(span));
  }
}

void Heap::List(SmallSpan* span) {
  span->listed = true;
  span->previous = nullptr;
  span->next = std::exchange(spans_with_room_[span->size_class], span);
  if (span->next != nullptr) span->next->previous = span;
}

void Heap::Unlist(SmallSpan* span) {
  span->listed = false;
  (span->previous == nullptr ? spans_with_room_[span->size_class] : span->previous->next) = span->next;
  if (span->next != nullptr) span->next->previous = span->previous;
}

[[gnu::noinline]] void Heap::ReleaseSpan(SmallSpan* span) {
  Unlist(span);
  ReleaseSpanAt(span->kind);
}

void Heap::ReleaseSpanAt(SpanKind& header) {
  header = SpanKind::kFreed;
  const auto begin = reinterpret_cast<Address>(&header);
  ReleaseExtent({begin, begin + kSpanBytes});
}

AddressSpace::Extent Heap::TakeExtent(std::uint64_t size_bytes, bool prefer_zero) {
  const std::uint64_t spans = size_bytes / kSpanBytes;
  if (spans < spare_extents_.size() && !spare_extents_[spans].empty()) {
    return {std::exchange(spare_extents_[spans], {})};
  }
  return space().Take(size_bytes, prefer_zero);
}

void Heap::ReleaseExtent(Range extent) {
  const std::uint64_t spans = extent.size() / kSpanBytes;
  if (spans < spare_extents_.size()) std::swap(extent, spare_extents_[spans]);
  if (!extent.empty()) space().Release(extent);
}

}  // namespace tine::guest
