#include "workspace/edit.h"

#include <algorithm>
#include <cstring>

namespace tine {
namespace {

// Finely interleaved masks have tens of thousands of runs, for which a call to memcpy is most of the cost.
void CopyRun(std::uint8_t* to, const std::uint8_t* from, std::size_t size) {
  switch (size) {
    case 1:
      *to = *from;
      return;
    case 4:
      std::memcpy(to, from, 4);
      return;
    case 8:
      std::memcpy(to, from, 8);
      return;
    default:
      std::memcpy(to, from, size);
  }
}

bool IsZero(ByteView bytes) { return std::memcmp(bytes.data(), ZeroBlock().data(), bytes.size()) == 0; }

}  // namespace

Result<Payload> Payload::Of(ByteView bytes, TaskBlobs& blobs, std::size_t most_inline_bytes) {
  if (bytes.size() <= most_inline_bytes) return Payload{ToBytes(bytes)};
  return Payload{TRY(blobs.Make(bytes))};
}

Result<Blob> Payload::Read(BlobSource& source) const {
  if (ref() != nullptr) return source.Get(*ref());
  return Blob(std::get<Bytes>(value), nullptr);
}

Result<Edit> Edit::Of(BlockIndex block, Mask mask, const Block& contents, TaskBlobs& blobs,
                      std::size_t most_inline_bytes) {
  ByteView values = contents;
  Block packed;
  if (!CarriesWholeBlock(mask.count())) {
    std::size_t size = 0;
    mask.ForEachRun([&](std::uint32_t begin, std::uint32_t end) {
      CopyRun(&packed[size], &contents[begin], end - begin);
      size += end - begin;
    });
    values = ByteView(packed).first(size);
  }
  Payload bytes = IsZero(values) ? Payload() : TRY(Payload::Of(values, blobs, most_inline_bytes));
  return Edit{block, std::move(mask), std::move(bytes)};
}

Result<> Edit::ApplyTo(Block& contents, BlobSource& source) const {
  const Blob blob = TRY(bytes.Read(source));
  const ByteView values = blob.bytes().empty() ? ByteView(ZeroBlock()) : blob.bytes();
  const bool packed = values.size() != kBlockBytes;
  if (packed && values.size() != mask.count()) return Fail(ErrorKind::kBadInput, "an edit does not fit its mask");
  std::size_t used = 0;
  mask.ForEachRun([&](std::uint32_t begin, std::uint32_t end) {
    CopyRun(&contents[begin], &values[packed ? used : begin], end - begin);
    used += end - begin;
  });
  return {};
}

}  // namespace tine
