#include "compute/engine/checkpoint_file.h"

#include <algorithm>

namespace tine::engine {
namespace {

constexpr std::uint8_t kVersion = 1;
constexpr std::uint32_t kMostContentsBytes = 64 << 20;  // Enough for 100 GB of blocks.

}  // namespace

std::unexpected<Error> DamagedCheckpoint() {
  return Fail(ErrorKind::kBadInput, "it is damaged, or has just been replaced");
}

bool CheckpointContents::Valid() const {
  return std::ranges::all_of(blobs, [](const auto& blob) { return blob.second.size_bytes <= kMaxBlobBytes; });
}

Bytes CheckpointContents::HeaderFor(ByteView encoded, std::uint64_t offset) {
  Bytes header = Encode(kVersion, Extent{offset, static_cast<std::uint32_t>(encoded.size())}, HashBytes(encoded));
  header.resize(kHeaderBytes);
  return header;
}

Result<CheckpointContents> CheckpointContents::Read(const ReadExtents& read) {
  const Extent start{0, kHeaderBytes};
  const Bytes header = TRY(read({&start, 1}));
  Decoder decoder(header);
  std::uint8_t version = 0;
  Extent whole;
  Hash hash;
  if (!decoder.Get(version) || version != kVersion || !decoder.Get(whole) || !decoder.Get(hash) ||
      whole.size_bytes > kMostContentsBytes) {
    return DamagedCheckpoint();
  }
  Bytes encoded;
  for (std::uint32_t done = 0; done < whole.size_bytes; done += kMostExtentBytesAtOnce) {
    const Extent part{whole.offset + done, std::min(whole.size_bytes - done, kMostExtentBytesAtOnce)};
    Append(encoded, TRY(read({&part, 1})));
  }
  if (HashBytes(encoded) != hash) return DamagedCheckpoint();
  return Decode<CheckpointContents>(encoded, "checkpoint");
}

Result<Blob> CheckpointContents::ReadBlob(const Hash& hash, const ReadExtents& read) const {
  const auto blob = blobs.find(hash);
  if (blob == blobs.end()) return DamagedCheckpoint();
  return Blob(TRY(read({&blob->second, 1})));
}

}  // namespace tine::engine
