#include "data/workspace/stretches.h"

#include <algorithm>

namespace tine {

std::span<const Edit> FirstStretchOrEdit(std::span<const Edit> edits) {
  static const Mask* const full = new Mask(Mask::Full());  // Never destroyed: tasks may be joining at exit.
  const Edit& first = edits.front();
  const auto is_whole = [](const Edit& edit) { return edit.bytes.ref() != nullptr && edit.mask == *full; };
  std::uint32_t count = 1;
  if (is_whole(first)) {
    while (count < edits.size() && edits[count].block == first.block + count && is_whole(edits[count]) &&
           edits[count].bytes.ref()->origin == first.bytes.ref()->origin) {
      ++count;
    }
  }
  return edits.first(count);
}

void StretchTable::Add(const EditStretch& stretch) {
  Row row{stretch.edits.front().bytes.ref()->origin, {}};
  row.hashes.reserve(stretch.edits.size());
  for (const Edit& edit : stretch.edits) row.hashes.push_back(edit.bytes.ref()->hash);
  rows_.emplace_hint(rows_.end(), stretch.begin(), std::move(row));
}

std::optional<Ref> StretchTable::Find(BlockIndex block) const {
  const auto found = FirstThatEndsAfter(block);
  if (found == rows_.end() || found->first > block) return std::nullopt;
  return Ref{found->second.hashes[std::to_underlying(block) - std::to_underlying(found->first)], found->second.origin};
}

std::optional<BlockIndex> StretchTable::Next(BlockIndex block) const {
  const auto found = FirstThatEndsAfter(block);
  return found == rows_.end() ? std::nullopt : std::optional(std::max(found->first, block));
}

StretchTable::Rows::const_iterator StretchTable::FirstThatEndsAfter(BlockIndex block) const {
  const auto after = rows_.upper_bound(block);
  if (after == rows_.begin()) return after;
  const auto before = std::prev(after);
  return EndOf(before->first, before->second) > block ? before : after;
}

}  // namespace tine
