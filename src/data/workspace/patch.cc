#include "data/workspace/patch.h"

#include "base/check.h"

namespace tine {
namespace {

std::unexpected<Error> Malformed() { return Fail(ErrorKind::kBadInput, "malformed patch"); }

template <std::size_t kSize>
using Size = std::integral_constant<std::size_t, kSize>;

void CopyAcrossBlocks(std::uint32_t at, std::uint32_t length, const std::uint8_t* values, const SectionView& view) {
  for (std::uint32_t size = 0; length > 0; at += size, values += size, length -= size) {
    size = std::min<std::uint32_t>(length, kBlockBytes - at % kBlockBytes);
    if (Block* block = view[at / kBlockBytes]) std::memcpy(&(*block)[at % kBlockBytes], values, size);
  }
}

// The inner loop of every merge. A constant length makes the copy one instruction.
void CopyRuns(Stripe stripe, auto length, const std::uint8_t* values, const SectionView& view) {
  for (std::uint32_t left = stripe.runs, at = stripe.begin, runs = 0; left > 0;
       left -= runs, at += runs * stripe.stride, values += runs * length) {
    runs = 1;
    if (at % kBlockBytes + length > kBlockBytes) [[unlikely]] {
      CopyAcrossBlocks(at, length, values, view);
      continue;
    }
    // All that lie in this block, which then need no checks.
    const auto room = static_cast<std::uint32_t>(kBlockBytes - at % kBlockBytes - length);
    if (left > 1) runs = std::min(left, room / stripe.stride + 1);
    Block* const block = view[at / kBlockBytes];
    if (block == nullptr) continue;
    std::uint8_t* const to = &(*block)[at % kBlockBytes];
#pragma clang loop unroll_count(4) vectorize(disable)
    for (std::size_t run = 0; run < runs; ++run) std::memcpy(to + run * stripe.stride, values + run * length, length);
  }
}

void CopyStripe(const Stripe& stripe, const std::uint8_t* values, const SectionView& view) {
  switch (stripe.length) {
    case 1:
      return CopyRuns(stripe, Size<1>(), values, view);
    case 2:
      return CopyRuns(stripe, Size<2>(), values, view);
    case 4:
      return CopyRuns(stripe, Size<4>(), values, view);
    case 8:
      return CopyRuns(stripe, Size<8>(), values, view);
    case 16:
      return CopyRuns(stripe, Size<16>(), values, view);
    default:
      return CopyRuns(stripe, std::size_t{stripe.length}, values, view);
  }
}

bool IsSound(const PatchPart& part) {
  Blocks blocks = 0;
  std::uint32_t bytes = 0;
  const bool parsed = part.ForEach(
      [&](const Stripe& stripe) {
        blocks |= stripe.blocks();
        bytes += stripe.bytes();
      },
      [&](std::uint32_t position, const Mask& mask) {
        blocks |= OnlyAt(position);
        bytes += mask.count();
      });
  return parsed && bytes != 0 && bytes == part.bytes && blocks == part.blocks &&
         part.section < SectionOf(abi::kMemoryLimit);
}

bool IsSoundWhenClosed(const PatchPart& part) {
  return part.stripes.empty() && part.blocks != 0 && part.bytes <= kSectionBytes &&
         part.section < SectionOf(abi::kMemoryLimit);
}

}  // namespace

void PatchPart::AddTo(BlockIndex block, Bitmap& bitmap) const {
  if (SectionOf(block) != section || !Has(blocks, PositionOf(block))) return;
  ForEach([&](const Stripe& stripe) { stripe.AddTo(PositionOf(block), bitmap); },
          [&](std::uint32_t position, const Mask& mask) {
            if (position == PositionOf(block)) mask.AddTo(bitmap);
          });
}

Result<> PatchPart::ApplyTo(const SectionView& view) const {
  std::size_t used = 0;
  const auto on_stripe = [&](const Stripe& stripe) {
    if (used + stripe.bytes() <= values.size()) CopyStripe(stripe, &values[used], view);
    used += stripe.bytes();
  };
  const auto on_mask = [&](std::uint32_t position, const Mask& mask) {
    const std::uint32_t count = mask.count();
    if (used + count <= values.size() && view[position] != nullptr)
      mask.Unpack(values.subspan(used, count), *view[position]);
    used += count;
  };
  const bool parsed = ForEach(on_stripe, on_mask);
  if (!parsed || used != values.size()) return Malformed();
  return {};
}

Result<> ApplyParts(ByteView parts, SectionIndex section, const SectionView& view) {
  bool applied = true;
  const bool parsed = ForEachPart(parts, /*have_values=*/true, [&](const PatchPart& part) {
    if (part.section == section && !part.ApplyTo(view)) applied = false;
  });
  if (!parsed || !applied) return Malformed();
  return {};
}

bool Patch::Valid() const {
  bool sound = !parts.empty() && !(is_closed() && is_inline());
  std::optional<SectionIndex> last;
  const bool parsed = tine::ForEachPart(parts, is_inline(), [&](const PatchPart& part) {
    const std::optional<SectionIndex> before = std::exchange(last, part.section);
    sound = sound && (is_inline() ? before <= part.section : before < part.section) &&
            (is_closed() ? IsSoundWhenClosed(part) : IsSound(part));
  });
  return parsed && sound;
}

Result<Patch> Patch::Open(BlobSource& source) const {
  if (!is_closed()) return *this;
  Patch open{ToBytes(TRY(source.Get(outline)).bytes()), blob, blob_bytes};
  if (!open.Valid()) return Malformed();
  return open;
}

Result<bool> Patch::Touches(Range range, BlobSource& source) const {
  if (!is_closed()) return Touches(range);
  bool is_near = false;
  ForEachBlock([&](BlockIndex block) { is_near |= !range.Intersect(RangeOf(block)).empty(); });
  return is_near && TRY(Open(source)).Touches(range);
}

Bitmap Patch::In(BlockIndex block) const {
  CHECK(!is_closed());
  Bitmap bitmap;
  ForEachPart([&](const PatchPart& part) { part.AddTo(block, bitmap); });
  return bitmap;
}

bool Patch::Touches(Range range) const {
  CHECK(!is_closed());
  bool touches = false;
  ForEachPart([&](const PatchPart& part) {
    const Address start = StartOf(part.section);
    const Range inside = range.Intersect(RangeOf(part.section));
    if (inside.empty()) return;
    part.ForEachStripe([&](const Stripe& stripe) {
      const std::uint32_t run = stripe.FirstRunAfter(inside.begin - start);
      touches |= run < stripe.runs && start + stripe.RunAt(run).begin < inside.end;
    });
  });
  return touches;
}

Result<> Patch::ApplyTo(SectionIndex section, const SectionView& view, BlobSource& source) const {
  if (is_inline()) return ApplyParts(parts, section, view);
  return ApplyParts(TRY(source.Get(blob)).bytes(), section, view);
}

}  // namespace tine
