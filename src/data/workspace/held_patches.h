#pragma once

#include <map>

#include "data/workspace/byte_set.h"

namespace tine {

// Patches that a task has merged, and can hand to its own parent without reading them. No two share a byte.
class HeldPatches {
 public:
  // Told of the bytes that it has let go of, a block at a time.
  using Release = std::function<void(BlockIndex, const Mask&)>;
  explicit HeldPatches(Release release) : release_(std::move(release)) {}

  // Where that meets an earlier patch, it lets go of what it had in the section.
  void Add(const Patch& patch);
  void LetGo(SectionIndex section);
  void LetGoOfAll() { LetGoUnlessWithin({}); }
  void LetGoUnlessWithin(const RangeSet& ranges);

  bool empty() const { return sections_.empty(); }
  bool Touches(BlockIndex block) const;
  // For a block that it touches.
  Bitmap In(BlockIndex block) const { return sections_.at(SectionOf(block)).bytes.In(PositionOf(block)); }

  std::vector<Patch> Finish() &&;

 private:
  struct Source {
    std::uint64_t number = 0;  // In the order that they were added.
    Ref blob;
    std::uint32_t blob_bytes = 0;
  };
  struct Held {
    Blocks blocks = 0;
    SectionSet bytes;
    Bytes parts;     // With their values.
    Bytes outlines;  // And for each of these, its blob.
    std::vector<std::shared_ptr<const Source>> sources;
  };

  Release release_;
  std::map<SectionIndex, Held> sections_;
  std::uint64_t added_ = 0;
};

}  // namespace tine
