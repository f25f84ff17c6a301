#include "toolchain/guest/linux/protections.h"

#include <algorithm>
#include <array>

#include "abi/unused_heap.h"
#include "toolchain/guest/gate.h"
#include "toolchain/guest/linux/identity.h"
#include "toolchain/guest/malloc.h"
#include "toolchain/guest/task.h"

namespace tine::guest {
namespace {

using enum abi::Access;

struct Pages {
  RangeSet closed{PrivateMemory()};
  RangeSet read_only{PrivateMemory()};
  RangeSet set_by_this_task{PrivateMemory()};
};
constinit Lazy<Pages> all;

// Each of them is closed again as each child starts.
constexpr std::size_t kMostUnusedParts = abi::UnusedHeap::kMostParts;
// In no order. There is room for one too many.
constinit std::array<Protection, kMostUnusedParts + 1> unused_parts = {
    {{{abi::kHeap.begin + abi::kUnusedHeapUnit, abi::kUnusedHeapEnd}, kNone}}};
constinit std::size_t unused_count = 1;
std::span<Protection> UnusedParts() { return std::span(unused_parts).first(unused_count); }
static_assert(abi::kUnusedHeapEnd == kProgramHeap.end);

abi::UnusedHeap& ListForChildren() {
  return *reinterpret_cast<abi::UnusedHeap*>(abi::kUnusedHeap);  // NOLINT(performance-no-int-to-ptr)
}

bool TellNode(std::span<const Protection> protections) {
  return protections.empty() || CallNode(Call::kProtect, ArrayOf(protections)) != 0;
}

void OpenWithin(Protection& part, Range pages) {
  const Range whole = std::exchange(part, UnusedParts().back()).pages;
  --unused_count;
  const Range opened = {std::max(whole.begin, pages.begin), std::min(whole.end, pages.end)};
  TellNode({{{opened, kAll}}});
  if (!task.is_root() && task.origin->keeps_heap) task.opened_heap->Add(opened);
  for (const Range rest : {Range{whole.begin, pages.begin}, Range{pages.end, whole.end}}) {
    if (!rest.empty()) unused_parts[unused_count++] = {rest, kNone};
  }
}

Protection* FindUnusedPart(Range bytes) {
  for (Protection& part : UnusedParts()) {
    if (part.pages.begin < bytes.end && bytes.begin < part.pages.end) return &part;
  }
  return nullptr;
}

}  // namespace

constinit bool has_protections = false;

bool SetProtection(const Protection& protection) {
  if (!TellNode({&protection, 1})) return false;
  const auto [pages, access] = protection;
  all->closed.Remove(pages);
  all->read_only.Remove(pages);
  if (access != kAll) (access == kNone ? all->closed : all->read_only).Add(pages);
  if (!task.is_root()) all->set_by_this_task.Add(pages);
  has_protections = all->closed.total_bytes() + all->read_only.total_bytes() != 0;
  return true;
}

PrivateVector<Protection> ProtectionsIn(Range pages) {
  PrivateVector<Protection> found;
  if (!has_protections || pages.empty()) return found;
  for (const Range some : all->closed.Within(pages)) found.push_back({some, kNone});
  for (const Range some : all->read_only.Within(pages)) found.push_back({some, kRead});
  return found;
}

void CloseUnusedHeap() { TellNode(UnusedParts()); }

void ListUnusedHeap() {
  // Testing first leaves that block clean at most forks.
  abi::UnusedHeap& list = ListForChildren();
  if (list.count != unused_count) list.count = unused_count;
  for (std::size_t i = 0; i < unused_count; ++i) {
    if (list.parts[i] != unused_parts[i].pages) list.parts[i] = unused_parts[i].pages;
  }
}

void OpenHeapAround(Range bytes) {
  constexpr std::uint64_t kUnit = abi::kUnusedHeapUnit, kMarginBytes = abi::kMiB;
  OpenHeap({RoundDown(bytes.begin - kMarginBytes, kUnit), RoundUp(bytes.end + kMarginBytes, kUnit)});
}

void OpenHeap(Range pages) {
  while (Protection* part = FindUnusedPart(pages)) OpenWithin(*part, pages);
  if (unused_count <= kMostUnusedParts) return;
  const auto size_of = [](const Protection& part) { return part.pages.size(); };
  OpenWithin(*std::ranges::min_element(UnusedParts(), {}, size_of), abi::kHeap);
}

bool IsUnusedHeap(Address address) { return FindUnusedPart({address, address + 1}) != nullptr; }

void OpenPagesOf(Address object) {
  const Range pages = {RoundUp(object, kPageBytes), RoundDown(object + AllocatedBytesAt(object), kPageBytes)};
  if (!ProtectionsIn(pages).empty()) SetProtection({pages, kAll});
}

Unprotected::Unprotected(Range pages) : lifted_(ProtectionsIn(pages)) {
  for (const Protection& protection : lifted_) TellNode({{{protection.pages, kAll}}});
}

Unprotected::~Unprotected() { TellNode(lifted_); }

void InheritProtections() {
  if (task.is_root()) CloseUnusedHeap();  // It is a test.
  if (!all.made()) return;
  all->set_by_this_task = RangeSet(PrivateMemory());
  TellNode(ProtectionsIn({0, abi::kMemoryLimit}));
}

PrivateVector<Protection> ProtectionsLeft() {
  PrivateVector<Protection> left;
  if (!all.made()) return left;
  for (const Range kept : task.origin->keep) {
    const Range whole_pages = {RoundUp(kept.begin, kPageBytes), RoundDown(kept.end, kPageBytes)};
    if (whole_pages.empty()) continue;
    for (const Range pages : all->set_by_this_task.Within(whole_pages)) {
      left.push_back({pages, kAll});
      for (const Protection& protection : ProtectionsIn(pages)) left.push_back(protection);
    }
  }
  return left;
}

}  // namespace tine::guest
