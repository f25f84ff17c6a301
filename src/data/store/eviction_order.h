// The inside of the cache: where each blob is, and the order in which a node's blobs leave its memory.
#pragma once

#include <array>
#include <boost/intrusive/list.hpp>
#include <unordered_map>

#include "base/hash.h"
#include "data/store/body.h"
#include "data/store/node_pool.h"
#include "data/store/spares.h"
#include "data/store/spill_file.h"

namespace tine::cache {

// A blob's hash chooses its shard, whose mutex guards its entry. Every slot of a node looks up blobs all the time.
inline constexpr std::size_t kShards = 32;
inline std::size_t ShardOf(const Hash& hash) { return hash.bytes.back() % kShards; }

enum class Worth : std::uint8_t {
  kNone,    // It can be had again, or will not be wanted.
  kRemade,  // RetireIfFull has taken back each of its makings.
  kMadeOnce,
  kMadeAgain,
};

// Which queue an entry is in.
enum class Standing : std::uint8_t {
  kKept,     // Made here, or wanted again after it was dropped.
  kAwaited,  // A copy that nobody has read yet.
  kPassing,  // One that has been read, or a blob that was read back from the disk.
};
inline constexpr std::size_t kStandings = 3;

struct Shelf;

// It is linked into the eviction order while it is in memory, unless it is on its way out.
struct Entry : boost::intrusive::list_base_hook<> {
  static constexpr std::uint64_t kNotSpilled = UINT64_MAX;

  const Hash* hash = nullptr;
  Shelf* shelf = nullptr;
  std::shared_ptr<Body> body;  // Null if it is only on disk.
  std::uint64_t spill_offset = kNotSpilled;
  std::int64_t last_used = 0;
  std::uint32_t size : 24 = 0;
  Standing standing : 8 = Standing::kKept;
  std::uint32_t makings : 8 = 0;  // It sticks at its most.
  bool is_remade : 1 = false;
  std::uint32_t maker : 22 = 0;  // A RunCache::Maker.

  bool is_spilled() const { return spill_offset != kNotSpilled; }
  Worth worth() const {
    if (makings == 0) return is_remade ? Worth::kRemade : Worth::kNone;
    return makings == 1 && !is_remade ? Worth::kMadeOnce : Worth::kMadeAgain;
  }
};

// One run's blobs.
struct Shelf : std::enable_shared_from_this<Shelf> {
  struct alignas(64) Entries
      : std::unordered_map<Hash, Entry, std::hash<Hash>, std::equal_to<>, NodeAllocator<std::pair<const Hash, Entry>>> {
  };

  std::shared_ptr<Arena> arena;
  std::unique_ptr<SpillFile> spill;
  std::array<Entries, kShards> entries;

  // These need the mutex of the hash's shard.
  Entry* Find(const Hash& hash);
  void Erase(const Hash& hash) { entries[ShardOf(hash)].erase(hash); }
};

// Least recently used first, across all shards. No I/O is done under a mutex, and no thread holds two.
//
// Most copies are read once, and must not push what was made here to the disk. Nor must what is read back from there,
// or a node that is a little short would spill all that it has. So they are only *passing*, and go first; unless one
// has been dropped lately and was wanted again. See journal/spilling.md.
class EvictionOrder {
 public:
  explicit EvictionOrder(MemoryBudget& budget) : budget_(budget) {}

  Spares& spares() { return spares_; }

  std::unique_lock<std::mutex> Lock(std::size_t shard) { return std::unique_lock(shards_[shard].mutex); }
  std::unique_lock<std::mutex> Lock(const Hash& hash) { return Lock(ShardOf(hash)); }

  // These need the mutex of the blob's shard.
  void Touch(Entry& entry);
  void NoteRead(Entry& entry);
  void Keep(Entry& entry);
  void Unlink(Entry& entry);
  void PutFirst(Entry& entry);  // For one that will not be wanted.
  void CountMaking(Entry& entry);
  bool WasDropped(const Hash& hash) const;

  // Gives back spares and then evicts, until the budget has room for that much more, or nothing more can go. Then
  // it waits for what is leaving.
  Result<> Trim(std::uint64_t wanted_bytes = 0);
  std::int64_t resident_bytes() const { return bytes_[0] + bytes_[1] + bytes_[2]; }

 private:
  static constexpr std::int64_t kNever = INT64_MAX;

  // The latest first. With one to a place, two blocks of a table would wipe each other out at every pass.
  using Marks = std::array<std::uint16_t, 4>;

  struct Queue {
    boost::intrusive::list<Entry> entries;
    std::atomic<std::int64_t> oldest = kNever;  // When the first was last used. It is read without the mutex.

    void NoteOldest();
  };
  struct alignas(64) Shard {
    std::mutex mutex;
    std::array<Queue, kStandings> queues;
    std::vector<Marks> dropped;  // A few bits of hashes, each in a place that its other bits choose.
  };

  Queue& QueueOf(const Entry& entry) {
    return shards_[ShardOf(*entry.hash)].queues[std::to_underlying(entry.standing)];
  }
  std::atomic<std::int64_t>& BytesOf(Standing standing) { return bytes_[std::to_underlying(standing)]; }
  // Leaves it the latest to have been used, if it is in memory.
  void Move(Entry& entry, Standing standing);
  Shard& ShardWithOldest(Standing standing);
  Standing FirstToGo();
  void NoteDropped(const Hash& hash);
  // The oldest that is not in use. If there is one, `lock` holds its shard.
  Entry* FindVictim(Standing standing, std::unique_lock<std::mutex>& lock);
  Entry* PickVictim(std::unique_lock<std::mutex>& lock);
  Result<bool> EvictOne();

  MemoryBudget& budget_;
  Spares spares_;
  std::array<Shard, kShards> shards_;
  std::array<std::atomic<std::int64_t>, kStandings> bytes_{};
};

}  // namespace tine::cache
