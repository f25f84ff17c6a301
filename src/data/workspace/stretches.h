// A child that fills an array hands over an edit for each block. Its parent deals with them a stretch at a time, so a
// join costs little more than copying their hashes. See journal/the-index.md.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <vector>

#include "data/workspace/edit.h"

namespace tine {

// Two or more edits that replace consecutive blocks whole, with blobs that one task made. It only points to them.
struct EditStretch {
  std::span<const Edit> edits;

  BlockIndex begin() const { return edits.front().block; }
  BlockIndex end() const { return edits.back().block + 1; }
  Range range() const { return {StartOf(begin()), StartOf(end())}; }
};

// The first of `edits`, with those that make a stretch with it.
std::span<const Edit> FirstStretchOrEdit(std::span<const Edit> edits);

// Visits them all in order, by the longest stretches. Both return a Result.
Result<> ForEachStretchOrEdit(std::span<const Edit> edits, const auto& visit_stretch, const auto& visit_edit) {
  while (!edits.empty()) {
    const std::span<const Edit> some = FirstStretchOrEdit(edits);
    TRY(some.size() > 1 ? visit_stretch(EditStretch{some}) : visit_edit(some.front()));
    edits = edits.subspan(some.size());
  }
  return {};
}

// The blobs of stretches that share no block, in 32 bytes each.
class StretchTable {
 public:
  bool empty() const { return rows_.empty(); }
  // It must have none of those blocks.
  void Add(const EditStretch& stretch);
  std::optional<Ref> Find(BlockIndex block) const;
  // The first block that it has from this one on.
  std::optional<BlockIndex> Next(BlockIndex block) const;
  bool HasAnyOf(BlockIndex begin, BlockIndex end) const { return Next(begin).value_or(end) < end; }

  // Calls `visit(begin, end)` for each stretch.
  void ForEach(const auto& visit) const {
    for (const auto& [first, row] : rows_) visit(first, EndOf(first, row));
  }
  // Calls `visit(block, hash, origin)` for each block in order, until that fails.
  Result<> ForEachBlock(const auto& visit) const {
    for (const auto& [first, row] : rows_) {
      BlockIndex block = first;
      for (const Hash& hash : row.hashes) TRY(visit(std::exchange(block, block + 1), hash, row.origin));
    }
    return {};
  }

 private:
  struct Row {
    TaskId origin;
    std::vector<Hash> hashes;
  };
  using Rows = std::map<BlockIndex, Row>;  // By the first block.

  static BlockIndex EndOf(BlockIndex first, const Row& row) {
    return first + static_cast<std::uint32_t>(row.hashes.size());
  }
  Rows::const_iterator FirstThatEndsAfter(BlockIndex block) const;

  Rows rows_;
};

}  // namespace tine
