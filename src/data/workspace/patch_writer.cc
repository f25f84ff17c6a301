#include "data/workspace/patch_writer.h"

namespace tine {
namespace {

// So a section is merged from at most 4,096 blobs.
constexpr std::size_t kFewestBulkyBytes = 256;
// A reader of one section fetches whole blobs, and a blob costs a message. Halving leaves them at 24 KiB or more.
constexpr std::size_t kMostBlobBytes = 48 << 10;
constexpr std::size_t kMostHeldBytes = 2 << 20;
// Closing a patch costs the parent a reference, and a question to another node.
constexpr std::size_t kValuesPerStripeByte = 256;
constexpr std::size_t kFewestClosedBytes = 1 << 10;
constexpr std::size_t kPlainStripeBytes = 32;  // In each section.

void PutNumber(Bytes& out, std::uint32_t number) {
  for (; number >= 0x80; number >>= 7) out.push_back(static_cast<std::uint8_t>(number | 0x80));
  out.push_back(static_cast<std::uint8_t>(number));
}

}  // namespace

void PatchWriter::Add(Address address, ByteView values) {
  Enter(SectionOf(address));
  AddRun(address % kSectionBytes, values.size());
  Append(values_, values);
}

void PatchWriter::Add(BlockIndex block, const Mask& mask, ByteView values) {
  Enter(SectionOf(block));
  if (mask.is_bitmap() && mask.count() > kMostListedBytes) {
    AddMask(PositionOf(block), mask);
  } else {
    ForEachStripeOf(PositionOf(block), mask, [&](const Stripe& stripe) { AddStripe(stripe); });
  }
  Append(values_, values.empty() ? ByteView(ZeroBlock()).first(mask.count()) : values);
}

void PatchWriter::Enter(SectionIndex section) {
  if (section != section_) ClosePart();
  section_ = section;
}

void PatchWriter::AddRun(std::uint32_t begin, std::uint32_t length) {
  if (run_.length != 0 && run_.end() == begin) {
    run_.length += length;
    return;
  }
  CloseRun();
  run_ = {begin, length};
}

void PatchWriter::AddStripe(const Stripe& stripe) {
  for (std::uint32_t i = 0; i < stripe.runs; ++i) {
    AddRun(stripe.RunAt(i).begin, stripe.length);
    // Once the open stripe is going the same way, all but the last of the rest would only be counted.
    if (stripe_.runs > 1 && stripe_.stride == stripe.stride && stripe_.length == stripe.length &&
        run_.length == stripe.length && run_.begin == stripe_.RunAt(stripe_.runs).begin) {
      stripe_.runs += stripe.runs - 1 - i;
      run_ = stripe.RunAt(stripe.runs - 1);
      return;
    }
  }
}

void PatchWriter::AddMask(std::uint32_t position, const Mask& mask) {
  CloseRun();
  CloseStripe();
  const Bytes encoded = Encode(mask);
  PutNumber(code_, position * kBlockBytes - std::exchange(coded_end_, (position + 1) * kBlockBytes));
  PutNumber(code_, (encoded.size() - 1) * 4 + std::to_underlying(PartEntry::kMask));
  Append(code_, encoded);
  blocks_ |= OnlyAt(position);
}

void PatchWriter::CloseRun() {
  if (run_.length == 0) return;
  if (run_.length == stripe_.length && stripe_.runs == 1) stripe_.stride = run_.begin - stripe_.begin;
  if (run_.length == stripe_.length && run_.begin == stripe_.RunAt(stripe_.runs).begin) {
    ++stripe_.runs;
  } else {
    CloseStripe();
    stripe_ = run_;
  }
  run_ = {};
}

void PatchWriter::CloseStripe() {
  if (stripe_.length == 0) return;
  PutNumber(code_, stripe_.begin - std::exchange(coded_end_, stripe_.end()));
  PutNumber(code_,
            (stripe_.length - 1) * 4 + std::to_underlying(stripe_.runs > 1 ? PartEntry::kRuns : PartEntry::kRun));
  if (stripe_.runs > 1) {
    PutNumber(code_, stripe_.stride - stripe_.length - 1);
    PutNumber(code_, stripe_.runs - 2);
  }
  blocks_ |= stripe_.blocks();
  stripe_ = {};
}

void PatchWriter::ClosePart() {
  if (values_.empty()) return;
  CloseRun();
  CloseStripe();
  const bool is_bulky = values_.size() >= kFewestBulkyBytes;
  Bytes& out = is_bulky ? bulky_ : slight_;
  const std::size_t begin = out.size();
  PutNumber(out, std::to_underlying(section_));
  PutNumber(out, std::exchange(blocks_, 0));
  PutNumber(out, values_.size());
  const std::size_t stripes = out.size();
  PutNumber(out, code_.size());
  Append(out, code_);
  if (is_bulky) places_.push_back({section_, begin, stripes, out.size(), out.size() + values_.size()});
  Append(out, values_);
  coded_end_ = 0;
  code_.clear();
  values_.clear();
}

Result<> PatchWriter::Spill(TaskBlobs& blobs) { return bulky_.size() > kMostHeldBytes ? MakeBlobs(blobs) : Result<>(); }

Result<std::vector<Patch>> PatchWriter::Finish(TaskBlobs& blobs) && {
  ClosePart();
  TRY(MakeBlobs(blobs));
  if (!slight_.empty()) patches_.push_back({std::move(slight_)});
  return std::move(patches_);
}

Result<> PatchWriter::MakeBlobs(TaskBlobs& blobs) {
  std::size_t stripe_bytes = 0;
  for (const Place& place : places_) stripe_bytes += place.values - place.stripes;
  // All or none, since the parent must open whatever shares a block with an open one.
  const bool closed = may_close_ && stripe_bytes > std::max(bulky_.size() / kValuesPerStripeByte,
                                                            kFewestClosedBytes + kPlainStripeBytes * places_.size());
  if (!places_.empty()) TRY(MakeBlobs(places_, closed, blobs));
  places_.clear();
  bulky_.clear();
  return {};
}

Result<> PatchWriter::MakeBlobs(std::span<const Place> places, bool closed, TaskBlobs& blobs) {
  const auto between = [&](std::size_t begin, std::size_t end) { return ByteView(bulky_).subspan(begin, end - begin); };
  const ByteView parts = between(places.front().begin, places.back().end);
  if (parts.size() > kMostBlobBytes && places.size() > 1) {
    const std::uint32_t last = std::to_underlying(places.back().section);
    const std::uint32_t half = std::bit_floor(last ^ std::to_underlying(places.front().section));
    const auto middle = std::ranges::lower_bound(places, SectionIndex{last / half * half}, {}, &Place::section);
    TRY(MakeBlobs({places.begin(), middle}, closed, blobs));
    return MakeBlobs({middle, places.end()}, closed, blobs);
  }
  if (parts.size() <= Payload::kMostInlineBytes && !closed) {
    patches_.push_back({ToBytes(parts)});
    return {};
  }
  Patch patch{.blob = TRY(blobs.Make(parts)), .blob_bytes = static_cast<std::uint32_t>(parts.size())};
  for (const Place& place : places) Append(patch.parts, between(place.begin, place.values));
  if (closed) {
    patch.outline = TRY(blobs.Make(std::exchange(patch.parts, {})));
    for (const Place& place : places) {
      Append(patch.parts, between(place.begin, place.stripes));
      PutNumber(patch.parts, 0);
    }
  }
  patches_.push_back(std::move(patch));
  return {};
}

}  // namespace tine
