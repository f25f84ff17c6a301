#include "data/workspace/edit.h"

#include <algorithm>
#include <cstring>

namespace tine {
namespace {

// What an edit carries. It may be left in `scratch`.
ByteView ValuesOf(const Mask& mask, const Block& contents, Block& scratch) {
  ByteView values = contents;
  if (const std::uint32_t count = mask.count(); !Edit::CarriesWholeBlock(count)) {
    mask.Pack(contents, MutableByteView(scratch).first(count));
    values = ByteView(scratch).first(count);
  }
  return std::memcmp(values.data(), ZeroBlock().data(), values.size()) == 0 ? ByteView() : values;
}

}  // namespace

Result<Payload> Payload::Of(ByteView bytes, TaskBlobs& blobs, std::size_t most_inline_bytes) {
  if (bytes.size() <= most_inline_bytes) return Payload{ToBytes(bytes)};
  return Payload{TRY(blobs.Make(bytes))};
}

Result<Blob> Payload::Read(BlobSource& source) const {
  if (ref() == nullptr) return Blob(std::get<Bytes>(value), nullptr);
  return source.Get(*ref());
}

Result<Edit> Edit::Of(BlockIndex block, Mask mask, const Block& contents, TaskBlobs& blobs,
                      std::size_t most_inline_bytes) {
  Block scratch;
  const ByteView values = ValuesOf(mask, contents, scratch);
  Payload bytes = values.size() == kBlockBytes && most_inline_bytes < kBlockBytes
                      ? Payload{Ref{TRY(blobs.PutBlock(block, values)), blobs.task()}}
                      : TRY(Payload::Of(values, blobs, most_inline_bytes));
  return Edit{block, std::move(mask), std::move(bytes)};
}

Edit Edit::Inline(BlockIndex block, Mask mask, const Block& contents) {
  Block scratch;
  Payload bytes{ToBytes(ValuesOf(mask, contents, scratch))};
  return {block, std::move(mask), std::move(bytes)};
}

std::size_t Edit::value_bytes() const {
  if (bytes.ref() == nullptr) return std::get<Bytes>(bytes.value).size();
  const std::uint32_t count = mask.count();
  return CarriesWholeBlock(count) ? kBlockBytes : count;
}

bool Edit::Touches(Range range) const {
  return !range.Intersect(extent()).empty() && mask.Overlaps(RangeSet{{range}}.In(block));
}

Result<> Edit::ApplyTo(Block& contents, BlobSource& source) const {
  const Blob blob = TRY(bytes.Read(source));
  const ByteView values = blob.bytes().empty() ? ByteView(ZeroBlock()) : blob.bytes();
  if (values.size() == kBlockBytes) {
    mask.Copy(*reinterpret_cast<const Block*>(values.data()), contents);
  } else if (values.size() == mask.count()) {
    mask.Unpack(values, contents);
  } else {
    return Fail(ErrorKind::kBadInput, "an edit does not fit its mask");
  }
  return {};
}

std::span<const Edit> EditsIn(std::span<const Edit> edits, Range range) {
  return {std::ranges::lower_bound(edits, range.first_block(), {}, &Edit::block),
          std::ranges::lower_bound(edits, range.end_block(), {}, &Edit::block)};
}

bool Touches(std::span<const Edit> edits, Range range) {
  return std::ranges::any_of(EditsIn(edits, range), [&](const Edit& edit) { return edit.Touches(range); });
}

std::vector<Ref> RefsOf(std::span<const Edit> edits) {
  std::vector<Ref> refs;
  for (const Edit& edit : edits) {
    if (edit.bytes.ref() != nullptr) refs.push_back(*edit.bytes.ref());
  }
  return refs;
}

}  // namespace tine
