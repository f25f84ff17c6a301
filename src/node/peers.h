#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <thread>

#include "base/wakeup.h"
#include "catalog/courier.h"
#include "catalog/silence.h"
#include "net/rpc.h"

namespace tine {

// The other nodes, as the catalog sees them: which are alive, and how to ask them things. Thread-safe.
class Peers {
 public:
  // Runs on a thread of the transport, and must not wait. The reply is encoded.
  using Handler = std::function<void(PeerRequest request, Rpc::Reply reply)>;
  using Gathered = std::function<void(std::vector<Bytes> replies)>;
  using Temper = SilenceDetector::Temper;

  Peers(Transport& transport, ClusterView view, Handler handler);

  NodeId self() const { return self_; }
  std::shared_ptr<const ClusterView> view() const;
  // All but who is silent, which it finds out by itself.
  void SetView(ClusterView view);

  // Calls `done`, which must not wait, with what Courier::Exchange would return. `nodes` is not empty.
  void Scatter(std::span<const NodeId> nodes, const PeerRequest& request, Gathered done,
               Temper temper = Temper::kPatient);
  // For a hint, whose reply does not matter.
  void Tell(std::span<const NodeId> nodes, const PeerRequest& request);
  // Fails every request, now and from now on.
  void Cancel();

 private:
  Rpc::Handler Decoding();
  // Gives a callback that passes on to `done` the reply or, if that comes first, the news that `node` is silent.
  Rpc::Callback UnlessSilent(NodeId node, Deadline due, Temper temper, Rpc::Callback done);
  void WatchForSilence(const std::stop_token& stop);

  const NodeId self_;
  const Handler handler_;
  mutable std::mutex mutex_;
  std::shared_ptr<const ClusterView> view_;
  SilenceDetector silence_;
  std::map<SilenceDetector::Request, std::pair<NodeId, Rpc::Callback>> watched_;
  bool watching_ = false;
  Wakeup wakeup_;

  Rpc control_;
  Rpc bulk_;
  std::jthread watcher_;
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

 private:
  struct Mailbox;

  std::vector<Bytes> Exchange(std::span<const NodeId> nodes, PeerRequest request) override;
  std::shared_ptr<Mailbox> Send(std::span<const NodeId> nodes, const PeerRequest& request);
  std::vector<Bytes> Await(const std::shared_ptr<Mailbox>& mailbox);

  Peers& peers_;
  const std::stop_token stop_;
};

}  // namespace tine
