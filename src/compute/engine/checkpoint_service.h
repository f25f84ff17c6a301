#pragma once

#include "base/worker_pool.h"
#include "compute/engine/arrivals.h"
#include "compute/engine/checkpoint_store.h"
#include "compute/engine/wire.h"
#include "compute/schedule/effects.h"
#include "net/transport.h"

namespace tine::engine {

class Driver;

// Copies checkpoints between this node's store and other nodes', and removes them, on threads of its own. Thread-safe.
class CheckpointService {
 public:
  CheckpointService(Driver& driver, const std::filesystem::path& folder, Transport* transport);
  void Stop();

  bool is_enabled() const { return is_enabled_; }
  CheckpointStore& store() { return store_; }

  void Copy(const schedule::CopyCheckpoint& copy);
  void Remove(const schedule::RemoveCheckpoint& remove);
  void RemoveRun(RunId run);
  // Removes those of runs that no lead has asked about for long. They may have ended while this node was away.
  void Sweep();
  // The node is about to stop, and the runs that it forgets from now on are not over.
  void KeepAll() { keeps_all_ = true; }

  struct Source {
    ReadExtents read;
    bool is_here = true;
  };
  // Blocks until this node's store has what that node's has. If it has no room, the checkpoint is read where it lies.
  // A node that does not answer is given up once it is no longer live, or after ten seconds.
  Result<Source> Fetch(const CheckpointStore::Name& name, NodeId from, const std::stop_token& stop);

  void On(NodeId from, RunId run, const CheckpointRequest& request);
  void On(NodeId /*from*/, RunId /*run*/, const CheckpointReply& reply);

  // The processor time that taking checkpoints has cost this node's tasks, and copying them its own threads.
  void Charge(std::chrono::nanoseconds time) { spent_ns_ += time.count(); }
  std::chrono::nanoseconds spent() const { return std::chrono::nanoseconds(spent_ns_); }
  std::uint64_t sent_bytes() const { return sent_bytes_; }

 private:
  ReadExtents ReaderOf(const CheckpointStore::Name& name, NodeId node, const std::stop_token& stop);
  ReadExtents PatientReaderOf(const CheckpointStore::Name& name, NodeId node, const std::stop_token& stop);
  bool PostCharged(WorkerPool& pool, std::function<void()> job);

  Driver& driver_;
  Transport* const transport_;
  const bool is_enabled_;
  CheckpointStore store_;
  Arrivals<std::shared_ptr<Bytes>> replies_;
  std::atomic<std::uint64_t> requests_ = 0;
  std::atomic<std::int64_t> spent_ns_ = 0;
  std::atomic<std::uint64_t> sent_bytes_ = 0;
  std::atomic<bool> keeps_all_ = false;
  Mutex mutex_;
  std::set<CheckpointStore::Name> copying_ GUARDED_BY(mutex_);
  Deadline next_sweep_ GUARDED_BY(mutex_);
  std::stop_source stop_;
  WorkerPool copiers_;
  WorkerPool disk_workers_;  // Never wait for another node.
};

}  // namespace tine::engine
