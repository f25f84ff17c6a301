// A World whose nodes are real Schedulers, running ModelTasks. Who leads a run, and where its files and its input log
// are, is up to a subclass.
#pragma once

#include "base/simulation/world.h"
#include "compute/schedule/testing/simulated_node.h"

namespace tine::schedule::testing {

struct Job {
  ModelProgram program;
  RunTicket ticket;
  Forecast forecast;  // For each fork of that many children.
  // Set once a lead has the root's ending, and has read every blob that it names.
  std::optional<Ending> ending;
  Time ended_at{};
  int stalls = 0;
  std::map<TaskId, int> starts;
  std::map<TaskId, NodeId> finished_on;
  Duration computed{};  // By all attempts, lost ones too, if the job has checkpoints.
  int resumed = 0;      // Attempts that went on from a checkpoint.
  int parkings = 0;
  int checkpoints_sent = 0;
  std::uint64_t scouts = 0;
  // Bulk data: where each task last made some, and how often it has; and how much has moved for each task.
  std::map<TaskId, std::pair<NodeId, std::uint32_t>> made_on;
  std::map<TaskId, std::uint64_t> moved_bytes;
};

// A scheduler's own messages.
struct Talk {
  std::uint64_t messages_sent = 0;
  std::uint64_t bytes_sent = 0;
  std::set<NodeId> peers;  // In either direction.
};

struct Traffic {
  Talk talk;
  std::uint64_t messages_received = 0;
  std::uint64_t spare_blobs_sent = 0;
  std::map<Hash, int> copies_sent;
  BlobTraffic bulk;
};

class ComputeWorld : public simulation::World {
 public:
  // The other hosts come after the nodes, and have no Scheduler.
  ComputeWorld(std::uint64_t seed, std::uint32_t nodes, std::uint32_t slots, std::uint32_t other_hosts = 0);

  bool AllForgotten() const;
  void SetTimePerBlobSent(NodeId node, Duration time) { machine(node).time_per_blob = time; }
  // Tasks that take checkpoints then slow each other down, when more of them compute on a node than it has slots.
  void ShareCores() { shares_cores_ = true; }
  // Its tasks get so many times less processor time.
  void Slow(NodeId node, double factor) { machine(node).slowness = factor; }

  void SetCheckpointInterval(Duration interval) { checkpoint_interval_ = interval; }
  // They outlast a crash.
  ModelCheckpoints& checkpoints(NodeId node) { return machine(node).checkpoints; }

  // As if every node had so little memory. It starts them afresh, so it is for before the first job.
  void LimitWaitingRemakes(std::size_t most);

  void SetTaskBytes(NodeId node, std::uint64_t bytes) {  // Likewise.
    machine(node).task_bytes = bytes;
    OnRestart(node);
  }
  // Every attempt on that node fails so.
  void MakeUnfit(NodeId node, ErrorCode why) { machine(node).unfit = why; }

  std::uint64_t Below(std::uint64_t bound) { return dice().Below(bound); }
  std::uint32_t node_count() const { return static_cast<std::uint32_t>(machines_.size()); }
  std::uint32_t slots() const { return slots_; }
  SimulatedNode& node(NodeId id) { return *machine(id).node; }
  Traffic& traffic(NodeId node) { return machine(node).traffic; }
  std::size_t most_attempts_on_a_node() const { return most_attempts_; }

 protected:
  void OnCrash(NodeId node) override { machine(node).node.reset(); }
  void OnRestart(NodeId node) override { machine(node).node = std::make_unique<SimulatedNode>(*this, node, slots_); }

  std::map<RunId, Job> jobs_;

 private:
  friend SimulatedNode;

  struct Machine {
    std::unique_ptr<SimulatedNode> node;  // Null while down.
    std::uint64_t task_bytes = UINT64_MAX;
    std::optional<ErrorCode> unfit;
    double slowness = 1;
    Duration time_per_blob{};
    Time link_busy_until{};
    Time bulk_busy_until{};
    Traffic traffic;
    ModelCheckpoints checkpoints;
  };

  virtual void OnRootEnded(NodeId lead, const RootEnded& ended) = 0;
  // Whether a node that is up has started far enough to take messages.
  virtual bool IsListening(NodeId /*node*/) { return true; }
  virtual void OnLeadDoubted(NodeId /*doubter*/, const RunTicket& /*ticket*/) {}
  virtual void OnTaskEnded(NodeId /*node*/, RunId /*run*/, const Finished& /*finished*/) {}
  virtual bool MayBePacked(NodeId /*node*/, RunId /*run*/, const Ref& /*ref*/) { return false; }
  // Calls `then` later, on that node, if it finds the blob.
  virtual void Unpack(NodeId /*node*/, const LoadPacked& /*load*/, std::function<void(const Bytes&)> /*then*/) {}
  // These two call `then` later, on that node, unless it crashes first.
  virtual void Load(NodeId node, const LoadSaved& load, std::function<void(Result<Bytes>)> then) = 0;
  virtual void ReadClock(NodeId node, const RunTicket& ticket, const ClockReading& reading,
                         std::function<void(Result<Duration>)> then) = 0;

  void Carry(NodeId from, NodeId to, simulation::Line line, const std::function<void(SimulatedNode&)>& deliver);
  // How long until the blob has left.
  Duration QueueBlob(NodeId from);
  // How long until that much bulk data has come.
  Duration MoveBulk(NodeId from, NodeId to, std::uint64_t size_bytes);
  bool SandboxFails() { return dice().Chance(weather().sandbox_failure); }
  Duration Slowed(NodeId node, Duration time) {
    return std::chrono::duration_cast<Duration>(time * machine(node).slowness);
  }
  Job& job(RunId run) { return jobs_.at(run); }
  Machine& machine(NodeId node) {
    return IsTransient(node) ? transient_machines_[node] : machines_[std::to_underlying(node)];
  }

  std::uint32_t slots_;
  std::vector<Machine> machines_;
  std::map<NodeId, Machine> transient_machines_;
  bool shares_cores_ = false;
  std::size_t most_attempts_ = 0;
  Duration checkpoint_interval_ = std::chrono::milliseconds(200);
  std::size_t most_waiting_remakes_ = SIZE_MAX;
};

}  // namespace tine::schedule::testing
