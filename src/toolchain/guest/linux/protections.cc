#include "toolchain/guest/linux/protections.h"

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

constexpr std::uint64_t kHeapBytesOpenedAhead = 1024 * abi::kMiB;
constinit Range unused_heap = {abi::kHeap.begin + kHeapBytesOpenedAhead, abi::kUnusedHeapEnd};
static_assert(abi::kUnusedHeapEnd == kProgramHeap.end);

bool TellNode(std::span<const Protection> protections) {
  return protections.empty() || CallNode(Call::kProtect, ArrayOf(protections)) != 0;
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

void CloseUnusedHeap() {
  if (!unused_heap.empty()) TellNode({{{unused_heap, kNone}}});
}

void OpenHeapUpTo(Address end) {
  if (end < unused_heap.begin || unused_heap.empty()) return;
  const Range opened = {unused_heap.begin, std::min(end + kHeapBytesOpenedAhead, unused_heap.end)};
  TellNode({{{opened, kAll}}});
  unused_heap.begin = opened.end;
}

void OpenPagesOf(Address object) {
  const Range pages = {RoundUp(object, kPageBytes), RoundDown(object + AllocatedBytesAt(object), kPageBytes)};
  if (!ProtectionsIn(pages).empty()) SetProtection({pages, kAll});
}

Unprotected::Unprotected(Range pages) : lifted_(ProtectionsIn(pages)) {
  for (const Protection& protection : lifted_) TellNode({{{protection.pages, kAll}}});
}

Unprotected::~Unprotected() { TellNode(lifted_); }

void InheritProtections() {
  CloseUnusedHeap();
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
