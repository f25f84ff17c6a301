#pragma once

#include "base/worker_pool.h"
#include "compute/engine/engine.h"
#include "compute/engine/site.h"
#include "compute/engine/wire.h"
#include "compute/schedule/effects.h"

namespace tine::engine {

class Driver;

// Moves blobs between the cache, other nodes and the saved store, on threads of its own so that neither the scheduler
// nor the transport ever waits for a disk.
class Transfers {
 public:
  Transfers(Driver& driver, const Engine::Options& options, Transport* transport);
  void Stop();

  void SendBlobs(const std::shared_ptr<Site>& site, NodeId to, std::span<const Hash> hashes);
  void SendSpares(std::shared_ptr<Site> site, schedule::SendSpares send);
  void StoreSpares(std::shared_ptr<Site> site, std::vector<Bytes> blobs);
  void LoadSaved(std::shared_ptr<Site> site, const schedule::LoadSaved& load);
  void LoadPacked(std::shared_ptr<Site> site, std::weak_ptr<SavedTasks> saved, const Ref& ref);
  void RequestFold(const Site& site, const FoldRequest& request) {
    Ship(request.shares.front().node, {site.run, request});
  }
  // Here, and on the nodes that it names.
  void Retire(const Site& site, const Retirement& retirement);
  // Of blobs, for all runs.
  std::uint64_t sent_bytes() const { return sent_bytes_; }

 private:
  void ShipBlobs(Site& site, NodeId to, std::span<const Hash> hashes, const std::optional<Hash>& head = std::nullopt);
  void OnCargo(NodeId from, ByteView bytes);
  void On(NodeId from, const std::shared_ptr<Site>& site, const BlobCargo& cargo);
  void On(NodeId from, const std::shared_ptr<Site>& site, const FoldRequest& request);
  void On(NodeId from, const std::shared_ptr<Site>& site, const FoldReply& reply);
  void On(NodeId, const std::shared_ptr<Site>& site, const Retirement& retirement) { Retire(*site, retirement); }
  void On(NodeId from, const std::shared_ptr<Site>& site, const Lacking& lacking);
  void Ship(NodeId to, const Cargo& cargo) { transport_->Send(to, Channel::kBlobs, ToWire(cargo)); }

  Driver& driver_;
  Transport* transport_;
  std::atomic<std::uint64_t> sent_bytes_ = 0;
  WorkerPool copiers_;       // Never wait for another node.
  WorkerPool unspillers_;    // Send what is on disk, so that what is in memory does not wait for that.
  WorkerPool disk_readers_;  // Every node of a run looks in its own vault first, so these are few.
  WorkerPool loaders_;
  WorkerPool folders_;
  WorkerPool unpackers_{/*max_threads=*/4, /*max_queued=*/4096};  // One that is dropped is asked for again.
};

}  // namespace tine::engine
