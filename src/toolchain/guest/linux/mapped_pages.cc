#include "toolchain/guest/linux/mapped_pages.h"

#include <algorithm>

#include "toolchain/guest/task.h"

namespace tine::guest {
namespace {

constinit Lazy<PrivateMap<Address, MappedPages>> by_end;

void Insert(const MappedPages& mapped) {
  if (!mapped.pages.empty()) by_end->emplace(mapped.pages.end, mapped);
}

}  // namespace

void AddMappedPages(const MappedPages& mapped) {
  Insert(mapped);
  if (!task.is_root()) task.mapped_objects->insert(mapped.object);
}

PrivateVector<MappedPages> RemoveMappedPages(Range pages) {
  PrivateVector<MappedPages> removed;
  auto next = by_end->upper_bound(pages.begin);
  while (!pages.empty() && next != by_end->end() && next->second.pages.begin < pages.end) {
    const auto [former, object, first_bytes] = next->second;
    next = by_end->erase(next);
    const Range part = {std::max(former.begin, pages.begin), std::min(former.end, pages.end)};
    Insert({{former.begin, part.begin}, object, first_bytes});
    Insert({{part.end, former.end}, object, first_bytes});
    removed.push_back({part, object});
    if (task.heap.Owns(object)) {
      task.heap.Charge(static_cast<std::int64_t>((HasMappedPages(object) ? 0 : first_bytes) - part.size()));
    }
    if (task.is_root()) continue;
    if (!task.mapped_objects->contains(object)) task.unmapped_pages->push_back(part);
    if (!HasMappedPages(object)) task.mapped_objects->erase(object);
  }
  return removed;
}

// The pages of two blocks never touch, since each has a header.
bool AreMapped(Range pages) {
  const auto holder = by_end->lower_bound(pages.end);
  return holder != by_end->end() && holder->second.pages.begin <= pages.begin;
}

bool HasMappedPages(Address object) {
  const auto first = by_end->upper_bound(object);
  return first != by_end->end() && first->second.object == object;
}

PrivateVector<MappedPages> MappedPagesLeft() {
  PrivateVector<MappedPages> left;
  if (!task.mapped_objects.made()) return left;
  for (const Address object : *task.mapped_objects) {
    for (auto next = by_end->upper_bound(object); next != by_end->end() && next->second.object == object; ++next) {
      left.push_back(next->second);
    }
  }
  return left;
}

}  // namespace tine::guest
