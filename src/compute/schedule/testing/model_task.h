// A stand-in for a real task: it forks, joins, reads and makes blobs by a script. Its result depends on all that it has
// read and joined, in order, so anything lost, repeated or swapped on the way shows in the root's.
#pragma once

#include <deque>
#include <functional>
#include <unordered_map>

#include "base/rendezvous.h"
#include "compute/schedule/forks.h"

namespace tine::schedule::testing {

using BlobMap = std::unordered_map<Hash, Bytes>;

struct Op {
  enum Kind : std::uint8_t {
    kCompute,     // For `amount` milliseconds.
    kSpin,        // For ever.
    kFork,        // `amount` children.
    kJoin,        // All of the latest fork that is still open.
    kAbandon,     // Likewise.
    kRead,        // One of the blobs that it has inherited, made or joined.
    kReadLatest,  // The last of those.
    kReadSaved,
    kScan,  // Reads `amount` MB of its snapshot, which takes time on a node that has yet to fetch them.
    kWrite,
    kNeedHeap,
    kReadClock,
    kErr,  // Its attempt ends with kUnavailable, and `amount` as its ErrorCode.
    // These stand for bulk data, which takes time to move and has no part in the answer. `amount` is in kB.
    kMake,
    kUseSiblings,  // What sibling number `piece` made.
    kUseParents,   // Piece number `piece` of what the parent has made. Each kMake replaces them all.
  };
  Kind kind;
  std::uint32_t amount = 0;
  std::uint32_t piece = 0;
};
using Script = std::vector<Op>;
using ModelProgram = std::function<Script(const TaskId&)>;

// scripts[d] is the script of every task at depth d.
ModelProgram ByDepth(std::vector<Script> scripts);
ModelProgram FlatProgram(std::uint32_t children, std::uint32_t milliseconds);
// Nested forks of uneven tasks, with endless children that are never joined and requests for heap.
ModelProgram RandomProgram(std::uint64_t seed, std::uint32_t widest_fork = 20);
// The same program, but some of its tasks read the clock: before they fork, and before they end.
ModelProgram WithLoggedCalls(ModelProgram program);
// The same program, but its tasks make bulk data, and read that of their parents and of earlier siblings.
ModelProgram WithBulkData(ModelProgram program);

// A task's logged call, and how many it has made before.
struct ClockReading {
  TaskId task;
  std::uint32_t position = 0;
};
using ModelClock = std::function<Duration(const ClockReading&)>;

// What the program and inputs consist of.
const BlobMap& SavedBlobs();

// Of one that some ModelTask has made. A real result would say.
std::uint64_t SizeOfBlob(const Hash& hash);

// A task's result, and a snapshot.
struct ModelState {
  std::uint64_t value = 0;
  std::vector<Ref> blobs;
  TINE_FIELDS(value, blobs)
};

class ModelTask {
 public:
  struct Compute {
    std::optional<Duration> time;  // Nothing: for ever.
  };
  struct Scan {
    Hash snapshot;
    std::uint64_t size_bytes;
  };
  struct Make {
    std::uint64_t size_bytes;
  };
  struct Use {
    TaskId origin;
    std::uint32_t piece;
    std::uint64_t size_bytes;
  };
  struct Grant {
    std::uint32_t first_child;
    std::uint32_t index;
    Range range;
  };
  struct Abandon {
    std::uint32_t first_child;
  };
  // After a Ref, that blob must be in the map; after a Join or a ClockReading, Deliver must have been called. Otherwise
  // it is repeated.
  using Request = std::variant<Compute, Scan, Make, Use, Ref, std::shared_ptr<const ForkSpec>, Join, Grant, Abandon,
                               ClockReading, Ending>;

  ModelTask(const ModelProgram& program, TaskSpec spec);

  Request Next(BlobMap& blobs);
  void Deliver(std::vector<Ending> endings) { delivered_.assign(endings.begin(), endings.end()); }
  void Deliver(Duration time);
  bool has_forked() const { return forked_ > 0; }
  // Whether it would come to where that one is.
  bool CanResumeFrom(const ModelTask& earlier) const;
  void ResumeFrom(ModelTask earlier);
  const TaskSpec& spec() const { return spec_; }
  const MadeBlobs& made() const { return made_; }

 private:
  std::optional<Request> Step(const Op& op, BlobMap& blobs);
  std::optional<Request> StepJoin();
  std::optional<Request> Read(const Ref& ref, const BlobMap& blobs);
  Ref Write(BlobMap& blobs);
  void Mix(std::uint64_t value) {
    state_.value = std::to_underlying(KeyFor(PlacementKey{state_.value + value}, NodeId{1}));
  }
  Ending End(bool needs_heap) const;

  TaskSpec spec_;
  Script script_;
  std::size_t next_op_ = 0;
  bool started_ = false;
  ModelState state_;
  std::size_t inherited_ = 0;
  std::uint32_t forked_ = 0;
  std::uint32_t clock_readings_ = 0;
  std::size_t grants_used_ = 0;
  std::vector<Join> open_;
  std::deque<Ending> delivered_;
  MadeBlobs made_;
};

// The root's result, by plain recursion with no scheduler.
Answer RunSerially(
    const ModelProgram& program, const ModelClock& clock = [](const ClockReading&) { return Duration(); });

}  // namespace tine::schedule::testing
