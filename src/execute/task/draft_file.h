#pragma once

#include <map>

#include "abi/calls.h"
#include "base/checkpointed.h"
#include "data/store/file.h"
#include "data/workspace/edit.h"

namespace tine {

class Mirror;
class Spool;

// A file that its maker is still writing, in any order. It holds a few chunks in memory; the rest are blobs.
class DraftFile {
 public:
  static constexpr std::uint64_t kMostBytes = abi::kMostFileBytes;

  explicit DraftFile(TaskBlobs& blobs) : blobs_(blobs) {}

  // Where its chunks go from now on, if it is long. May be null.
  void set_spool(Spool* spool) { spool_ = spool; }

  std::uint64_t size() const { return size_; }
  Result<> Resize(std::uint64_t size);
  Result<> Write(std::uint64_t offset, ByteView bytes);
  // A chunk that is within the file.
  Result<Blob> Chunk(std::uint64_t index) const;
  // Its hash, if it is a blob already. An empty one stands for zeros.
  std::optional<Hash> FindChunk(std::uint64_t index) const;

  // Lets go of the chunks in memory.
  Result<> Flush();
  // Its contents now. It can still be written afterwards.
  Result<FileRef> Seal();

 private:
  std::size_t ChunkSize(std::uint64_t index) const { return std::min(kChunkBytes, size_ - index * kChunkBytes); }
  Result<Bytes*> Open(std::uint64_t index);
  Result<Hash> Store(std::uint64_t index, ByteView chunk);
  void SaveRest(CheckpointWriter& writer) const;
  bool RestoreRest(CheckpointReader& reader) const;

  TaskBlobs& blobs_;
  Spool* spool_ = nullptr;
  std::optional<std::shared_ptr<Mirror>> mirror_;  // Once one has been asked for.
  std::uint64_t size_ = 0;
  std::map<std::uint64_t, Hash> stored_;  // A chunk that is in neither map is zeros.
  std::map<std::uint64_t, Bytes> open_;
  std::optional<FileRef> sealed_;
  TINE_CHECKPOINTED((stored_, size_, open_), (blobs_, spool_, mirror_, sealed_))
};

}  // namespace tine
