// Threads that take turns on one real thread, in an order that the World's dice choose, and that sleep in its time.
// system_calls.cc puts them under std::thread, std::mutex and the rest, so that shipped code runs on them unchanged.
#pragma once

#include <boost/context/fiber.hpp>
#include <deque>
#include <optional>
#include <unordered_map>

#include "base/simulation/world.h"

namespace tine::simulation {

// The threads of a node that crashes are never resumed, and what they own is never freed. So a process has one of these
// in its life, and ends without destroying it.
class Threads {
 public:
  struct Thread {
    NodeId node{};
    std::uint64_t life = 0;
    unsigned locks_held = 0;
    bool ended = false;

    boost::context::fiber self;       // While it is not running.
    boost::context::fiber scheduler;  // While it is.
    const void* awaited = nullptr;
    std::uint64_t resumptions = 0;  // A wake-up that was planned before the latest is void.
  };

  explicit Threads(World& world);
  // Null outside a simulation.
  static Threads* instance() { return instance_; }

  World& world() const { return world_; }
  // Null in an action of the World's, which must not wait.
  Thread* current() const { return current_; }

  Thread& Start(NodeId node, World::Action body);
  // Until Wake is called with `key`, or else until the limit, and then it returns false. A thread wakes its own address
  // when it ends.
  bool Await(const void* key, std::optional<Duration> limit = {});
  void Wake(const void* key, std::size_t most = SIZE_MAX);
  void Sleep(Duration time) { Await(nullptr, time); }
  // Now and then lets others run first, as a preemptive scheduler might.
  void MaybeYield();

  // How far the node's wall clock is ahead of the truth.
  Duration& skew(NodeId node) { return skews_[node]; }

 private:
  struct PooledStack;

  void ResumeAfter(Duration delay, Thread& thread);

  static inline Threads* instance_ = nullptr;

  World& world_;
  Thread* current_ = nullptr;
  std::deque<Thread> threads_;
  std::unordered_map<const void*, std::vector<Thread*>> waiting_;
  std::vector<boost::context::stack_context> spare_stacks_;
  std::map<NodeId, Duration> skews_;
};

}  // namespace tine::simulation
