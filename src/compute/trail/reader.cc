#include "compute/trail/reader.h"

namespace tine {
namespace {

constexpr std::uint64_t kMostReservedBytes = 1 << 30;
constexpr std::size_t kMostChunksAhead = 32;

}  // namespace

std::vector<TaskEvent> TrailReader::ReadJournal() {
  const Bytes bytes = ReadStart(trail_.journal);
  if (bytes.empty() || bytes[0] != kTrailVersion) return {};
  std::vector<TaskEvent> events;
  Decoder decoder(ByteView(bytes).subspan(1));
  for (TaskEvent event; !decoder.done() && decoder.Get(event);) events.push_back(std::exchange(event, {}));
  return events;
}

std::optional<Bytes> TrailReader::Find(const Hash& hash) {
  const std::lock_guard lock(mutex_);
  const std::optional<Extent> extent = Locate(hash);
  if (!extent) return std::nullopt;
  Result<Bytes> bytes = Read(*extent);
  if (bytes && HashBytes(*bytes) == hash) return *std::move(bytes);
  // Its holder is out of reach, and finding that out again for each blob would cost more than making them.
  if (!bytes && bytes.error().kind == ErrorKind::kUnavailable) index_->clear();
  return std::nullopt;
}

bool TrailReader::Has(const Hash& hash) {
  const std::lock_guard lock(mutex_);
  return Locate(hash).has_value();
}

bool TrailReader::Prefetch(const Hash& hash) {
  const std::lock_guard lock(mutex_);
  const std::optional<Extent> extent = Locate(hash);
  if (extent) source_.Prefetch({&chunks_[extent->offset / kChunkBytes], 1});
  return extent.has_value();
}

Bytes TrailReader::ReadStart(const FileRef& file) {
  Bytes bytes;
  bytes.reserve(std::min(file.size, kMostReservedBytes));
  std::ignore = FileReader(source_, file).ForEachChunk([&](ByteView chunk) -> Result<> {
    Append(bytes, chunk);
    return {};
  });
  return bytes;
}

void TrailReader::LoadIndex() {
  index_.emplace();
  const Result<std::vector<Hash>> hashes = FileReader(source_, trail_.blobs).ListBlobs();
  // An index blob that repeats is listed once, which no true trail has.
  if (!hashes || hashes->size() < trail_.blobs.chunk_count()) return;
  for (const Hash& hash : std::span(*hashes).last(trail_.blobs.chunk_count())) chunks_.push_back({hash});
  const Bytes bytes = ReadStart(trail_.index);
  Decoder decoder(bytes);
  std::uint64_t offset = 0;
  for (TrailIndexEntry entry; !decoder.done() && decoder.Get(entry); offset += entry.size) {
    if (offset + entry.size <= trail_.blobs.size) index_->emplace(entry.hash, Extent{offset, entry.size});
  }
}

std::optional<TrailReader::Extent> TrailReader::Locate(const Hash& hash) {
  if (!index_) LoadIndex();
  const auto found = index_->find(hash);
  return found == index_->end() ? std::nullopt : std::optional(found->second);
}

Result<Bytes> TrailReader::Read(Extent extent) {
  Bytes bytes;
  while (bytes.size() < extent.size) {
    const std::uint64_t offset = extent.offset + bytes.size();
    const ByteView chunk = TRY(Chunk(offset / kChunkBytes));
    if (chunk.size() <= offset % kChunkBytes) return Fail(ErrorKind::kBadInput, "a trail's chunk has the wrong size");
    const ByteView rest = chunk.subspan(offset % kChunkBytes);
    Append(bytes, rest.first(std::min(rest.size(), extent.size - bytes.size())));
  }
  return bytes;
}

Result<ByteView> TrailReader::Chunk(std::size_t position) {
  if (position == last_position_) return last_chunk_.bytes();
  // The longer a scan has gone on, the further ahead it reads.
  scanned_ = position - 1 == last_position_ ? scanned_ + 1 : 0;
  const std::size_t ahead = std::min({scanned_ / 2, kMostChunksAhead, chunks_.size() - position});
  source_.Prefetch(std::span(chunks_).subspan(position, ahead));
  last_chunk_ = TRY(source_.Get(chunks_[position]));
  last_position_ = position;
  return last_chunk_.bytes();
}

}  // namespace tine
