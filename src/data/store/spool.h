// Where the chunks of long output files go in place of a run's cache: straight to the disk, while their tasks run on.
// They lie end to end in a file with no name, which a vault can take over as it is. See journal/long-files.md.
#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <unordered_map>

#include "base/worker_pool.h"
#include "data/store/mirrors.h"

namespace tine {

// It only saves time, so it never fails: it declines. Thread-safe.
class Spool {
 public:
  // A file is long if it has more than this, and only the rest of it is spooled.
  static constexpr std::uint64_t kMostBytesOfShortFile = 4 << 20;

  // `mirrors` may be null. It touches neither the disk nor much memory before the first Put.
  Spool(std::filesystem::path folder, std::shared_ptr<Mirrors> mirrors);
  ~Spool();

  Mirrors* mirrors() const { return mirrors_.get(); }

  // Takes a whole chunk, and also writes it at `index` in `mirror`, if there is one. It may wait for the disk. Nothing,
  // if the disk is short of room or has failed, or after Close.
  std::optional<Hash> Put(ByteView chunk, const std::shared_ptr<Mirror>& mirror, std::uint64_t index);
  bool Contains(const Hash& hash);
  // One that no longer matches its hash is forgotten.
  std::optional<Blob> Find(const Hash& hash);

  // Waits for all writes. Returns the file, if there is one, which is not synced.
  const Fd& Close();
  // In chunks. Nothing, unless it has been written and no chunk has been found damaged.
  std::optional<std::uint64_t> PositionOf(const Hash& hash);
  // Gives the room of all other chunks back to the disk. After Close.
  void KeepOnly(std::vector<std::uint64_t> positions);

 private:
  struct Batch;

  bool HasBatchWithRoom() REQUIRES(mutex_);
  void StartWriting() REQUIRES(mutex_);
  void WriteToFile(Batch& batch);
  void WriteToMirrors(Batch& batch);

  const std::filesystem::path folder_;
  const std::shared_ptr<Mirrors> mirrors_;
  Fd file_;    // Both are set before the first chunk is taken.
  Fd reader_;  // Through the page cache, which reads ahead.

  Mutex mutex_;
  std::condition_variable_any batch_done_;
  bool is_closed_ GUARDED_BY(mutex_) = false;
  bool is_damaged_ GUARDED_BY(mutex_) = false;
  std::unordered_map<Hash, std::uint64_t> positions_ GUARDED_BY(mutex_);
  std::atomic<std::uint64_t> taken_chunks_ = 0;  // So that a miss in the cache takes no lock while there are none.
  std::uint64_t written_chunks_ GUARDED_BY(mutex_) = 0;
  std::deque<std::unique_ptr<Batch>> batches_ GUARDED_BY(mutex_);  // Oldest first. They have all that is not written.
  Batch* filling_ GUARDED_BY(mutex_) = nullptr;

  // One thread each, so that writes are made in order.
  WorkerPool file_writer_{1};
  WorkerPool mirror_writer_{1};
};

}  // namespace tine
