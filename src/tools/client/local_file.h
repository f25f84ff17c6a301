#pragma once

#include <filesystem>
#include <map>
#include <unordered_map>

#include "base/fd.h"
#include "data/store/file.h"

namespace tine {

// A user's file, as the blobs that it would be stored as. Chunks are read again when they are asked for, so the file
// may be far larger than memory. What comes from a pipe is read again from a nameless copy in $TMPDIR.
class LocalFile : public BlobSource, private BlobSink {
 public:
  // Reads all of it, to hash it, unless it is an image whose hashes are remembered. Every error is kBadInput.
  static Result<LocalFile> Open(const std::filesystem::path& path);

  const FileRef& ref() const { return ref_; }
  // kBadInput if the file has changed.
  Result<Blob> Get(const Ref& ref) override;

 private:
  friend class LocalFiles;

  Result<> Scan();
  Result<Hash> Put(ByteView bytes) override;

  std::filesystem::path path_;
  Fd fd_;
  bool can_reopen_ = false;
  FileRef ref_;
  std::unordered_map<Hash, std::uint64_t> offsets_;
  std::unordered_map<Hash, Blob> in_memory_;
};

// Many files as one source. There may be more of them than a process can keep open.
class LocalFiles : public BlobSource {
 public:
  Result<FileRef> Add(const std::filesystem::path& path);
  // Equal contents come once.
  std::vector<FileRef> refs() const;
  Result<Blob> Get(const Ref& ref) override;

 private:
  std::map<FileRef, LocalFile> files_;
  std::unordered_map<Hash, LocalFile*> by_blob_;
};

}  // namespace tine
