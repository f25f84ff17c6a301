#pragma once

#include <memory>
#include <mutex>
#include <vector>

#include "net/transport.h"

namespace tine {

// Transports for the tests of several nodes in one process. Each node's handlers run on one thread of its own.
class MemoryNetwork {
 public:
  // What a node is doing, as far as the others can tell.
  enum class State {
    kUp,
    kPaused,  // What is sent to it waits. All nodes begin so, until their handlers are registered.
    kDead,    // What it sends and is sent is lost, with a hint to the others. Set waits for its running handler.
  };

  explicit MemoryNetwork(std::size_t nodes);
  ~MemoryNetwork();

  Transport& transport(NodeId node);
  void Set(NodeId node, State state);

 private:
  class Endpoint;

  std::mutex mutex_;
  std::vector<std::unique_ptr<Endpoint>> endpoints_;
};

}  // namespace tine
