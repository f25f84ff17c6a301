#pragma once

#include "base/simulation/threads.h"
#include "net/transport.h"

namespace tine::simulation {

// One life of a node's Transport. It is worse than the real one, in that it also repeats and reorders.
class Wire : public Transport {
 public:
  // How long the real transport takes to give up on a connection.
  static constexpr std::chrono::seconds kConnectionPatience{8};
  // Null while that node is not listening.
  using Directory = std::function<Wire*(NodeId)>;

  Wire(Threads& threads, NodeId self, Directory directory)
      : threads_(threads), self_(self), directory_(std::move(directory)) {}

  NodeId self() const override { return self_; }
  TimeoutScale timeout_scale() const override { return timeout_scale_; }
  Contact ContactWith(NodeId node) override;
  void Listen(Channel channel, Handler handler) override { handlers_[channel] = std::move(handler); }
  void OnLoss(LossHandler handler) override { loss_handlers_.push_back(std::move(handler)); }
  void Send(NodeId to, Channel channel, Bytes message) override;
  void TestDial(NodeId node, Deadline deadline, std::function<void(Result<>)> done) override;

  // Tells this node, before `limit` has passed, that messages to or from `peer` were lost.
  void Hint(NodeId peer, std::chrono::microseconds limit);

 private:
  void Receive(NodeId from, Channel channel, const Bytes& message);

  Threads& threads_;
  const NodeId self_;
  const Directory directory_;
  TimeoutScale timeout_scale_;
  std::map<NodeId, Deadline> heard_;
  std::map<Channel, Handler> handlers_;
  std::vector<LossHandler> loss_handlers_;
  std::set<std::pair<NodeId, std::chrono::microseconds>> hints_due_;
};

}  // namespace tine::simulation
