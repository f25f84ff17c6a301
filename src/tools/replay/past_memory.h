#pragma once

#include <map>

#include "data/workspace/recipe.h"
#include "data/workspace/snapshot.h"
#include "execute/task/address_map.h"
#include "execute/task/attempt_blobs.h"
#include "tools/replay/past_run.h"

namespace tine {

// The memory of the joining task at one step, put together from its fork snapshot and its events. A read fetches, or
// has made again, only the edits and patches that show in the bytes asked for.
class PastMemory {
 public:
  enum class When : std::uint8_t { kBeforeJoin, kAfterJoin };
  static Result<std::unique_ptr<PastMemory>> At(PastRun& past, StepNumber step, When when = When::kAfterJoin);
  // The memory that a task starts with. `events` are its own, from the first.
  static Result<std::unique_ptr<PastMemory>> AtStart(PastRun& past, const TaskId& task, std::vector<TaskEvent> events);

  // After AtStart, Advance is given each of these in turn.
  std::span<const TaskEvent> events() const { return events_; }
  void Advance(const TaskEvent& event);

  const TaskId& task() const { return task_; }
  // The step's own event, whether or not this memory shows it.
  const event::Joined& join() const { return *join_; }
  // What that child wrote or contributed to, a range for each block; and the formats that this call has brought.
  std::vector<Range> RangesOfJoin() const;

  // kBadInput if the task could not have read all of it.
  Result<Bytes> Read(Range range);
  bool CanRead(BlockIndex block) const { return map_.KindOf(block, task_.depth()) != AddressMap::Kind::kNothing; }
  // The writable blocks that may not be zero, each with a hash. Equal hashes mean equal contents; it reads none of
  // them.
  Result<std::map<BlockIndex, Hash>> Fingerprints();
  // "table+24", "heap", "stack of task 0.3".
  std::string NameOf(Address address) const;

 private:
  using Change = std::variant<const Edit*, const Patch*>;
  // A word that has been read. To read it again, as `blame` does at each step, takes only the changes since.
  struct Word {
    std::size_t changes = 0;  // Of its block, so far.
    std::array<std::uint8_t, 8> bytes;
  };

  PastMemory(PastRun& past, AddressMap map, TaskId task, Ref snapshot, std::vector<TaskEvent> events);

  void Apply(const event::Wrote& wrote);
  void Apply(const event::Discarded& discarded);
  void Apply(const event::Forked& forked) { forks_.emplace(forked.fork->first_child, forked.fork.get()); }
  void Apply(const event::Joined& joined);
  void Apply(const event::Reduced& reduced);
  void Apply(const auto& /*about the heap*/) {}

  Result<Leaf> LeafOf(BlockIndex block);
  // Each gets right at least the part of `range` that is in the block.
  Result<> ReadBlock(BlockIndex block, Range range, Block& out);
  Result<> ReadWorkspace(BlockIndex block, Range range, Block& out);
  // Adds what has yet to be reduced to `range`, which is whole elements of the block `out`.
  Result<> Reduce(Range range, Block& out);

  const AddressMap map_;
  const TaskId task_;
  const Ref snapshot_;
  const std::vector<TaskEvent> events_;
  const std::unique_ptr<TaskHost> host_;
  AttemptBlobs blobs_;
  SnapshotTrees trees_{blobs_};

  // These point into `events_`.
  const event::Joined* join_ = nullptr;
  std::map<BlockIndex, std::vector<Change>> edits_;
  std::vector<Range> discarded_;
  std::map<std::uint32_t, const ForkSpec*> forks_;  // By first child.
  std::span<const Reducer> reducers_;
  std::vector<const TaskResult*> unreduced_;  // Joined, by a call that has yet to apply `reducers_`.
  std::map<Address, Word> words_;
};

}  // namespace tine
