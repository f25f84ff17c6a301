#pragma once

#include <mutex>
#include <unordered_map>

#include "compute/trail/format.h"

namespace tine {

// Reads a trail, or as much of it as can still be read: nothing here fails. Thread-safe, if `source` is.
class TrailReader {
 public:
  // `source` has the trail's files, and must outlive this.
  TrailReader(BlobSource& source, const Trail& trail) : source_(source), trail_(trail) {}

  // The root's first events.
  std::vector<TaskEvent> ReadJournal();

  // It has been checked against the hash.
  std::optional<Bytes> Find(const Hash& hash);
  bool Has(const Hash& hash);
  // Says that it will be wanted soon. False if it was not kept.
  bool Prefetch(const Hash& hash);

 private:
  struct Extent {
    std::uint64_t offset = 0;
    std::uint32_t size = 0;
  };

  // Up to the first chunk that cannot be read.
  Bytes ReadStart(const FileRef& file);
  // These are for one that holds the lock.
  void LoadIndex();
  std::optional<Extent> Locate(const Hash& hash);
  Result<Bytes> Read(Extent extent);
  // Of the file of blobs. Valid until the next call.
  Result<ByteView> Chunk(std::size_t position);

  BlobSource& source_;
  const Trail trail_;
  std::mutex mutex_;
  std::optional<std::unordered_map<Hash, Extent>> index_;  // Read when first needed.
  std::vector<Ref> chunks_;
  std::optional<std::size_t> last_position_;
  Blob last_chunk_;
  std::size_t scanned_ = 0;
};

}  // namespace tine
