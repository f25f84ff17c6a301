// The blobs of the runs that a node is working on: in whatever memory the node has left, and beyond that on disk.
// Nothing here is durable. All of it is thread-safe.
#pragma once

#include <array>
#include <chrono>
#include <filesystem>
#include <map>
#include <memory>
#include <optional>

#include "base/fd.h"
#include "base/memory/budget.h"
#include "data/store/blob.h"
#include "data/store/frame_sizes.h"

namespace tine {

class RunCache;
class Spares;
class Spool;

// One for each node. Must outlive its RunCaches.
class Cache {
 public:
  // The budget is for all of this process and its sandboxes.
  Cache(std::uint64_t budget_bytes, std::filesystem::path spill_folder);
  ~Cache();

  // See ArenaPool::set_keeping_time. It is for a process that will have more runs.
  void KeepMemoryFor(std::chrono::milliseconds time);

  Result<std::unique_ptr<RunCache>> OpenRun(RunId run = {});
  MemoryBudget& budget() const;
  std::uint64_t resident_bytes() const;

 private:
  friend RunCache;
  struct State;
  std::unique_ptr<State> state_;
};

// 64 KiB in a run's arena, which a sandbox can map. They stay there for as long as this lives, and count in the budget
// as pinned: once, however many hold them.
struct Frame {
  Blob blob;
  std::uint64_t arena_offset = 0;
  Hash key;  // What the cache knows it by.
};

// One run's blobs. Runs share nothing, so a sandbox that can read all of its run's arena learns nothing of another's.
// Must outlive the Blobs and Frames that it hands out.
class RunCache : public BlobSink {
 public:
  ~RunCache() override;

  // For a blob that was made here. Fails once the run has spilled too much for its disk.
  Result<Hash> Put(ByteView bytes) override { return Put(bytes, /*position=*/{}); }
  Result<Hash> Put(ByteView bytes, Position position);
  // For the little that a task which has been stopped still has to put.
  Result<Hash> PutEvenIfFull(ByteView bytes);
  // For one that can be fetched again. It is dropped rather than spilled.
  Result<Hash> PutCopy(ByteView bytes);
  // These will be read again and again, so they are to last as long as what was made here.
  void KeepCopies(std::span<const Hash> hashes);
  bool Contains(const Hash& hash) const;
  bool IsInMemory(const Hash& hash) const;
  // How often its spill file has been found damaged. A blob that is put after a fault is not harmed by that one.
  std::uint32_t spill_faults() const;
  // From memory or the spill file. A spilled blob that no longer matches its hash is forgotten. One that there is no
  // memory to read back just now is not found, and is still contained.
  std::optional<Blob> Find(const Hash& hash);
  // The same, for a blob of exactly 64 KiB.
  std::optional<Frame> FindFrame(const Hash& hash);

  // Keeps 64 KiB that were computed from the blob whose hash is `key`. They too are dropped rather than spilled.
  Result<Frame> DeriveFrame(const Hash& key, ByteView bytes, Position position = {});
  std::optional<Frame> FindDerivedFrame(const Hash& key);
  // What such a frame is known by, which keeps it apart from the blob that it came from.
  static Hash DerivedKey(Hash key);

  // Either kind, if that costs no reading from the disk; or, with `only_if_pinned`, no memory either.
  std::optional<Frame> FindFrameInMemory(const Hash& hash, bool only_if_pinned);
  // The same frames side by side, so that one mapping shows them all. An empty Frame stands for zeros. They are moved
  // rather than copied, unless they are also gathered elsewhere, and all who hold the same ones share them.
  using Slab = std::array<Frame, kFramesPerSlab>;
  Result<Slab> Gather(const Slab& frames);

  // Held while deriving from that blob, so that other threads wait rather than do the same. Other blobs share it, so
  // its holder must not wait for another, or for a peer.
  std::mutex& DerivationMutex(const Hash& hash) { return derivations_[std::hash<Hash>()(hash) % derivations_.size()]; }

  // What these were Put for is over. Each leaves the disk now, and memory when that is wanted for a newer blob; unless
  // it has been Put more than once, or is Put again, since that may be for something else.
  void Retire(std::span<const Hash> hashes);
  // The same, but only once the disk is filling up or many more have followed. For what a lost task might still need.
  void RetireInTime(std::span<const Hash> hashes);
  // The same, oldest first, but only as many as it takes to save a Put from failing. For what can be made again, and
  // may or may not be in use. Each answers one Put, so a blob that is made and retired twice can still go.
  void RetireIfFull(std::span<const Hash> hashes);
  // Takes that back for one of them.
  void KeepEvenIfFull(const Hash& hash);
  // As Retire, for those that were not made here.
  void RetireCopies(std::span<const Hash> hashes);

  bool has_spilled() const;
  // Whether its spill file takes more than a third of what that disk has left.
  bool IsCramped() const;
  // See SpillFile::CheckRoom.
  Result<> CheckRoomOnDisk() const;

  // Stands for tasks whose blobs can be freed together. A blob that others have also Put is nobody's.
  enum class Maker : std::uint32_t { kNobody, kSeveral };
  static Maker MakerOf(std::uint32_t number) { return Maker{(number % (1U << 21)) + 2}; }
  void NoteMaker(const Hash& hash, Maker maker);  // After each Put.
  // Both look at every blob.
  std::map<Maker, std::uint64_t> SpilledBytesByMaker() const;
  void RetireAllOf(Maker maker);
  // It is called before a Put fails for want of disk, and says whether to try again. Set it before the first Put.
  void set_relieve(std::function<bool(const Error&)> relieve) { relieve_ = std::move(relieve); }

  // Contains and Find also look there. It may be null. Set it before all else; it must outlive this.
  void set_spool(Spool* spool) { spool_ = spool; }
  Spool* spool() const { return spool_; }

  // Read-only.
  const Fd& arena() const;
  // See Arena::ChargeForStrays.
  bool ChargeForStrays();
  // See Arena::fresh_bytes.
  std::uint64_t fresh_bytes() const;
  // For all else that the node keeps for the run.
  Account& account() const;
  // The node's.
  Spares& spares() const;

 private:
  friend Cache;
  struct State;
  explicit RunCache(std::unique_ptr<State> state);
  std::array<std::mutex, 256> derivations_;
  Spool* spool_ = nullptr;
  std::function<bool(const Error&)> relieve_;
  std::unique_ptr<State> state_;
};

}  // namespace tine
