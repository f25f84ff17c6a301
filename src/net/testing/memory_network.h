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
    kCut,     // What it sends and is sent is lost, with no hint.
    kDead,    // Lost likewise, but with a hint to the others. When Set returns, none of its handlers is running.
  };

  explicit MemoryNetwork(std::size_t nodes);
  ~MemoryNetwork();

  Transport& transport(NodeId node);
  void Set(NodeId node, State state);
  // Makes it dead, forgets its handlers, and leaves it paused: ready for a new process.
  void Reset(NodeId node);

 private:
  class Endpoint;

  std::mutex mutex_;
  std::vector<std::unique_ptr<Endpoint>> endpoints_;
};

}  // namespace tine
