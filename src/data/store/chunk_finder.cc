#include "data/store/chunk_finder.h"

#include <algorithm>

namespace tine {

std::uint64_t RootStride(const FileRef& file) {
  std::uint64_t stride = 0;
  for (std::uint64_t covered = 1; covered < file.chunk_count(); covered *= kHashesPerIndexBlob) stride = covered;
  return stride;
}

Result<Hash> EntryOfIndex(const Blob& index, std::uint64_t position) {
  if (position >= index.bytes().size() / sizeof(Hash)) return Fail(ErrorKind::kBadInput, "malformed file index");
  Hash hash;
  std::ranges::copy(index.bytes().subspan(position * sizeof(Hash), sizeof(Hash)), hash.bytes.begin());
  return hash;
}

Result<Ref> ChunkFinder::ChunkRef(std::uint64_t index) {
  if (index >= file_.chunk_count()) return Fail(ErrorKind::kBadInput, "read past the end of a file");
  Ref ref{file_.root, origin_};
  IndexBlob* kept = path_.data();
  for (std::uint64_t stride = RootStride(file_); stride > 0; stride /= kHashesPerIndexBlob, ++kept) {
    if (kept->blob.bytes().empty() || kept->hash != ref.hash) *kept = {ref.hash, TRY(source_.Get(ref))};
    ref.hash = TRY(EntryOfIndex(kept->blob, index / stride % kHashesPerIndexBlob));
  }
  return ref;
}

Result<Blob> ChunkFinder::Chunk(std::uint64_t index) {
  Blob chunk = TRY(source_.Get(TRY(ChunkRef(index))));
  if (chunk.bytes().size() != std::min(kChunkBytes, file_.size - index * kChunkBytes)) {
    return Fail(ErrorKind::kBadInput, "a file's chunk has the wrong size");
  }
  return chunk;
}

}  // namespace tine
