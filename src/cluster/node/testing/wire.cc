#include "cluster/node/testing/wire.h"

namespace tine::simulation {

using namespace std::chrono_literals;

void Wire::Send(NodeId to, Channel channel, Bytes message) {
  if (to == self_) return Receive(self_, channel, message);
  if (directory_(to) == nullptr) return Hint(to, 2ms);
  const auto deliver = [=, this] {
    if (Wire* receiver = directory_(to)) receiver->Receive(self_, channel, message);
  };
  if (threads_.world().Transmit(self_, to, deliver, IsBulk(channel) ? Line::kBulk : Line::kControl)) return;
  Hint(to, kConnectionPatience);
  directory_(to)->Hint(self_, kConnectionPatience);
}

// A message that the network has lost stands for one that waits for a connection.
Contact Wire::ContactWith(NodeId node) {
  const auto heard = heard_.find(node);
  return {heard == heard_.end() ? Deadline::min() : heard->second, hints_due_.contains({node, kConnectionPatience})};
}

// Like TCP, it tries again each second.
void Wire::TestDial(NodeId node, Deadline deadline, std::function<void(Result<>)> done) {
  threads_.Start(self_, [=, this] {
    const World& world = threads_.world();
    for (threads_.Sleep(1ms); !Passed(deadline); threads_.Sleep(std::min<Duration>(1s, deadline - After(0s)))) {
      if (world.is_closed(node) || !world.Reaches(self_, node) || !world.Reaches(node, self_)) continue;
      if (directory_(node) == nullptr) return done(Fail(ErrorKind::kNotFound, "connection refused"));
      if (!world.paused(node)) return done({});
    }
    done(Fail(ErrorKind::kUnavailable, "{} cannot be dialled", ToString(node)));
  });
}

void Wire::Hint(NodeId peer, std::chrono::microseconds limit) {
  if (!hints_due_.emplace(peer, limit).second) return;
  threads_.Start(self_, [=, this] {
    threads_.Sleep(threads_.world().dice().Below(limit));
    hints_due_.erase({peer, limit});
    for (const LossHandler& handler : loss_handlers_) handler(peer);
  });
}

void Wire::Receive(NodeId from, Channel channel, const Bytes& message) {
  threads_.Start(self_, [=, this] {
    heard_[from] = After(0s);
    handlers_.at(channel)(from, message);
  });
}

}  // namespace tine::simulation
