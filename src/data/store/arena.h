#pragma once

#include <array>
#include <atomic>
#include <chrono>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <stop_token>
#include <vector>

#include "base/fd.h"
#include "base/memory/budget.h"
#include "data/store/frame_sizes.h"
#include "data/store/huge_pages.h"

namespace tine {

// A file in memory, cut into slabs of frames that sandboxes can map. Only frames in use take memory, and a bounded
// number of *warm* ones that are about to be, and the slabs of zeros that are *kept* from an earlier run. Thread-safe.
//
// A thread that takes many frames gets each slab as one huge page, if the host has one. That is several times cheaper
// to fill and to free, and spares the file's locks: see journal/huge-slabs.md.
class Arena {
 public:
  using Time = std::chrono::steady_clock::time_point;

  static Result<std::shared_ptr<Arena>> Create(MemoryBudget& budget);
  explicit Arena(MemoryBudget& budget) : budget_(budget) {}
  ~Arena();

  // The offset of a frame with any contents. Those that one thread takes tend to be neighbours, and so can be mapped
  // with one call. Those for a long run of positions tend to fill aligned slabs, which can be mapped as huge pages.
  Result<std::uint64_t> Take(Position position = {});
  // The offset of the first of a whole slab's frames. Each is released by itself.
  Result<std::uint64_t> TakeSlab();
  void Release(std::uint64_t offset);
  // Whether there are enough warm frames that more would not help a taker to find neighbours.
  bool HasSpare() const;
  // No more will be taken. Release becomes free, since the kernel drops a whole file faster than its frames one by one.
  void Close();
  MutableByteView At(std::uint64_t offset) const { return mapping_.bytes().subspan(offset, kFrameBytes); }

  // Once no frame is in use: makes it all zeros, and as good as new but that it keeps up to so much memory. False if
  // that fails, or if another process still has the file open or mapped. It must then never be used again.
  bool Clear(std::uint64_t most_kept_bytes, const std::stop_token& stop);
  // Gives one kept slab back to the host. False if it has none that is that old.
  bool GiveBackKept(Time cleared_before = Time::max());
  std::uint64_t kept_bytes() const { return kept_bytes_; }
  std::uint64_t resident_bytes() const { return resident_frames_ * kFrameBytes; }

  // Reading a hole in the file fills it, and a hostile program can map any part. This charges what such pages take to
  // the account that the thread works for, and returns whether there are any to speak of.
  bool ChargeForStrays();

  // How much it has had to take from the host so far, counting again what it had given back.
  std::uint64_t fresh_bytes() const { return fresh_bytes_; }
  const Fd& read_only_file() const { return read_only_file_; }
  MemoryBudget& budget() const { return budget_; }

 private:
  using Frames = std::uint32_t;  // A bit for each of a slab's.
  using SlabIndex = std::uint32_t;

  // Frames that are neither warm nor cold are in use, kept, or on their way to or from the kernel.
  struct Slab {
    Frames warm = 0;
    Frames cold = ~Frames{0};
    bool is_current = false;  // Of some lane. Such a slab is in neither of the sets below.
  };
  // Where a thread, more or less, takes its frames from.
  struct Lane {
    std::optional<SlabIndex> slab;
    std::uint64_t frames_taken = 0;
    std::uint32_t next_position = 0;
    std::uint32_t run = 0;  // Of consecutive positions; and the one before it.
    std::uint32_t last_run = 0;

    // Whether the positions seem about to cover a whole slab.
    bool StartsSlab(std::uint32_t position);
  };

  // Locks the file through `read_only_file_`. Sandboxes share that descriptor, so the lock lasts until the last of them
  // has closed and unmapped it. The same from a new descriptor therefore proves that they all have.
  Result<> Share(const Fd& file);
  // Makes all slabs but these cold, and any stray pages holes.
  bool EmptyAllBut(std::span<const SlabIndex> spared);

  // These need the mutex.
  void WarmKeptSlab();
  SlabIndex EndKeeping(std::map<SlabIndex, Time>::iterator kept);
  void Set(SlabIndex index, const Slab& slab);
  Result<SlabIndex> FindColdSlab(bool wholly);
  std::optional<SlabIndex> FindWhollyWarmSlab() const;
  // Sets aside a few cold slabs that follow this one, if the run is large, and returns how many. See HugePages.
  std::uint32_t TakeSparesAfter(SlabIndex index);
  void ChangeSlab(Lane& lane, SlabIndex next);
  void ChangeToWholeSlab(Lane& lane);

  // These need it too, and let go of it for their system calls. The frames must be neither warm nor cold.
  // `spares` whole slabs follow, and are left warm.
  Result<> Populate(std::unique_lock<std::mutex>& lock, SlabIndex index, Frames frames, std::uint32_t spares = 0);
  void Empty(std::unique_lock<std::mutex>& lock, SlabIndex index, Frames frames);

  bool Advise(SlabIndex index, Frames frames, int advice) const;

  MemoryBudget& budget_;
  Fd read_only_file_;
  Mapping mapping_;
  std::atomic<bool> closed_ = false;
  std::atomic<std::uint64_t> fresh_bytes_ = 0;
  HugePages huge_pages_;

  std::mutex giving_back_mutex_;  // Before the next. It keeps Clear from meeting a slab that is half gone.
  std::mutex mutex_;
  std::vector<Slab> slabs_;
  std::set<std::pair<int, SlabIndex>> warm_slabs_;  // Those with any, by minus how many.
  std::set<SlabIndex> cold_slabs_;                  // Those with nothing else.
  std::map<SlabIndex, Time> kept_slabs_;            // With when each was cleared.
  std::atomic<std::uint64_t> kept_bytes_ = 0;
  std::array<Lane, 64> lanes_;
  std::atomic<std::int64_t> resident_frames_ = 0;
  std::int64_t warm_frames_ = 0;
  std::optional<ledger::Charge> strays_;
  std::atomic<std::int64_t> spare_frames_ = 0;  // Of `warm_slabs_`.
};

}  // namespace tine
