#include "trail/reader.h"

namespace tine {

std::vector<TaskEvent> TrailReader::ReadJournal() {
  const Bytes bytes = ReadStart(trail_.journal);
  if (bytes.empty() || bytes[0] != kTrailVersion) return {};
  std::vector<TaskEvent> events;
  Decoder decoder(ByteView(bytes).subspan(1));
  for (TaskEvent event; !decoder.done() && decoder.Get(event);) events.push_back(std::exchange(event, {}));
  return events;
}

std::optional<Bytes> TrailReader::Find(const Hash& hash) {
  const std::optional<Extent> extent = Locate(hash);
  if (!extent) return std::nullopt;
  Result<Bytes> bytes = Read(*extent);
  if (bytes && HashBytes(*bytes) == hash) return *std::move(bytes);
  // Its holder is out of reach, and finding that out again for each blob would cost more than making them.
  if (!bytes && bytes.error().kind == ErrorKind::kUnavailable) {
    const std::lock_guard lock(mutex_);
    index_->clear();
  }
  return std::nullopt;
}

bool TrailReader::Prefetch(const Hash& hash) {
  const std::optional<Extent> extent = Locate(hash);
  if (!extent) return false;
  for (std::uint64_t chunk = extent->offset / kChunkBytes; chunk * kChunkBytes < extent->offset + extent->size;) {
    if (const Result<Ref> ref = FileReader(source_, trail_.blobs).ChunkRef(chunk++)) source_.Prefetch({&*ref, 1});
  }
  return true;
}

Bytes TrailReader::ReadStart(const FileRef& file) {
  Bytes bytes;
  std::ignore = FileReader(source_, file).ForEachChunk([&](ByteView chunk) -> Result<> {
    Append(bytes, chunk);
    return {};
  });
  return bytes;
}

std::optional<TrailReader::Extent> TrailReader::Locate(const Hash& hash) {
  const std::lock_guard lock(mutex_);
  if (!index_) {
    index_.emplace();
    const Bytes bytes = ReadStart(trail_.index);
    Decoder decoder(bytes);
    std::uint64_t offset = 0;
    for (TrailIndexEntry entry; !decoder.done() && decoder.Get(entry); offset += entry.size) {
      if (offset + entry.size <= trail_.blobs.size) index_->emplace(entry.hash, Extent{offset, entry.size});
    }
  }
  const auto found = index_->find(hash);
  return found == index_->end() ? std::nullopt : std::optional(found->second);
}

Result<Bytes> TrailReader::Read(Extent extent) {
  Bytes bytes;
  while (bytes.size() < extent.size) {
    const std::uint64_t offset = extent.offset + bytes.size();
    const Blob chunk = TRY(FileReader(source_, trail_.blobs).Chunk(offset / kChunkBytes));
    const ByteView rest = chunk.bytes().subspan(offset % kChunkBytes);
    Append(bytes, rest.first(std::min(rest.size(), extent.size - bytes.size())));
  }
  return bytes;
}

}  // namespace tine
