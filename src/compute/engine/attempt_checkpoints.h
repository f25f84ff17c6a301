#pragma once

#include <stop_token>

#include "compute/engine/checkpoint_pace.h"
#include "compute/engine/checkpoint_store.h"
#include "compute/schedule/effects.h"

namespace tine::engine {

class Driver;

// One attempt's checkpoints: the one that it goes on from, and those that it takes. It writes them to its node's store,
// and the scheduler has them copied from there. For the attempt's thread.
class AttemptCheckpoints final : public CheckpointKeeper, private BlobSource {
 public:
  AttemptCheckpoints(Driver& driver, const schedule::StartAttempt& start) : driver_(driver), start_(start) {}

  // Brings that node's checkpoint here. It can be used until the next call.
  Result<Resumption> Fetch(NodeId node, const std::stop_token& stop);
  // Fetch has failed, or what it gave was of no use.
  void Reject(NodeId node, const Error& why);
  // The attempt has forked or ended, perhaps while a checkpoint was due.
  void Close();
  // While it is parked it takes just one, and sooner, since it can then leave the node.
  void set_parked_since(std::optional<std::chrono::steady_clock::time_point> since) { parked_since_ = since; }

  // From any thread.
  void TakeSoon() { is_wanted_ = true; }

 private:
  using Clock = std::chrono::steady_clock;

  struct Fetched {
    NodeId from{};
    ReadExtents read;
    bool is_here = true;
    CheckpointContents contents;
  };

  CheckpointStore::Name name() const { return {start_.id.run, start_.id.task}; }
  Hash HashOfSpec() const;
  void OnResumed(const Fetched& fetched);
  // Whether it has done next to nothing since its last checkpoint, as when it waits for a tool.
  bool HasOnlyWaited(const Occasion& occasion);

  bool IsDue(const Occasion& occasion) override;
  bool Retain(const Hash& hash) override { return writer_->Retain(hash); }
  Result<> Add(const Hash& hash, Blob blob) override { return writer_->Add(hash, blob.bytes()); }
  Result<> Finish(const Result<Checkpoint>& checkpoint, const CheckpointCost& cost) override;
  Result<Blob> Get(const Ref& ref) override;

  Driver& driver_;
  const schedule::StartAttempt& start_;
  std::unique_ptr<Fetched> fetched_;                 // Until the task has gone on from it.
  std::unique_ptr<CheckpointStore::Writer> writer_;  // While one is due.
  CheckpointPace pace_{start_.id.task.is_root()};
  std::optional<Clock::time_point> saved_;
  std::optional<Clock::duration> saved_work_;  // Until it has done enough since.
  std::optional<Clock::time_point> parked_since_;
  std::atomic<bool> is_wanted_ = false;
  bool has_warned_ = false;
};

}  // namespace tine::engine
