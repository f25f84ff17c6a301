#include "net/testing/memory_network.h"

#include <condition_variable>
#include <deque>
#include <map>
#include <thread>

namespace tine {

// All but its handlers is guarded by the network's mutex.
class MemoryNetwork::Endpoint final : public Transport {
 public:
  Endpoint(MemoryNetwork& network, NodeId id)
      : network_(network), id_(id), thread_([this](const std::stop_token& stop) { Run(stop); }) {}

  NodeId self() const override { return id_; }
  void Listen(Channel channel, Handler handler) override { handlers_[channel] = std::move(handler); }
  void OnLoss(LossHandler handler) override { loss_handlers_.push_back(std::move(handler)); }

  void Send(NodeId to, Channel channel, Bytes message) override {
    if (std::to_underlying(to) >= network_.endpoints_.size()) return;
    const std::lock_guard lock(network_.mutex_);
    Endpoint& peer = *network_.endpoints_.at(std::to_underlying(to));
    if (peer.state_ == State::kDead) return HintLocked(to);
    if (!connected()) return;
    peer.PostLocked([&peer, from = id_, channel, message = std::move(message)]() mutable {
      if (peer.handlers_.contains(channel)) peer.handlers_.at(channel)(from, std::move(message));
    });
  }

  void Set(State state) {
    std::unique_lock lock(network_.mutex_);
    state_ = state;
    changed_.notify_all();
    if (state != State::kDead) return;
    inbox_.clear();
    for (const auto& peer : network_.endpoints_) peer->HintLocked(id_);
    changed_.wait(lock, [&] { return !handling_; });
  }

  void Stop() { thread_ = {}; }

 private:
  bool connected() const { return state_ != State::kDead; }

  void HintLocked(NodeId peer) {
    PostLocked([this, peer] {
      for (const LossHandler& handler : loss_handlers_) handler(peer);
    });
  }

  void PostLocked(std::function<void()> work) {
    if (connected()) inbox_.push_back(std::move(work));
    changed_.notify_all();
  }

  void Run(const std::stop_token& stop) {
    std::unique_lock lock(network_.mutex_);
    while (changed_.wait(lock, stop, [&] { return state_ == State::kUp && !inbox_.empty(); }) &&
           !stop.stop_requested()) {
      const std::function<void()> work = std::move(inbox_.front());
      inbox_.pop_front();
      handling_ = true;
      lock.unlock();
      work();
      lock.lock();
      handling_ = false;
      changed_.notify_all();
    }
  }

  MemoryNetwork& network_;
  const NodeId id_;
  std::map<Channel, Handler> handlers_;
  std::vector<LossHandler> loss_handlers_;
  State state_ = State::kPaused;
  bool handling_ = false;
  std::deque<std::function<void()>> inbox_;
  std::condition_variable_any changed_;
  std::jthread thread_;
};

MemoryNetwork::MemoryNetwork(std::size_t nodes) {
  for (std::uint32_t i = 0; i < nodes; ++i) endpoints_.push_back(std::make_unique<Endpoint>(*this, NodeId{i}));
}

MemoryNetwork::~MemoryNetwork() {
  for (const auto& endpoint : endpoints_) endpoint->Stop();
}

Transport& MemoryNetwork::transport(NodeId node) { return *endpoints_.at(std::to_underlying(node)); }

void MemoryNetwork::Set(NodeId node, State state) { endpoints_.at(std::to_underlying(node))->Set(state); }

}  // namespace tine
