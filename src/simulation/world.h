// Simulated time, and hosts that crash and pause on a network that loses, repeats, delays and cuts. The seed decides
// everything. What runs on the hosts is up to a subclass.
#pragma once

#include <functional>
#include <list>
#include <map>
#include <vector>

#include "base/ids.h"
#include "simulation/dice.h"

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
  bool Transmit(NodeId from, NodeId to, const Action& deliver);

  void SetWeather(const Weather& weather) { weather_ = weather; }
  void Crash(NodeId node, Duration down_for);
  virtual void Pause(NodeId node, Duration time);
  // Loses the messages for which `cut` holds.
  void Partition(Cut cut, Duration time);
  void CutOneWay(NodeId from, NodeId to, Duration time);
  void Isolate(NodeId node, Duration time);
  // Crashes, pauses or cuts off one of the first `nodes` hosts, for anything up to 16 s.
  void InjectFault(std::uint32_t nodes);
  Duration AnyFaultTime();

  Time now() const { return now_; }
  Dice& dice() { return dice_; }
  const Weather& weather() const { return weather_; }
  bool up(NodeId node) const { return host(node).up; }
  bool paused(NodeId node) const { return host(node).paused_until > now_; }
  // Rises at each crash.
  std::uint64_t life(NodeId node) const { return host(node).life; }
  // A digest of when every event so far took place.
  std::uint64_t trace() const { return trace_; }

 private:
  struct Host {
    bool up = true;
    std::uint64_t life = 0;
    Time paused_until{};
  };

  virtual void OnCrash(NodeId node) = 0;
  virtual void OnRestart(NodeId node) = 0;

  Host& host(NodeId node) { return hosts_[std::to_underlying(node)]; }
  const Host& host(NodeId node) const { return hosts_[std::to_underlying(node)]; }

  Dice dice_;
  Time now_{};
  std::uint64_t trace_ = 0;
  std::multimap<Time, Action> events_;
  std::vector<Host> hosts_;
  std::list<Cut> cuts_;
  Weather weather_;
};

}  // namespace tine::simulation
