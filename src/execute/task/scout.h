#pragma once

#include <map>

#include "data/workspace/workspace.h"
#include "execute/sandbox/sandbox.h"
#include "execute/task/address_map.h"
#include "execute/task/first_touch.h"
#include "execute/task/runner.h"

namespace tine {

// Runs children as far as their first touch, and forgets them. See journal/scouting.md.
//
// Nothing that a child does here has any effect. A Scout has no host, log or files, makes no blob and serves no call,
// and no attempt ever uses its sandbox. So it needs no Pager either: it shows copies of a few blocks, and ignores
// marks.
class Scout {
 public:
  // `context` and `source` must outlive it. That is asked only for Distractions::blocks, and may refuse.
  static Result<std::unique_ptr<Scout>> Create(const RunContext& context, BlobSource& source);

  // After an error the Scout must be destroyed.
  Result<FirstTouch> Follow(const ForkSpec& fork, std::uint32_t index, const Distractions& distractions);
  // From any thread.
  void Kill() { sandbox_->Kill(); }

 private:
  // What is in the run's cache, unless it `may_fetch`.
  class Blobs final : public TaskBlobs {
   public:
    Blobs(RunCache& cache, BlobSource& source) : cache_(cache), source_(source) {}

    const TaskId& task() const override { return nobody_; }
    Result<Hash> Put(ByteView bytes) override;
    Result<Blob> Get(const Ref& ref) override;
    bool CopyIfMerged(const Leaf& leaf, Block& out) override;

    bool may_fetch = false;

   private:
    RunCache& cache_;
    BlobSource& source_;
    TaskId nobody_;
  };
  // A block in the sandbox's scratch file.
  struct Copy {
    std::uint64_t offset = 0;
    std::unique_ptr<Block> original;  // Once it is writable.
    bool is_for_one_child = false;
  };

  Scout(const RunContext& context, BlobSource& source, AddressMap map, std::unique_ptr<Sandbox> sandbox);

  Result<> Audit();
  // Undoes what the last child wrote.
  void Begin(const ForkSpec& fork, const Distractions& distractions);
  // Nothing, if the child is to go on.
  std::optional<FirstTouch> OnFault(const PageFault& fault, const ForkSpec& fork, const Distractions& distractions);
  Result<FirstTouch> Examine(Address address, const ForkSpec& fork);
  Result<TaskId> MakerAt(Address address, const TaskId& parent);
  Result<> Show(BlockIndex block, bool write, bool is_for_one_child);
  Block& ContentsOf(const Copy& copy) const;

  const RunContext& context_;
  const AddressMap map_;
  const std::unique_ptr<Sandbox> sandbox_;
  const ledger::Charge charge_;
  Blobs blobs_;
  SnapshotTrees trees_{blobs_};

  // The copies are good for children of this snapshot and parent, with that many blocks to go past.
  Ref snapshot_;
  TaskId parent_;
  std::size_t blocks_passed_ = 0;
  std::map<BlockIndex, Copy> copies_;
  std::vector<std::uint64_t> free_offsets_;

  bool has_shown_lasting_ = false;   // At the last fault: a block that the next child will have too.
  std::optional<Address> own_heap_;  // Where this child seems to have begun allocating.
  std::chrono::steady_clock::time_point given_up_;
};

}  // namespace tine
