// An overlay is the recipe for a whole section: what its blocks held, and the patches that were then merged into them.
// The joining task makes it without looking at the patches' bytes. Whoever first reads one of the blocks merges all.
#pragma once

#include "data/workspace/patch.h"
#include "data/workspace/snapshot.h"

namespace tine {

// A blob of parts, as an overlay lists it.
struct PatchBlob {
  Ref ref;
  std::uint32_t bytes = 0;
  std::uint32_t sections = 0;  // How many overlays list it.
  TINE_FIELDS(ref, bytes, sections)
};

struct Overlay {
  SectionIndex section{};
  Blocks blocks = 0;
  std::vector<Leaf> under;  // For each of those, in order.
  // The patches, which share no byte.
  Bytes parts;
  Payload list;  // An encoded vector of PatchBlobs. Neighbouring sections usually have the same.
  Hash shape;    // If not empty, another overlay of this section with the same shape changes the same bytes.
  TINE_FIELDS(section, blocks, under, parts, list, shape)
  bool Valid() const { return std::cmp_equal(under.size(), std::popcount(blocks)); }

  static Result<Overlay> Read(BlobSource& source, const Ref& ref);
  Result<std::vector<PatchBlob>> ReadList(BlobSource& source) const;
  // For one of `blocks`.
  const Leaf& Under(std::uint32_t position) const {
    return under[std::popcount(static_cast<Blocks>(blocks & (OnlyAt(position) - 1)))];
  }
};

// Puts together those blocks of an overlay that `view` has room for.
Result<> MergeOverlay(BlockSource& source, const Ref& overlay, const SectionView& view);

// The patches that a task has merged into one section, and not yet made an overlay of.
class PendingPatches {
 public:
  // Of one patch that has a blob, for all its sections.
  struct Shared {
    PatchBlob blob;
    Hash shape;
  };
  // Spares neighbouring sections from each making the same list.
  struct LastList {
    std::vector<std::shared_ptr<const Shared>> blobs;
    Payload list;
    Hash shape;
  };

  // `shared` is null if the part has its values. It must share no byte with those before it.
  void Add(const PatchPart& part, const std::shared_ptr<const Shared>& shared);

  Blocks blocks() const { return blocks_; }
  std::uint32_t bytes() const { return bytes_; }
  // Whether an overlay could not hold many more.
  bool is_full() const;
  // Whether it could hold this part, with its values. A child hands on all that its own children wrote as one patch.
  bool HasRoomFor(const PatchPart& part) const;

  Result<> ApplyTo(BlockIndex block, Block& contents, BlobSource& source) const;
  // With nothing under it yet.
  Result<Overlay> ToOverlay(SectionIndex section, TaskBlobs& blobs, LastList& last) &&;

 private:
  Blocks blocks_ = 0;
  std::uint32_t bytes_ = 0;
  std::size_t listed_bytes_ = 0;
  Bytes parts_;
  std::vector<std::shared_ptr<const Shared>> blobs_;
};

}  // namespace tine
