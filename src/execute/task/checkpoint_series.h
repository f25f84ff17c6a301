#pragma once

#include <filesystem>
#include <memory>
#include <unordered_map>
#include <unordered_set>

#include "base/mutex.h"
#include "execute/task/checkpoint.h"

namespace tine {

// A thinned set of one task's checkpoints, in a file that has no name. They share the blobs that they have in common.
// Whole chunks of the task's files are only named: they are many, seldom read again, and mostly saved as its outputs.
// Thread-safe.
class CheckpointSeries {
  class File;
  struct Stored;

 public:
  static constexpr std::size_t kMostCheckpoints = 64;
  static constexpr std::uint64_t kMostBytes = 4ULL << 30;  // Less, on a disk that is short of room.

  // One checkpoint. It can be read for as long as it is held, even after the series has gone.
  class Entry final : public BlobSource {
   public:
    const Checkpoint& head() const { return head_; }
    std::vector<Hash> ListBlobs() const;  // In the order in which they were made.
    Result<Blob> Get(const Ref& ref) override;

   private:
    friend CheckpointSeries;
    Checkpoint head_;
    std::chrono::nanoseconds time_{};
    std::vector<std::shared_ptr<const Stored>> blobs_;  // By hash.
  };

  // Takes in one checkpoint, as a CheckpointKeeper would. If it cannot, it wants no more blobs.
  class Writer {
   public:
    explicit Writer(CheckpointSeries& series);
    bool Retain(const Hash& hash);
    void Add(const Hash& hash, ByteView bytes);
    bool RetainChunk(const Hash& hash);
    void AddChunk(const Hash& hash, ByteView bytes);
    // `time` is what thinning goes by, and must not be before the last one's. Null if it was not kept.
    std::shared_ptr<Entry> Finish(const Checkpoint& head, std::chrono::nanoseconds time) &&;

   private:
    void Take(std::shared_ptr<const Stored> blob);

    CheckpointSeries& series_;
    const std::uint64_t room_bytes_;
    std::unordered_map<Hash, std::shared_ptr<const Stored>> blobs_;
    std::uint64_t size_bytes_ = 0;
    std::shared_ptr<File> file_;  // Null once it has failed.
  };

  struct Ranking {
    std::vector<std::shared_ptr<Entry>> checkpoints;  // The most useful first, which is the last that was taken.
    std::vector<Hash> chunks;                         // That they only name. The latest first.
  };

  // `folder` must outlive it.
  explicit CheckpointSeries(const std::filesystem::path& folder) : folder_(folder) {}

  std::vector<std::shared_ptr<Entry>> entries() const;
  Ranking Rank() const;
  // One was too large, or the disk failed. It takes no more.
  bool is_closed() const;

 private:
  std::shared_ptr<File> OpenFile();
  void Close();
  std::vector<std::chrono::nanoseconds> Times() const REQUIRES(mutex_);

  const std::filesystem::path& folder_;
  mutable Mutex mutex_;
  std::shared_ptr<File> file_ GUARDED_BY(mutex_);
  std::vector<std::shared_ptr<Entry>> entries_ GUARDED_BY(mutex_);
  std::vector<Hash> chunks_ GUARDED_BY(mutex_);
  std::unordered_set<Hash> named_chunks_ GUARDED_BY(mutex_);
  bool is_closed_ GUARDED_BY(mutex_) = false;
};

}  // namespace tine
