// How a node and the accountant reach each other, so that the accountant needs no connection to every busy node. Nodes
// fall into 32 groups by id, and the highest standing node of each passes its group's messages on. It keeps nothing,
// so one that is lost costs only a message. See journal/one-queue.md.
#pragma once

#include "compute/schedule/link.h"

namespace tine::schedule {

// The live standing node with the highest id.
NodeId FindAccountant(const Node& node);

// The node through which `far_end` and the accountant talk. It is the accountant if they do so directly. Each has a
// second, for when its first gives no answer.
NodeId FindRelay(const Node& node, NodeId far_end, bool second);

// Which of its two relays a node uses.
class RelayChoice {
 public:
  // It is about to ask the accountant.
  NodeId Next(const Node& node);
  void OnAnswer() { unanswered_since_.reset(); }

 private:
  std::optional<Time> unanswered_since_;
  Time uses_second_until_ = Time::min();
};

}  // namespace tine::schedule
