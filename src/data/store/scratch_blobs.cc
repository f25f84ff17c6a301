#include "data/store/scratch_blobs.h"

#include "data/store/nameless_file.h"

namespace tine {

Result<Hash> ScratchBlobs::Put(ByteView bytes) {
  if (bytes.size() <= memory_bytes_left_) {
    memory_bytes_left_ -= bytes.size();
    return in_memory_.Put(bytes);
  }
  if (!file_) file_ = TRY(CreateScratchFile(folder_));
  TRY(file_.WriteAt(end_, bytes));
  const Hash hash = HashBytes(bytes);
  extents_[hash] = {std::exchange(end_, end_ + bytes.size()), bytes.size()};
  return hash;
}

Result<Blob> ScratchBlobs::Get(const Ref& ref) {
  const auto extent = extents_.find(ref.hash);
  if (extent == extents_.end()) return in_memory_.Get(ref);
  Bytes bytes(extent->second.size);
  TRY(file_.ReadAt(extent->second.offset, bytes));
  if (HashBytes(bytes) == ref.hash) return Blob(std::move(bytes));
  return Fail(ErrorKind::kUnavailable, "a temporary file in {} is damaged; check that disk", folder_.native());
}

}  // namespace tine
