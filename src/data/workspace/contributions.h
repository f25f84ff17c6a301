#pragma once

#include "data/workspace/edit.h"

namespace tine {

// Some of one child's integer contributions, in a blob that stays where the child ran.
struct Bundle {
  static constexpr std::uint32_t kMostBlocks = 16;

  Range extent;  // Has all their bytes.
  Ref edits;     // To a list of them.
  TINE_FIELDS(extent, edits)

  // Bundles of one section lie in the same kMostBlocks blocks.
  std::uint32_t section() const { return std::to_underlying(extent.first_block()) / kMostBlocks; }
};

Result<std::vector<Edit>> OpenBundle(BlobSource& source, const Ref& edits);

// What a child changed in its reducers' places, which it found filled with identities. Each list is in block order.
struct Contributions {
  std::vector<Edit> floating;  // These must be added in join order, so the parent reads them.
  std::vector<Edit> integer;   // These and the bundles can be combined in any order and grouping.
  std::vector<Bundle> bundles;
  TINE_FIELDS(floating, integer, bundles)

  // Moves integer edits into bundles, if as much again from each of `siblings` would crowd their parent's link.
  Result<> BundleIfBulky(std::uint32_t siblings, std::uint64_t place_bytes, TaskBlobs& blobs);

  // Those with a byte in `range`, out of their bundles.
  Result<Contributions> Touching(Range range, BlobSource& source) const;
  Result<bool> Touch(Range range, BlobSource& source) const;
  // The blobs that Touching, and then applying what it gives, would read first.
  std::vector<Ref> RefsTouching(Range range) const;
  // Ranges that hold them all, each within a block. It reads nothing.
  std::vector<Range> Extents() const;
};

}  // namespace tine
