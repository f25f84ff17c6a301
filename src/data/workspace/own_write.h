#pragma once

#include "base/checkpointed.h"
#include "data/workspace/edit.h"

namespace tine {

// What a task's own code has done to one block since its last fork or join.
struct BlockChanges {
  Bitmap stored;   // Marked.
  Bitmap changed;  // Not marked, yet different. These count only if they are still different when it matters.

  Bitmap All() const { return Bitmap(stored) |= changed; }
  void CopyLines(const std::uint8_t* from, std::uint8_t* to) const {
    stored.CopyLines(from, to);
    changed.CopyLines(from, to);
  }
};

// The same for one line of a block, with its contents: the form for a block that has few changes.
struct WrittenLine {
  static constexpr std::uint32_t kBytes = 64;

  std::uint32_t offset = 0;  // In its block.
  std::uint64_t stored = 0;  // A bit for each byte.
  std::uint64_t changed = 0;
  std::array<std::uint8_t, kBytes> bytes;
};

// One page, of which only some lines need a look.
struct PageToCompare {
  std::uint32_t offset = 0;  // In its block.
  const std::uint8_t* contents = nullptr;
  const std::uint8_t* marks = nullptr;
  const std::uint8_t* baseline = nullptr;
  std::uint64_t lines = 0;         // A bit for each that may have been written.
  std::uint64_t marked_lines = 0;  // Those of them that may have marks. The marks of the rest are not read.
};

// Appends those that were written.
void FindWrittenLines(const PageToCompare& page, std::vector<WrittenLine>& lines);
// `contents` is the block's baseline, and becomes the block.
void Expand(std::span<const WrittenLine> lines, BlockChanges& changes, Block& contents);

// The same, in the form for keeping.
struct OwnWrite {
  Mask stored;
  Mask changed;
  Edit edit;    // Covers both.
  Hash digest;  // See DigestOfWrites.
  TINE_CHECKPOINTED((stored, changed, edit, digest), ())

  bool is_exact() const { return edit.mask.count() == stored.count() + changed.count(); }
};

}  // namespace tine
