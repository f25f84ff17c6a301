#pragma once

#include <functional>
#include <memory>

#include "base/mutex.h"
#include "cluster/catalog/courier.h"
#include "cluster/health/monitor.h"
#include "net/rpc.h"

namespace tine {

// How long a node that seems healthy may take over the request.
std::chrono::seconds Patience(const PeerRequest& request);

// The other nodes, as the catalog sees them: which are alive, and how to ask them things. Thread-safe.
class Peers {
 public:
  // Runs on a thread of the transport, and must not wait. The reply is encoded.
  using Handler = std::function<void(PeerRequest request, Rpc::Reply reply)>;
  using Gathered = std::function<void(std::vector<Bytes> replies)>;
  using Temper = health::Judge::Temper;

  Peers(Transport& transport, health::Monitor& health, ClusterView view, Handler handler);

  NodeId self() const { return self_; }
  std::shared_ptr<const ClusterView> view() const;
  // All but who is silent.
  void SetView(ClusterView view);
  void SetSilent(std::set<NodeId> silent);
  health::Monitor& health() const { return health_; }

  // Calls `done`, which must not wait, with what Courier::Exchange would return. `nodes` is not empty.
  void Scatter(std::span<const NodeId> nodes, const PeerRequest& request, Gathered done,
               Temper temper = Temper::kPatient);
  // For a hint, whose reply does not matter.
  void Tell(std::span<const NodeId> nodes, const PeerRequest& request);
  // Fails every request, now and from now on.
  void Cancel();

 private:
  Rpc::Handler Decoding();

  const NodeId self_;
  const Handler handler_;
  health::Monitor& health_;
  mutable Mutex mutex_;
  std::shared_ptr<const ClusterView> view_ GUARDED_BY(mutex_);

  Rpc control_;
  Rpc bulk_;
};

// A node's Courier. Once `stop` is requested, every reply is kCancelled.
class Errand : public Courier {
 public:
  explicit Errand(Peers& peers, std::stop_token stop = {}) : peers_(peers), stop_(std::move(stop)) {}
  std::unique_ptr<Courier> Clone() const override { return std::make_unique<Errand>(peers_, stop_); }

  // Asks each node something of its own, all at once.
  template <class Request>
  std::map<NodeId, Result<typename Request::Reply>> AskEach(std::map<NodeId, Request> requests) {
    std::map<NodeId, std::shared_ptr<Mailbox>> sent;
    for (auto& [node, request] : requests) sent[node] = Send({&node, 1}, std::move(request));
    std::map<NodeId, Result<typename Request::Reply>> replies;
    for (const auto& [node, mailbox] : sent) replies[node] = DecodeReply<typename Request::Reply>(Await(mailbox)[0]);
    return replies;
  }

  Result<GetBlobs::Reply> AskAcrossCut(NodeId holder, GetBlobs request) override;

 private:
  struct Mailbox;

  std::optional<NodeId> FindGoBetween(NodeId holder);
  std::vector<Bytes> Exchange(std::span<const NodeId> nodes, PeerRequest request) override;
  std::shared_ptr<Mailbox> Send(std::span<const NodeId> nodes, const PeerRequest& request);
  std::vector<Bytes> Await(const std::shared_ptr<Mailbox>& mailbox);

  Peers& peers_;
  const std::stop_token stop_;
};

// The nodes through which to try for `holder`; others at each call. Fewer if many are silent: the cluster may be
// swamped, and each is a handshake.
std::vector<NodeId> ChooseGoBetweens(const ClusterView& view, NodeId self, NodeId holder);

}  // namespace tine
