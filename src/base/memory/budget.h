#pragma once

#include <chrono>
#include <functional>
#include <map>
#include <mutex>
#include <set>
#include <thread>
#include <vector>

#include "base/fd.h"
#include "base/memory/account.h"

namespace tine {

class Stake;

// The least budget for a node, and how many slots a budget of at least that is enough for.
std::uint64_t LeastMemoryBytes(unsigned slots);
unsigned MostSlotsWithin(std::uint64_t memory_bytes);

// The most that this process and its sandboxes have held at once, as far as any MemoryBudget has seen.
std::uint64_t PeakMemoryBytes();

// The size for a buffer or a message of which there may be dozens: `most_bytes`, unless the process's budget is small.
std::uint64_t BufferBytes(std::uint64_t most_bytes);

// Keeps this process and its sandboxes within --memory. Thread-safe.
//
// The process's own memory is measured, so nothing is left out. All that is not the cache is *firm*, and the cache has
// the rest. As the firm part grows, the sandboxes' windows stop growing, and then are emptied. Near the limit, idle
// sandboxes go, and then the run that holds the most is stopped, or only one of its Stakes.
class MemoryBudget {
 public:
  enum class Pressure : std::uint8_t {
    kNone,
    kCrowded,  // Half is firm. A window must keep to its share, and not be kept while it is not in use.
    kFull,     // Windows must not grow.
    kTight,    // Windows must shrink.
  };

  // For a window that has pinned more than its share. While this lives, `recall` is called again and again, from any
  // thread, whenever memory is tight; and no run is stopped before the window has had some time to shrink.
  class Loan {
   public:
    Loan(MemoryBudget& budget, std::function<void()> recall);
    Loan(const Loan&) = delete;
    ~Loan();

   private:
    friend MemoryBudget;
    MemoryBudget& budget_;
    std::function<void()> recall_;
  };

  // Memory that is given up only to save a run. No run is stopped while this lives, so its holder must end it soon
  // after it is wanted, and must not call MakeRoom meanwhile.
  class Offer {
   public:
    explicit Offer(MemoryBudget& budget) : budget_(budget) { ++budget_.offers_; }
    Offer(const Offer&) = delete;
    ~Offer() { --budget_.offers_; }

    bool is_wanted() const { return budget_.wants_offers_; }

   private:
    MemoryBudget& budget_;
  };

  explicit MemoryBudget(std::uint64_t limit_bytes);

  // These are called from any thread, and must stay callable until Stop. Set them before there is an Account.
  // `evict(bytes)` is to go on until Excess(bytes) is gone, or the cache is down to its least.
  void set_evict(std::function<void(std::uint64_t)> evict) { evict_ = std::move(evict); }
  void set_release_idle(std::function<void()> release) { release_idle_ = std::move(release); }
  // `shed` is called before a run is stopped, to free whatever can be made again.
  void set_shed(std::function<void()> shed) { shed_ = std::move(shed); }
  // If that was not enough, `spare(run, is_modest)` is called last, to end tasks that can be started again. A modest
  // run holds no more than it can count on, so it is others that crowd it out.
  void set_spare(std::function<void(RunId, bool)> spare) { spare_ = std::move(spare); }
  // Ends the thread that watches the heap.
  void Stop() { watcher_ = {}; }

  std::uint64_t limit_bytes() const { return limit_bytes_; }
  Pressure pressure() const;
  // Whether windows may pin more frames than their shares, as a table that all of them read at random needs.
  bool MayPinMore() const { return FirmBytes() < Sixteenths(13); }
  // Whether they may map more of those that are pinned already.
  bool MayMapMore() const { return FirmBytes() < Sixteenths(27) / 2; }
  // Whether pinned frames are so many that a task should not keep more than its share while it waits.
  bool IsMuchPinned() const { return FirmBytes() > Sixteenths(8); }
  // Whether a task may have more for its own large state, and whether it must give some back until it may again.
  bool MayLendMore() const { return FirmBytes() < Sixteenths(12) && pressure() <= Pressure::kCrowded; }
  bool WantsLentBack() const { return FirmBytes() > Sixteenths(25) / 2; }
  // How much must be evicted before `wanted_bytes` more can be used. Negative if there is room to spare.
  std::int64_t Excess(std::uint64_t wanted_bytes);
  // What the cache may keep whatever else is going on, so that a blob can always be fetched and then read.
  std::int64_t LeastCachedBytes() const { return Sixteenths(1) + pinned_bytes_; }

  // The cache's memory is in frames, and in small blobs on the heap. Frames that a window maps cannot be evicted.
  void AddFrames(std::int64_t size_bytes);
  void AddSmallBlobs(std::int64_t size_bytes);
  void AddPinned(std::int64_t size_bytes) { pinned_bytes_ += size_bytes; }
  // For such state, which is charged too. It gives way by itself, so it adds nothing to the pressure.
  void AddLent(std::int64_t size_bytes) { lent_bytes_ += size_bytes; }
  // Whether a frame that has been evicted may stay in memory, to be used again. Giving it back and getting another
  // costs several times as much as filling it.
  bool KeepWarm(std::uint64_t size_bytes);
  void EndWarm(std::uint64_t size_bytes) { warm_bytes_ -= size_bytes; }

  // Whether it has many small blobs. Evicting those that lie among a run's bookkeeping gives no page back.
  bool MayFragment() const { return small_blob_bytes_ > Sixteenths(4); }

  // Between these two, an ended run's frames can no longer be evicted, and the kernel has yet to take them back.
  void BeginLeaving();
  void EndLeaving() { --leaving_; }
  // Sleeps for a moment, and returns true, if any are likely to be gone soon.
  bool AwaitLeaving() const;

  // See the free function of that name.
  Result<> MakeRoom(Account& account, std::uint64_t size_bytes);

 private:
  friend Account;
  friend Stake;
  using Clock = std::chrono::steady_clock;

  void Open(Account& account);
  void Close(Account& account);
  void Open(Stake& stake);
  void Close(Stake& stake);
  // Whether other runs hold so much that this one might well fit without them.
  bool IsCrowdedOut(const Account& account);
  bool IsCrowdedOutLocked(const Account& account, std::int64_t own_bytes) const;

  std::int64_t Sixteenths(int count) const { return limit_bytes_ / 16 * count; }
  std::int64_t UsedBytes() const;
  std::int64_t FirmBytes() const;
  std::int64_t EstimateExcess(std::uint64_t wanted_bytes) const;
  bool IsNearLimit(std::uint64_t wanted_bytes) const;

  void Watch(const std::stop_token& stop);
  void Measure();
  void NotePeak() const;
  void Relieve(Account* asker, std::uint64_t wanted_bytes);
  bool RecallLoans();  // False if there are none.
  void Shed(std::uint64_t wanted_bytes);
  // The account to be stopped, if any, and what it would hold. `accounts_mutex_` is held.
  std::pair<Account*, std::int64_t> FindLargest(const Account* asker, std::uint64_t wanted_bytes) const;
  void SpareLargest(const Account* asker, std::uint64_t wanted_bytes);
  // False if that would not spare the largest account.
  bool StopLargestStake(const Account* asker, std::uint64_t wanted_bytes);
  void StopLargest(Account* asker, std::uint64_t wanted_bytes);

  const std::int64_t limit_bytes_;
  std::function<void(std::uint64_t)> evict_;
  std::function<void()> release_idle_;
  std::function<void()> shed_;
  std::function<void(RunId, bool)> spare_;

  std::atomic<std::int64_t> private_bytes_ = 0;    // As last measured.
  std::atomic<std::int64_t> uncounted_bytes_ = 0;  // Private memory beyond the ledger's heap: stacks, waste, C code.
  std::atomic<std::int64_t> measured_heap_bytes_ = 0;  // The ledger's count when that was measured.
  std::atomic<std::int64_t> frame_bytes_ = 0;
  std::atomic<std::int64_t> small_blob_bytes_ = 0;
  std::atomic<std::int64_t> dropped_bytes_ = 0;  // Of small blobs, since the last measurement.
  std::atomic<std::int64_t> pinned_bytes_ = 0;
  std::atomic<std::int64_t> lent_bytes_ = 0;
  std::atomic<std::uint64_t> warm_bytes_ = 0;
  std::atomic<int> leaving_ = 0;
  std::atomic<Clock::time_point> last_leaving_;

  std::mutex relief_mutex_;
  Fd statm_;
  std::int64_t least_uncounted_bytes_ = 0;  // Since the heap was last trimmed.
  Clock::time_point next_relief_{};

  std::mutex loans_mutex_;
  std::set<Loan*> loans_;
  std::atomic<int> offers_ = 0;
  std::atomic<bool> wants_offers_ = false;

  std::mutex stakes_mutex_;  // Before the next.
  std::vector<Stake*> stakes_;

  std::mutex accounts_mutex_;
  std::map<ledger::Tag, Account*> accounts_;
  std::size_t last_tag_ = 0;
  std::jthread watcher_;
};

}  // namespace tine
