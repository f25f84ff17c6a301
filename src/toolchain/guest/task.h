// What the runtime knows about the task that it is running. A child starts by replacing its copy of its parent's.
#pragma once

#include <regex.h>

#include <cstdint>
#include <span>

#include "tine/detail/children.h"
#include "toolchain/guest/claims.h"
#include "toolchain/guest/exit_handlers.h"
#include "toolchain/guest/floating_point.h"
#include "toolchain/guest/frees.h"
#include "toolchain/guest/heap/heap.h"
#include "toolchain/guest/marked_places.h"
#include "toolchain/guest/private_memory.h"
#include "toolchain/guest/streams.h"
#include "toolchain/guest/ticks.h"

namespace tine::guest {

inline constexpr std::int64_t kNoTickCap = INT64_MAX / abi::kWorkPerTick;

// A fork with children still to be joined. They read it in their snapshot.
struct Fork {
  std::uint64_t first_child;
  std::uint64_t count;
  std::uint64_t joined = 0;
  const Fork* above = nullptr;  // The one that made the parent.
  detail::Body body;
  Ranges keep;
  PrivateVector<abi::MarkedPlace> named_places;
  Ranges true_bools;
  bool keeps_heap;
  std::int64_t heap_budget_bytes;
  std::int64_t tick_cap;
  FloatingPointState floating_point;
  Loan loan;

  PrivateVector<Address> reduced_places;    // Where each begins, in order.
  PrivateVector<detail::Bytes> containers;  // Those of its places that can grow.
  Address freed_place = 0;                  // A reducer's that the parent has freed since.

  // What `keep` leaves out although the parent can see it. A child compares these as it ends, and its will says what
  // differs.
  Moment moment;
  Claims claims;
  Address random_array = 0;  // If initstate's is among them.
  PrivateVector<ReadPosition> read_positions;

  Range closure() const {
    const auto begin = reinterpret_cast<Address>(body.closure);
    return {begin, begin + body.closure_bytes};
  }
};

struct PrivateRangeSet : RangeSet {
  PrivateRangeSet() : RangeSet(PrivateMemory()) {}
};

struct ThisTask {
  const Fork* origin = nullptr;  // The fork that made it. The root has none.
  std::uint32_t depth = 0;
  std::uint64_t identity = 1;  // A hash of its name.
  std::uint64_t parents_identity = 0;
  std::uint64_t number = 0;  // k, for T.k.
  std::int64_t tick_cap = kNoTickCap;
  Heap heap;
  CommonHeap::Cursor common_cursor;
  std::int64_t break_growth_bytes = 0;  // By itself and by those that it has joined. The heap has been charged.

  bool has_destroyed_model = false;  // Or one that it joined has. See skip/skipping.h.

  Range spare_indices;  // See stream_indices.h.
  std::uint64_t indices_granted = 0;
  std::uint64_t children_forked = 0;
  Lazy<PrivateMap<std::uint64_t, Fork>> forks;   // By Fork::first_child.
  Lazy<PrivateVector<Address>> freed_inherited;  // For the parent to free.
  Lazy<Frees> frees;
  Lazy<PrivateSet<Address>> used_handles;               // See claims.h.
  Lazy<PrivateSet<std::uint64_t>> thread_keys;          // Made by it, or by one that it joined. See thread_keys.h.
  Lazy<PrivateMap<Moment, std::uint64_t>> moved_files;  // See FileMove.
  Lazy<PrivateMap<int, Moment>> replaced_descriptors;   // Inherited ones that it has closed, with their open files.
  Lazy<PrivateMap<Address, bool>> changed_filebufs;     // See FileBufferChange.
  Lazy<PrivateRangeSet> opened_heap;                    // See OpenHeapAround.
  Lazy<PrivateRangeSet> childrens_descriptors;          // Those that its own joins have brought.
  Lazy<PrivateVector<Range>> unmapped_inherited;        // For the parent to forget.
  Lazy<PrivateVector<Range>> unmapped_pages;            // Inherited ones. See mapped_pages.h.
  Lazy<PrivateSet<Address>> mapped_objects;             // Its own, and those that its joins have brought.
  Lazy<PrivateVector<ExitHandler>> exit_handlers;       // On their way to the root.
  Lazy<PrivateSet<std::pair<Address, std::uint64_t>>> reduced_places;  // Of `forks`, each with its key there.
  Lazy<PrivateMap<Address, regex_t>> regex_copies;  // By the automaton of the original. See regexes.h.

  bool is_root() const { return origin == nullptr; }
  // Whether a write to any of that reaches the parent. Not for the root.
  bool Keeps(Range bytes) const;
  bool Keeps(Address address) const { return Keeps({address, address + 1}); }
};

extern constinit ThisTask task;

void BecomeChild(const Fork& origin, std::uint64_t index);

PrivateString TaskName();
// As its node counts. That is one more than `task.depth` within a test, which takes the place of the root here.
std::uint32_t DepthInRun();

// Lifts the cap on the heap while it lives, so that running out can still be reported.
class UncappedHeap {
 public:
  UncappedHeap() { task.heap.Charge(-kLiftBytes); }
  ~UncappedHeap() { task.heap.Charge(kLiftBytes); }
  UncappedHeap(const UncappedHeap&) = delete;
  UncappedHeap& operator=(const UncappedHeap&) = delete;

 private:
  static constexpr std::int64_t kLiftBytes = abi::kHeap.size();
};

}  // namespace tine::guest
