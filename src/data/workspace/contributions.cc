#include "data/workspace/contributions.h"

#include <algorithm>

namespace tine {
namespace {

// A bundle is lost with its node until it has been folded, so contributions travel with results while that is cheap:
// if the places are small, or if the whole fork's would come to no more than this.
constexpr std::uint64_t kSmallPlaceBytes = kBlockBytes;
constexpr std::uint64_t kMostUnbundledBytes = 32 << 20;
constexpr std::uint64_t kFewestBytesInBundle = 128;

std::uint64_t BytesToRead(std::span<const Edit> edits) {
  constexpr std::size_t kOverheadBytes = 8;
  std::uint64_t bytes = 0;
  for (const Edit& edit : edits) bytes += kOverheadBytes + edit.mask.code_bytes() + edit.value_bytes();
  return bytes;
}

void AddTouching(std::span<const Edit> edits, Range range, std::vector<Edit>& touching) {
  std::ranges::copy_if(EditsIn(edits, range), std::back_inserter(touching),
                       [&](const Edit& edit) { return edit.Touches(range); });
}

}  // namespace

Result<std::vector<Edit>> OpenBundle(BlobSource& source, const Ref& edits) {
  return Decode<std::vector<Edit>>(TRY(source.Get(edits)).bytes(), "bundle");
}

Result<> Contributions::BundleIfBulky(std::uint32_t siblings, std::uint64_t place_bytes, TaskBlobs& blobs) {
  if (place_bytes <= kSmallPlaceBytes || BytesToRead(integer) <= kMostUnbundledBytes / siblings) return {};
  std::vector<Edit> all = std::exchange(integer, {});
  const auto section = [](const Edit& edit) { return std::to_underlying(edit.block) / Bundle::kMostBlocks; };
  for (auto first = all.begin(); first != all.end();) {
    const auto last = std::ranges::upper_bound(first, all.end(), section(*first), {}, section);
    std::vector<Edit> edits(std::make_move_iterator(std::exchange(first, last)), std::make_move_iterator(last));
    if (BytesToRead(edits) < kFewestBytesInBundle) {
      std::ranges::move(edits, std::back_inserter(integer));
    } else {
      bundles.push_back({{edits.front().extent().begin, edits.back().extent().end}, TRY(blobs.Make(Encode(edits)))});
    }
  }
  return {};
}

Result<Contributions> Contributions::Touching(Range range, BlobSource& source) const {
  Contributions touching;
  AddTouching(floating, range, touching.floating);
  AddTouching(integer, range, touching.integer);
  for (const Bundle& bundle : bundles) {
    if (bundle.extent.Intersect(range).empty()) continue;
    AddTouching(TRY(OpenBundle(source, bundle.edits)), range, touching.integer);
  }
  std::ranges::sort(touching.integer, {}, &Edit::block);
  return touching;
}

Result<bool> Contributions::Touch(Range range, BlobSource& source) const {
  const Contributions touching = TRY(Touching(range, source));
  return !touching.floating.empty() || !touching.integer.empty();
}

std::vector<Ref> Contributions::RefsTouching(Range range) const {
  std::vector<Ref> refs;
  for (const std::vector<Edit>* edits : {&floating, &integer}) {
    for (const Edit& edit : EditsIn(*edits, range)) {
      if (edit.bytes.ref() != nullptr && edit.Touches(range)) refs.push_back(*edit.bytes.ref());
    }
  }
  for (const Bundle& bundle : bundles) {
    if (!bundle.extent.Intersect(range).empty()) refs.push_back(bundle.edits);
  }
  return refs;
}

std::vector<Range> Contributions::Extents() const {
  std::vector<Range> extents;
  std::ranges::transform(floating, std::back_inserter(extents), &Edit::extent);
  std::ranges::transform(integer, std::back_inserter(extents), &Edit::extent);
  for (const auto& [extent, edits] : bundles) {
    for (BlockIndex block = extent.first_block(); block < extent.end_block(); ++block) {
      extents.push_back(extent.Intersect(RangeOf(block)));
    }
  }
  return extents;
}

}  // namespace tine
