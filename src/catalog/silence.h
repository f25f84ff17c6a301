#pragma once

#include <chrono>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "base/ids.h"

namespace tine {

// Tells a node that is paused or cut off from one whose disk is slow, in about a second, where its lease would take
// five. A request that is late is followed by a ping, and is given up if the ping is late too. Being wrong costs only a
// copy on another node, or a retry. Not thread-safe.
class SilenceDetector {
 public:
  using Time = std::chrono::steady_clock::time_point;
  enum class Request : std::uint64_t {};
  // A person is waiting for a hasty request, and another node would do as well. It is given up sooner, unless some
  // node is silent already: then the trouble may be here.
  enum class Temper : std::uint8_t { kPatient, kHasty };

  struct Due {
    std::vector<NodeId> pings;  // Each is to end with OnPingEnded.
    std::vector<Request> given_up;
  };

  // For a request that the node may hold on purpose, `due` is when that time ends; otherwise it is now.
  Request OnSent(NodeId node, Time due, Temper temper = Temper::kPatient);
  // It may have been given up.
  void OnReplied(Request request) { pending_.erase(request); }
  void OnPingEnded(NodeId node, bool answered, Time now);
  // Call it several times a second, unless idle().
  Due Tick(Time now);
  bool idle() const { return pending_.empty() && silent_until_.empty() && to_measure_.empty(); }
  // Those on which a request was lately given up. They are pinged until they answer, so that others need not wait to
  // find out the same.
  std::set<NodeId> silent() const;

 private:
  struct Pending {
    NodeId node;
    Time due;
    Temper temper;
  };
  struct Pulse {
    std::optional<Time> pinged;
    Time next_probe;
    Time::duration round_trip{};  // The last. A node that is always this slow is given longer.
  };

  std::uint64_t requests_ = 0;
  std::map<Request, Pending> pending_;
  std::map<NodeId, Pulse> pulses_;
  std::map<NodeId, Time> silent_until_;
  std::vector<NodeId> to_measure_;  // Their round trips, again.
};

}  // namespace tine
