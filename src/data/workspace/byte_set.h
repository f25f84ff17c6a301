#pragma once

#include <memory>
#include <set>
#include <unordered_map>

#include "data/workspace/patch.h"

namespace tine {

// An exact set of the bytes of one section. While they make a few stripes, as neighbouring columns or tiles do, each
// call costs the same however many runs it is about. Beyond that it costs by the run.
class SectionSet {
 public:
  void Add(const Stripe& stripe);
  bool Overlaps(const Stripe& stripe) const;
  void Add(const PatchPart& part);
  bool Overlaps(const PatchPart& part) const;
  bool Overlaps(std::uint32_t position, const Mask& mask) const;
  // Its bytes in the block at that position.
  Bitmap In(std::uint32_t position) const;
  // It may say no of a stripe that it has only as pieces of several.
  bool PlainlyContains(const Stripe& stripe) const;

 private:
  // The bytes of one block: a list while that is short, and then a bitmap.
  class Runs {
   public:
    void Add(std::uint32_t begin, std::uint32_t end);
    bool Overlaps(std::uint32_t begin, std::uint32_t end) const;
    bool Contains(std::uint32_t begin, std::uint32_t end) const;
    void Add(const Mask& mask);
    bool Overlaps(const Mask& mask) const { return bitmap_ ? mask.Overlaps(*bitmap_) : mask.Overlaps(ToBitmap()); }
    Bitmap ToBitmap() const;

   private:
    struct Run {
      std::uint16_t first;
      std::uint16_t last;
    };
    std::vector<Run> list_;  // In order, and none touches the next.
    std::unique_ptr<Bitmap> bitmap_;
  };

  void Expand();
  void AddRuns(const Stripe& stripe);

  std::vector<Stripe> stripes_;
  std::unique_ptr<std::array<Runs, kSectionBlocks>> blocks_;  // In place of those, once they are many.
};

// An exact set of addresses.
class ByteSet {
 public:
  bool Touches(SectionIndex section) const { return sections_.contains(section); }
  // The first from `section` on that it touches.
  SectionIndex NextSection(SectionIndex section) const;
  void Add(const PatchPart& part);
  bool Overlaps(const PatchPart& part) const;
  bool Overlaps(BlockIndex block, const Mask& mask) const;
  bool PlainlyContains(const PatchPart& part) const;

 private:
  const SectionSet* Find(SectionIndex section) const;

  std::unordered_map<SectionIndex, SectionSet> sections_;
  std::set<SectionIndex> in_order_;
};

}  // namespace tine
