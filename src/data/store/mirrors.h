// Nameless copies of the long files that tasks are writing, in the folder that those are bound for. To deliver such a
// file is then little more than to name its mirror. Any mirror may be missing, or lack any chunk. Thread-safe.
#pragma once

#include <filesystem>
#include <map>

#include "base/fd.h"
#include "base/mutex.h"
#include "data/store/file.h"

namespace tine {

class Mirror {
 public:
  explicit Mirror(Fd file) : file_(std::move(file)) {}

  // Whole chunks with those hashes, at an aligned address.
  void Write(std::uint64_t first_chunk, std::span<const Hash> hashes, ByteView bytes);
  // Gives its room back, unless its disk has ample room for `size_bytes` more.
  void DropIfCramped(std::uint64_t size_bytes);
  // A nameless file with exactly these contents, which is not yet synced; or none. It reads only the chunks that it
  // lacks. An error is the source's.
  Result<Fd> Finish(const FileRef& contents, BlobSource& source);

 private:
  Mutex mutex_;
  Fd file_ GUARDED_BY(mutex_);
  std::map<std::uint64_t, Hash> chunks_ GUARDED_BY(mutex_);
};

class Mirrors {
 public:
  explicit Mirrors(std::filesystem::path folder) : folder_(std::move(folder)) {}

  // May be null.
  std::shared_ptr<Mirror> Create();
  void DropIfCramped(std::uint64_t size_bytes);
  // Keeps it for a file with these contents.
  void Offer(const FileRef& contents, std::shared_ptr<Mirror> mirror);
  // See Mirror::Finish.
  Result<Fd> Take(const FileRef& contents, BlobSource& source);

 private:
  const std::filesystem::path folder_;
  Mutex mutex_;
  std::vector<std::weak_ptr<Mirror>> open_ GUARDED_BY(mutex_);
  std::multimap<FileRef, std::shared_ptr<Mirror>> offered_ GUARDED_BY(mutex_);
};

}  // namespace tine
