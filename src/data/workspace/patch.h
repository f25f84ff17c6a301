// A child that writes a little in each of many blocks hands those bytes over as patches, since an edit for each block
// would cost its parent far more than the bytes are worth. A patch is a string of parts, each within one section.
#pragma once

#include <cstring>

#include "data/workspace/edit.h"
#include "data/workspace/section.h"

namespace tine {

// Where each block of a section is being put together. Null for those that are not wanted.
using SectionView = std::array<Block*, kSectionBlocks>;

// One section's share of a patch. It points into the string that it was read from.
struct PatchPart {
  SectionIndex section{};
  Blocks blocks = 0;
  std::uint32_t bytes = 0;  // How many it changes.
  // Its stripes, in address order. In place of all those of one block there may be a Mask.
  ByteView stripes;
  ByteView values;   // Packed. Empty in an outline.
  ByteView encoded;  // All of it.

  // Both return false, part of the way through, if they are malformed.
  bool ForEach(auto on_stripe, auto on_mask) const;  // The second is given a block's position and its Mask.
  bool ForEachStripe(auto visit) const;              // Masks too, a run at a time.
  // Adds its bytes in that block.
  void AddTo(BlockIndex block, Bitmap& bitmap) const;
  Result<> ApplyTo(const SectionView& view) const;
};

// Calls `visit(part)` for each of a string of parts. Returns false, part of the way through, if that is malformed.
bool ForEachPart(ByteView parts, bool have_values, auto visit);
// Applies those of one section, which have values.
Result<> ApplyParts(ByteView parts, SectionIndex section, const SectionView& view);

struct Patch {
  // Parts in section order, which share no byte. If there is a blob, they are only an outline, without values; the blob
  // may have other sections too, which do not count.
  Bytes parts;
  Ref blob;  // The whole parts, which stay where they were made.
  std::uint32_t blob_bytes = 0;
  // If the stripes are bulky too, `parts` leaves them out, and the patch is *closed*. This is then the whole outline.
  Ref outline;
  TINE_FIELDS(parts, blob, blob_bytes, outline)
  bool Valid() const;

  bool is_inline() const { return blob.hash.empty(); }
  bool is_closed() const { return !outline.hash.empty(); }
  // The same patch with its stripes.
  Result<Patch> Open(BlobSource& source) const;
  void ForEachPart(auto visit) const { tine::ForEachPart(parts, is_inline(), visit); }
  // Calls `visit(block)` for each block of each part.
  void ForEachBlock(auto visit) const {
    ForEachPart([&](const PatchPart& part) {
      for (const std::uint32_t position : PositionsIn{part.blocks}) visit(BlockAt(part.section, position));
    });
  }
  // Not of one that is closed.
  Bitmap In(BlockIndex block) const;
  bool Touches(Range range) const;
  // Of any. It opens one that has a block of the range.
  Result<bool> Touches(Range range, BlobSource& source) const;
  Result<> ApplyTo(SectionIndex section, const SectionView& view, BlobSource& source) const;
};

// Each entry of a part is its distance from the last, and then its length less one with this in the two lowest bits.
enum class PartEntry : std::uint8_t {
  kRun,
  kRuns,  // Then come the gap between them less one, and their number less two.
  kMask,  // The length is that of the encoded Mask, which follows. The entry covers a whole block.
};

// Reads the numbers of a part. After a failure it gives zeros.
class PartReader {
 public:
  explicit PartReader(ByteView bytes) : at_(bytes.data()), end_(at_ + bytes.size()) {}

  bool done() const { return at_ == end_; }
  bool failed() const { return failed_; }
  const std::uint8_t* position() const { return at_; }

  // LEB128, of at most four bytes.
  std::uint32_t Number() {
    std::uint32_t number = 0;
    for (int shift = 0; shift < 28 && !done(); shift += 7) {
      const std::uint8_t byte = *at_++;
      number |= (byte & 0x7fU) << shift;
      if (byte < 0x80) return number;
    }
    return Fail(), 0;
  }
  ByteView Take(std::size_t size) {
    if (std::cmp_greater(size, end_ - at_)) return Fail(), ByteView();
    return {std::exchange(at_, at_ + size), size};
  }

 private:
  void Fail() { failed_ = true, at_ = end_; }

  const std::uint8_t* at_;
  const std::uint8_t* end_;
  bool failed_ = false;
};

bool PatchPart::ForEach(auto on_stripe, auto on_mask) const {
  std::uint64_t end = 0;
  for (PartReader reader(stripes); !reader.done();) {
    Stripe stripe{.begin = static_cast<std::uint32_t>(end + reader.Number())};
    const std::uint32_t length_and_kind = reader.Number();
    const auto kind = static_cast<PartEntry>(length_and_kind % 4);
    stripe.length = length_and_kind / 4 + 1;
    if (kind >= PartEntry::kMask) [[unlikely]] {
      const Result<Mask> mask = Decode<Mask>(reader.Take(stripe.length), "mask");
      end = stripe.begin + kBlockBytes;
      if (!mask || end % kBlockBytes != 0 || end > kSectionBytes) return false;
      on_mask(static_cast<std::uint32_t>(stripe.begin / kBlockBytes), *mask);
      continue;
    }
    if (kind == PartEntry::kRuns) {
      stripe.stride = stripe.length + 1 + reader.Number();
      stripe.runs = 2 + reader.Number();
    }
    end = stripe.begin + std::uint64_t{stripe.stride} * (stripe.runs - 1) + stripe.length;
    if (reader.failed() || end > kSectionBytes) return false;
    on_stripe(stripe);
  }
  return true;
}

bool PatchPart::ForEachStripe(auto visit) const {
  return ForEach(visit, [&](std::uint32_t position, const Mask& mask) { ForEachStripeOf(position, mask, visit); });
}

bool ForEachPart(ByteView parts, bool have_values, auto visit) {
  for (PartReader reader(parts); !reader.done();) {
    const std::uint8_t* const begin = reader.position();
    PatchPart part{SectionIndex{reader.Number()}, static_cast<Blocks>(reader.Number()), reader.Number()};
    part.stripes = reader.Take(reader.Number());
    if (have_values) part.values = reader.Take(part.bytes);
    if (reader.failed()) return false;
    part.encoded = {begin, reader.position()};
    visit(part);
  }
  return true;
}

}  // namespace tine
