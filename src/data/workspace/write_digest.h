// How a task's writes enter its steps' digests, from rules 15: by their addresses and bytes alone. So no digest depends
// on how they are held, whether as edits, patches or lines. See docs/formats/snapshots.md.
#pragma once

#include "data/workspace/own_write.h"

namespace tine {

// Of the `written` bytes of one block, or empty if there are none. If they lie in more than half of its lines it is of
// all the block, and `edit`, if it carries just these contents, then spares hashing them again.
Hash DigestOfWrites(BlockIndex block, const Bitmap& written, const Block& contents, const Edit* edit = nullptr);
// The same for those bytes of these lines, which are in order, that are in `wanted` if there is one. `contents` is read
// only if they are more than half.
Hash DigestOfWrites(BlockIndex block, std::span<const WrittenLine> lines, const RangeSet* wanted,
                    const Block& contents);

// Of the digests of different blocks, in whatever order those are found.
struct DigestSum {
  std::array<std::uint64_t, 4> words{};
  TINE_FIELDS(words)

  void Add(const Hash& digest);
  // What a task's digest becomes with these writes. Without any, it stays as it is.
  Hash After(const Hash& earlier) const;
};

// The next digest of a chain. It takes one round of the hash function.
inline Hash ChainDigest(const Hash& earlier, const Hash& next) { return HashBytes(BytesOf(std::array{earlier, next})); }

}  // namespace tine
