// Simulated time, and hosts that crash and pause on a network that loses, repeats, delays and cuts. The seed decides
// everything. What runs on the hosts is up to a subclass.
#pragma once

#include <deque>
#include <functional>
#include <list>
#include <map>
#include <set>
#include <vector>

#include "base/ids.h"
#include "base/simulation/dice.h"
#include "base/transient.h"

namespace tine::simulation {

using Duration = std::chrono::nanoseconds;
using Time = Duration;  // Since the start.

// Chances, for each message or each step of a task.
struct Weather {
  double loss = 0;
  double duplication = 0;
  double long_delay = 0;  // Up to two seconds.
  double sandbox_failure = 0;
};

// Longer than any simulation.
inline constexpr Duration kForever = std::chrono::hours(1000);

// Two nodes keep a connection of each of the first two kinds, to the port of whichever was dialled. etcd has its own.
enum class Line : std::uint8_t { kControl, kBulk, kEtcd };

// What is wrong with a host's disk, whatever is on it.
struct DiskTrouble {
  Time until{};
  Duration delay{};         // Of each sync. A disk hangs if this outlasts the trouble.
  bool everywhere = false;  // Reads and writes are as bad as syncs.
  bool fails = false;       // With EIO, after the delay.
};

class World {
 public:
  using Action = std::function<void()>;
  using Cut = std::function<bool(NodeId from, NodeId to)>;

  World(std::uint64_t seed, std::uint32_t hosts) : dice_(seed), hosts_(hosts) {}
  virtual ~World() = default;

  // Returns whether the condition came true within `limit`.
  bool RunUntil(const std::function<bool()>& condition, Duration limit);
  void RunFor(Duration time);

  void At(Duration delay, Action action);
  // Put off while the node is paused, and dropped if it crashes first.
  void AtNode(NodeId node, Duration delay, Action action);
  // False if the network loses it at once. It may reach a later life of `to` than it was meant for.
  bool Transmit(NodeId from, NodeId to, const Action& deliver, Line line = Line::kControl);
  // Whether no cut is in the way.
  bool Reaches(NodeId from, NodeId to) const;

  void SetWeather(const Weather& weather) { weather_ = weather; }
  void Crash(NodeId node, Duration down_for);
  // It never comes back, even if it was about to.
  void Destroy(NodeId node);
  virtual void Pause(NodeId node, Duration time);
  // Loses the messages for which `cut` holds.
  void Partition(Cut cut, Duration time);
  void CutOneWay(NodeId from, NodeId to, Duration time);
  void Isolate(NodeId node, Duration time);
  // A firewall drops all that is sent to the node's port. It can still dial, and be answered on that connection.
  void ClosePort(NodeId node, Duration time);
  void Afflict(NodeId node, const DiskTrouble& trouble) { disk_troubles_[node] = trouble; }
  // From now on the first `nodes` hosts share one processor, on which each step of theirs takes that long, in the order
  // of coming. So what they do about being slow makes them slower. With 0, steps take no time, as at first.
  void ShareProcessor(std::uint32_t nodes, Duration step) { processor_.nodes = nodes, processor_.step = step; }
  // Crashes, pauses or cuts off one of the first `nodes` hosts, for anything up to 16 s.
  void InjectFault(std::uint32_t nodes);
  Duration AnyFaultTime();

  Time now() const { return now_; }
  Dice& dice() { return dice_; }
  const Weather& weather() const { return weather_; }
  bool up(NodeId node) const { return host(node).up; }
  bool paused(NodeId node) const { return host(node).paused_until > now_; }
  bool is_closed(NodeId node) const { return closed_ports_.contains(node) && closed_ports_.at(node).until > now_; }
  // Null while its disk is well.
  const DiskTrouble* disk_trouble(NodeId node) const;
  // Rises at each crash.
  std::uint64_t life(NodeId node) const { return host(node).life; }
  // Including those that were lost.
  std::uint64_t messages_sent() const { return messages_sent_; }
  // That the hosts which share the processor have taken.
  std::uint64_t steps() const { return processor_.steps; }
  // A digest of when every event so far took place.
  std::uint64_t trace() const { return trace_; }

 private:
  struct Host {
    bool up = true;
    std::uint64_t life = 0;
    Time paused_until{};
  };

  struct ClosedPort {
    Time until{};
    std::map<std::pair<NodeId, Line>, Time> dialled;  // The node's connections, and when each was last used.
  };

  struct Processor {
    std::uint32_t nodes = 0;
    Duration step{};
    std::uint64_t steps = 0;
    std::deque<Action> queue;  // The first is being served.
  };

  virtual void OnCrash(NodeId node) = 0;
  virtual void OnRestart(NodeId node) = 0;

  void Execute(NodeId node, Action action);
  void ServeNextStep();
  bool PassesFirewalls(NodeId from, NodeId to, Line line);

  Host& host(NodeId node) { return IsTransient(node) ? transient_hosts_[node] : hosts_[std::to_underlying(node)]; }
  const Host& host(NodeId node) const {
    return IsTransient(node) ? transient_hosts_[node] : hosts_[std::to_underlying(node)];
  }

  Dice dice_;
  Time now_{};
  std::uint64_t trace_ = 0;
  std::uint64_t messages_sent_ = 0;
  std::multimap<Time, Action> events_;
  std::vector<Host> hosts_;
  mutable std::map<NodeId, Host> transient_hosts_;  // One is there as soon as it is named.
  std::set<NodeId> gone_;
  std::list<Cut> cuts_;
  std::map<NodeId, ClosedPort> closed_ports_;
  std::map<NodeId, DiskTrouble> disk_troubles_;
  Weather weather_;
  Processor processor_;
};

}  // namespace tine::simulation
