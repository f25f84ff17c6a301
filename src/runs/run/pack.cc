#include "runs/run/pack.h"

#include <zstd.h>

#include <algorithm>

#include "base/codec.h"

namespace tine {
namespace {

constexpr std::uint8_t kPackVersion = 1;
constexpr int kCompressionLevel = 1;
// Small logs compress far better together, and one of them still costs only this much to read.
constexpr std::size_t kFullFrameBytes = 256 << 10;
constexpr std::size_t kMostFrameBytes = kFullFrameBytes + kMaxBlobBytes;
constexpr std::size_t kBlobsAhead = 32;

std::unexpected<Error> Malformed() { return Fail(ErrorKind::kBadInput, "malformed pack of output files"); }

// A frame's blobs, end to end, unless one of them does not match its hash.
std::optional<Bytes> Decompress(const PackFrame& frame, ByteView stored, std::size_t raw_bytes) {
  Bytes raw(raw_bytes);
  if (ZSTD_decompress(raw.data(), raw.size(), stored.data(), stored.size()) != raw.size()) return std::nullopt;
  for (std::size_t offset = 0; const auto& [hash, size] : frame.blobs) {
    if (HashBytes(ByteView(raw).subspan(std::exchange(offset, offset + size), size)) != hash) return std::nullopt;
  }
  return raw;
}

}  // namespace

PackWriter::PackWriter(BlobSink& sink) : file_(sink), compressor_(ZSTD_createCCtx(), ZSTD_freeCCtx) {}

Result<Hash> PackWriter::Put(ByteView bytes) {
  const Hash hash = HashBytes(bytes);
  TRY(Add(hash, bytes));
  return hash;
}

Result<> PackWriter::AddBlob(BlobSource& source, const Ref& ref) {
  if (added_.contains(ref.hash)) return {};
  return Add(ref.hash, TRY(source.Get(ref)).bytes());
}

Result<> PackWriter::AddFile(BlobSource& source, const FileRef& file, const TaskId& origin) {
  const std::vector<Hash> hashes = TRY(FileReader(source, file, origin).ListBlobs());
  for (std::size_t next = 0, announced = 1; next < hashes.size(); ++next) {
    std::vector<Ref> ahead;
    for (; announced < std::min(next + kBlobsAhead, hashes.size()); ++announced) {
      if (!added_.contains(hashes[announced])) ahead.push_back({hashes[announced], origin});
    }
    if (!ahead.empty()) source.Prefetch(ahead);
    TRY(AddBlob(source, {hashes[next], origin}));
  }
  return {};
}

Result<> PackWriter::Add(const Hash& hash, ByteView bytes) {
  if (bytes.size() > kMaxBlobBytes) return Fail(ErrorKind::kAbort, "a blob of {} bytes fits no pack", bytes.size());
  if (!added_.insert(hash).second) return {};
  raw_bytes_ += bytes.size();
  open_frame_.blobs.emplace_back(hash, bytes.size());
  Append(open_bytes_, bytes);
  return open_bytes_.size() >= kFullFrameBytes ? CloseFrame() : Result<>();
}

Result<> PackWriter::CloseFrame() {
  if (open_frame_.blobs.empty()) return {};
  if (!compressor_) return Fail(ErrorKind::kUnavailable, "there is no memory to compress output files");
  Bytes stored(ZSTD_compressBound(open_bytes_.size()));
  const std::size_t size = ZSTD_compressCCtx(compressor_.get(), stored.data(), stored.size(), open_bytes_.data(),
                                             open_bytes_.size(), kCompressionLevel);
  if (ZSTD_isError(size) != 0) {
    return Fail(ErrorKind::kUnavailable, "cannot compress output files: {}", ZSTD_getErrorName(size));
  }
  // This may be the only copy that is ever saved. If memory has changed a byte, nothing later could tell.
  if (!Decompress(open_frame_, ByteView(stored).first(size), open_bytes_.size())) {
    return Fail(ErrorKind::kUnavailable, "an output file has changed in memory; check that host's memory");
  }
  open_frame_.stored_bytes = size;
  frames_.push_back(std::exchange(open_frame_, {}));
  open_bytes_.clear();
  return file_.Append(ByteView(stored).first(size));
}

Result<Pack> PackWriter::Finish() && {
  TRY(CloseFrame());
  const Bytes index = Encode(kPackVersion, frames_);
  if (index.size() > kMostBytesReadAtOnce) return Fail(ErrorKind::kAbort, "an output file is too large for a pack");
  TRY(file_.Append(index));
  return Pack{TRY(std::move(file_).Finish()), index.size()};
}

Result<PackReader> PackReader::Open(BlobSource& source, const Pack& pack, std::uint64_t cache_bytes) {
  if (!pack.Valid() || pack.index_bytes > kMostBytesReadAtOnce) return Malformed();
  PackReader reader(source, pack.file);
  reader.most_cached_ = std::max<std::size_t>(cache_bytes / kFullFrameBytes, 2);
  const std::uint64_t frames_end = pack.file.size - pack.index_bytes;
  const Bytes index = TRY(FileReader(source, pack.file).ReadRange(frames_end, pack.index_bytes));
  if (index[0] != kPackVersion) {
    return Fail(ErrorKind::kBadInput, "a pack of output files has an unknown format; use a later version of Tine");
  }
  std::uint64_t offset = 0;
  for (PackFrame& frame : TRY(Decode<std::vector<PackFrame>>(ByteView(index).subspan(1), "index of a pack"))) {
    std::uint64_t raw_bytes = 0;
    for (const auto& [hash, size] : frame.blobs) {
      reader.places_.try_emplace(hash, reader.frames_.size(), raw_bytes, size);
      raw_bytes += size;
    }
    if (raw_bytes > kMostFrameBytes || frame.stored_bytes > ZSTD_compressBound(raw_bytes)) return Malformed();
    const std::uint64_t start = std::exchange(offset, offset + frame.stored_bytes);
    reader.frames_.emplace_back(start, raw_bytes, std::move(frame));
  }
  if (offset != frames_end) return Malformed();
  return reader;
}

Result<Blob> PackReader::Get(const Ref& ref) {
  const auto found = places_.find(ref.hash);
  if (found == places_.end()) return Fail(ErrorKind::kNotFound, "blob {} is not in its pack", ref.hash.Hex());
  const Place& place = found->second;
  const auto cached = std::ranges::find(cached_, place.frame, &std::pair<std::uint32_t, Blob>::first);
  if (cached != cached_.end()) {
    cached_.splice(cached_.begin(), cached_, cached);
  } else {
    Blob raw = TRY(ReadFrame(frames_[place.frame]));
    cached_.emplace_front(place.frame, std::move(raw));
    if (cached_.size() > most_cached_) cached_.pop_back();
  }
  return Blob(cached_.front().second).Part(place.offset, place.size);
}

Result<Blob> PackReader::ReadFrame(const Frame& frame) {
  // Whoever wants a second frame is likely to want them all.
  const Bytes stored =
      TRY(FileReader(*source_, file_)
              .ReadRange(frame.offset, frame.contents.stored_bytes, cached_.empty() ? 0 : kBlobsAhead));
  std::optional<Bytes> raw = Decompress(frame.contents, stored, frame.raw_bytes);
  if (!raw) return Malformed();
  return Blob(*std::move(raw));
}

}  // namespace tine
