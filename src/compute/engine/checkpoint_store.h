#pragma once

#include <atomic>
#include <filesystem>
#include <set>

#include "base/fd.h"
#include "base/ids.h"
#include "base/mutex.h"
#include "compute/engine/checkpoint_file.h"

namespace tine::engine {

// The checkpoints on a node's disk: its own attempts', and copies of others'. There is one for each task. They outlast
// the process, but are never synced, so they may be found damaged. Together they take at most a quarter of the room
// that the disk would have without them. Thread-safe; only what says so waits for the disk.
class CheckpointStore {
 public:
  using Work = std::chrono::nanoseconds;  // Checkpoint::work.
  using Name = std::pair<RunId, TaskId>;
  class Writer;

  // Takes over what an earlier process left in `folder`.
  explicit CheckpointStore(std::filesystem::path folder);

  std::map<TaskId, Work> List(RunId run) const;
  // Those of which nothing has been written for so long, by this process.
  std::vector<RunId> RunsUntouchedFor(std::chrono::nanoseconds time) const;
  std::uint64_t size_bytes() const { return size_bytes_; }

  // The rest wait for the disk. What is opened can be read even after it has been replaced or removed.
  Result<ReadExtents> Open(const Name& name) const;
  // Null while that task has another writer.
  std::unique_ptr<Writer> BeginWriting(const Name& name);
  void Remove(const Name& name, Work most_work = Work::max());
  void RemoveRun(RunId run);

 private:
  struct Entry {
    Work work{};
    std::uint64_t size_bytes = 0;
    std::chrono::steady_clock::time_point written = std::chrono::steady_clock::now();
  };

  std::filesystem::path PathOf(const Name& name) const;
  Result<CheckpointContents> ReadContents(const Name& name) const { return CheckpointContents::Read(TRY(Open(name))); }
  void SetEntry(const Name& name, std::optional<Entry> entry);

  const std::filesystem::path folder_;
  std::atomic<std::uint64_t> size_bytes_ = 0;  // With what is being written.
  mutable Mutex mutex_;
  std::map<Name, Entry> entries_ GUARDED_BY(mutex_);
  std::set<Name> busy_ GUARDED_BY(mutex_);  // Being written, or removed.
};

// Writes a task's next checkpoint, which shares what it can with the last. That one stands until Finish has succeeded.
class CheckpointStore::Writer {
 public:
  Writer(CheckpointStore& store, Name name);
  ~Writer();
  Writer(const Writer&) = delete;
  Writer& operator=(const Writer&) = delete;

  // As in CheckpointKeeper.
  bool Retain(const Hash& hash);
  Result<> Add(const Hash& hash, ByteView bytes);
  Result<> Finish(const Hash& spec, const Checkpoint& head);

  // All of that, for the checkpoint in another file. It reads only the blobs that are new, and checks them.
  Result<Checkpoint> Copy(const ReadExtents& read);

 private:
  Result<Extent> Append(ByteView bytes);
  Result<> BeginFreshFile();

  CheckpointStore& store_;
  const Name name_;
  std::map<Hash, Extent> last_;  // The last one's blobs.
  Fd last_file_;                 // Only if this one is written to a fresh file.
  Fd file_;
  bool is_fresh_ = true;
  std::uint64_t begin_ = 0;  // Of what this one has added to `file_`.
  std::uint64_t end_ = 0;
  std::uint64_t room_until_ = 0;
  std::map<Hash, Extent> blobs_;
};

}  // namespace tine::engine
