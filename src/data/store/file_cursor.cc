#include "data/store/file_cursor.h"

namespace tine {
namespace {

constexpr std::uint64_t kReadAheadChunks = 16;

}  // namespace

Result<ByteView> FileCursor::ReadUpTo(std::uint64_t offset, std::uint64_t size) {
  if (const std::uint64_t index = offset / kChunkBytes; index != chunk_index_) {
    std::vector<Ref> ahead;
    for (announced_ = std::max(announced_, index + 1);
         announced_ < std::min(index + kReadAheadChunks, file_.chunk_count()); ++announced_) {
      ahead.push_back(TRY(reader_.ChunkRef(announced_)));
    }
    source_.Prefetch(ahead);
    chunk_ = TRY(reader_.Chunk(index));
    chunk_index_ = index;
  }
  if (offset >= file_.size) return Fail(ErrorKind::kBadInput, "malformed index of text");
  const ByteView rest = chunk_.bytes().subspan(offset % kChunkBytes);
  return rest.first(std::min(size, rest.size()));
}

}  // namespace tine
