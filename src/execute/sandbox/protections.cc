#include "execute/sandbox/protections.h"

#include <algorithm>

namespace tine {

using abi::Access;
using monitor::Change;

std::optional<abi::Address> Protections::FindForbidden(abi::Range range, bool write) const {
  for (const auto& [pages, access] : In(range)) {
    if (write || access == Access::kNone) return pages.begin;
  }
  return std::nullopt;
}

std::vector<abi::Protection> Protections::In(abi::Range range) const {
  std::vector<abi::Protection> found;
  if (range.empty()) return found;
  for (auto at = by_end_.upper_bound(range.begin); at != by_end_.end() && at->second.pages.begin < range.end; ++at) {
    const auto& [pages, access] = at->second;
    found.push_back({{std::max(pages.begin, range.begin), std::min(pages.end, range.end)}, access});
  }
  return found;
}

abi::Range Protections::ClosedAround(abi::Address address) const {
  const auto at = by_end_.upper_bound(address);
  if (at == by_end_.end() || at->second.access != Access::kNone || !at->second.pages.Contains(address)) return {};
  return at->second.pages;
}

void Protections::Set(const abi::Protection& protection) {
  abi::Range merged = protection.pages;
  std::vector<abi::Protection> parts;
  auto at = by_end_.lower_bound(protection.pages.begin);
  for (; at != by_end_.end() && at->second.pages.begin <= protection.pages.end; at = by_end_.erase(at)) {
    const auto& [pages, access] = at->second;
    if (access == protection.access) {
      merged = {std::min(merged.begin, pages.begin), std::max(merged.end, pages.end)};
    } else {
      parts.push_back({{pages.begin, protection.pages.begin}, access});
      parts.push_back({{protection.pages.end, pages.end}, access});
    }
  }
  parts.push_back({merged, protection.access});
  for (const abi::Protection& part : parts) {
    if (!part.pages.empty() && part.access != Access::kAll) by_end_.emplace(part.pages.end, part);
  }
}

std::vector<Change> Protections::LayOver(const std::vector<Change>& changes) {
  using enum Change::Kind;
  std::vector<Change> all;
  for (const Change& change : changes) {
    const auto& [kind, range, offset, source] = change;
    const bool maps = kind != kDropCopies && kind != kClear && kind < kCopyToTray;
    const std::vector<abi::Protection> inside = maps ? In(range) : std::vector<abi::Protection>();
    if (!inside.empty()) laid_.erase(laid_.lower_bound(range.begin), laid_.lower_bound(range.end));
    if (kind == kPark && !inside.empty()) {
      // A mapping that is moved takes its protections along, to the slot's next block.
      all.push_back({kUnmap, range});
      const abi::Range parked = {monitor::kParking + offset, monitor::kParking + offset + range.size()};
      all.push_back({kScratch, parked, offset});
      all.push_back({kClose, parked});
      continue;
    }
    all.push_back(change);
    if (kind == kUnmap) continue;
    for (const auto& [pages, access] : inside) {
      all.push_back({access == Access::kNone ? kClose : kProtect, pages});
      laid_.insert(pages.begin);
    }
  }
  return all;
}

}  // namespace tine
