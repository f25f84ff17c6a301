// A cluster of real Schedulers on a simulated network and clock, with a stand-in for the catalog that replaces leads.
// The seed decides everything.
#pragma once

#include <random>
#include <set>

#include "schedule/testing/simulated_node.h"

namespace tine::schedule::testing {

// Chances, for each message or each step of a task.
struct Weather {
  double loss = 0;
  double duplication = 0;
  double long_delay = 0;  // Up to two seconds.
  double sandbox_failure = 0;
};

struct Job {
  ModelProgram program;
  RunTicket ticket;
  // Set once a lead has the root's ending, and has read every blob that it names.
  std::optional<Ending> ending;
  Time ended_at{};
  std::map<TaskId, int> starts;
  std::map<TaskId, NodeId> finished_on;
};

struct Traffic {
  std::uint64_t messages_received = 0;
  std::map<Hash, int> copies_sent;
};

class Simulation {
 public:
  Simulation(std::uint64_t seed, std::uint32_t nodes, std::uint32_t slots);

  const Job& Submit(ModelProgram program, NodeId lead, std::string user = "ann");
  // Returns whether the condition came true within `limit`.
  bool RunUntil(const std::function<bool()>& condition, Duration limit);
  void RunFor(Duration time);
  bool AllEnded() const;
  bool AllForgotten() const;

  // A node that is down or paused for two seconds loses its membership and its leads.
  void SetWeather(const Weather& weather) { weather_ = weather; }
  void Crash(NodeId node, Duration down_for);
  void Pause(NodeId node, Duration time);
  void CutOneWay(NodeId from, NodeId to, Duration time);
  void SetTimePerBlobSent(NodeId node, Duration time) { host(node).time_per_blob = time; }
  void Slow(NodeId node, int factor) { host(node).slowness = factor; }

  Time now() const { return now_; }
  std::uint64_t Below(std::uint64_t bound) { return random_() % bound; }
  Traffic& traffic(NodeId node) { return host(node).traffic; }
  std::size_t most_attempts_on_a_node() const { return most_attempts_; }

 private:
  friend SimulatedNode;

  struct Host {
    std::unique_ptr<SimulatedNode> node;  // Null while down.
    std::uint64_t incarnation = 0;
    Time paused_until{};
    int slowness = 1;
    Duration time_per_blob{};
    Time link_busy_until{};
    Traffic traffic;
  };

  void At(Duration delay, std::function<void()> action);
  // Put off while the node is paused, and dropped if it crashes first.
  void AtNode(NodeId node, Duration delay, std::function<void()> action);
  void Transmit(NodeId from, NodeId to, const std::function<void(SimulatedNode&)>& deliver);
  void OnRootEnded(SimulatedNode& lead, const RootEnded& ended);
  void ReadOutputs(SimulatedNode& lead, const RootEnded& ended, std::vector<Ref> unread);
  // How long until the blob has left.
  Duration QueueBlob(NodeId from);
  bool SandboxFails() { return Chance(weather_.sandbox_failure); }
  int slowness(NodeId node) { return host(node).slowness; }
  Job& job(RunId run) { return jobs_.at(run); }

  Host& host(NodeId node) { return hosts_[std::to_underlying(node)]; }
  bool Chance(double chance) { return chance > 0 && static_cast<double>(Below(1'000'000)) < chance * 1e6; }
  void Lead(const Job& job);
  void ReplaceLeads(NodeId node);
  void PublishMembers();
  std::vector<NodeId> Members();

  std::mt19937_64 random_;
  std::uint32_t slots_;
  Time now_{};
  std::multimap<Time, std::function<void()>> events_;
  std::vector<Host> hosts_;
  std::map<RunId, Job> jobs_;
  std::multiset<std::pair<NodeId, NodeId>> cuts_;
  Weather weather_;
  std::size_t most_attempts_ = 0;
};

}  // namespace tine::schedule::testing
