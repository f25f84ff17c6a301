#pragma once

#include "base/simulation/disk.h"
#include "cluster/node/testing/simulated_process.h"
#include "cluster/node/testing/transient_process.h"
#include "compute/schedule/testing/compute_world.h"

namespace tine::simulation {

// Whole nodes as they are shipped, threads and vaults and all, but for their sockets, their sandboxes and the etcd
// program. Like Threads, it is never destroyed.
class SimulatedCluster : public schedule::testing::ComputeWorld {
 public:
  // With which the site's etcd is founded.
  static constexpr const char* kSiteToken = "the site's";

  SimulatedCluster(std::uint64_t seed, std::uint32_t nodes, std::uint32_t slots, const std::filesystem::path& folder);

  // Both are for before time begins. Without the first, the site runs etcd, on a host that never loses anything.
  void RunEtcdOnNodes() { has_site_etcd_ = false; }
  // The last nodes are not in the configuration, and start when they are added to it.
  void KeepSpares(std::uint32_t count);

  // It starts at once, and with an empty disk after each crash. It is the only node of its pool.
  NodeId AddTransient();
  // Null until it has joined.
  TransientProcess* transient(NodeId node) { return transients_.at(node); }

  // From now on each ModelClient's job is kept as a file, and its inputs in groups.
  void MakeJobsLarge() { has_large_jobs_ = true; }
  bool has_large_jobs() const { return has_large_jobs_; }
  // For a scenario that stages NX7: it is then no breach to give up a result that a holder wrote in seeking proof.
  void AllowLostProposals() { may_lose_proposals_ = true; }

  static HostPort AddressOf(NodeId node) { return {ToString(node), 7000}; }
  bool has_site_etcd() const { return has_site_etcd_; }
  SimulatedEtcd& etcd() { return etcd_; }
  NodeId etcd_host() const { return NodeId{node_count()}; }
  NodeId client_host() const { return NodeId{node_count() + 1}; }
  // Of those that the administrator knows of.
  NodeId AnyNode();
  Threads& threads() { return threads_; }
  Disk& disk(NodeId node) { return disks_[std::to_underlying(node)]; }
  // Null until the node has started.
  SimulatedProcess* process(NodeId node) { return processes_[std::to_underlying(node)]; }
  Roles* roles(NodeId node);
  // A new, empty folder, on none of the disks.
  std::filesystem::path ScratchFolder() { return folder_ / fmt::format("scratch-{}", scratch_folders_++); }

  // What the run's tasks do.
  void Define(RunId run, schedule::testing::ModelProgram program);
  int CountStartsOfChildren(RunId run) const;
  bool HasEnded(RunId run, const TaskId& task) const { return jobs_.at(run).finished_on.contains(task); }
  // Whether the cluster has fewer than three nodes, or some node may think so.
  bool is_small() const { return fewest_nodes_ < kCopies; }
  // From the start. A run that began in a small cluster gets the rest by repair.
  std::size_t CopiesDue(RunId run) const;
  bool HaveEarlyRunsBeenCopied() const;
  // Every node has taken up a configuration of three or more.
  void OnGrown() { fewest_nodes_ = kCopies; }
  // A UserRequest and its reply, encoded. Like a real client, it waits for as long as the node shows signs of life.
  Result<Bytes> Ask(NodeId node, const Bytes& request, const std::string& user = "ann") {
    return Ask(node, request, User{user});
  }
  Result<Bytes> Ask(NodeId node, const Bytes& request, const User& user);
  // The administrator's copy, from which a node starts unless it has saved one of its own.
  ClusterConfig& config() { return config_; }
  // That, or a later one that a running node has. The nodes move seats by themselves.
  const ClusterConfig& latest_config() const;
  // As they now are in etcd.
  const std::map<RunId, RunEntry>& entries() const { return entries_; }
  // Whether etcd has ever lost a write to one of those.
  bool has_forgotten() const { return !forgotten_.empty(); }
  // That of the run's first entry in etcd, which may be one that a holder has put back.
  etcd::Era EraOfAcceptance(RunId run) const { return accepted_in_.at(run); }
  // By the census that was last written.
  bool may_have_lost_runs() const { return census_ && census_->may_have_lost_runs(); }
  bool was_restored_while_two_were_leaving() const { return was_restored_while_two_were_leaving_; }
  // Whether the census that was last written waits for it.
  bool IsAwaited(NodeId node) const { return !census_ || std::ranges::count(census_->unheard, node) > 0; }

  // Whether the leads of both epochs finished the run, and with the same bytes.
  bool HaveSameAnswer(RunId run, Epoch one, Epoch other) const;

  // The first broken promise ends the simulation.
  void Breach(std::string what);
  const std::optional<std::string>& breach() const { return breach_; }

 private:
  void OnCrash(NodeId node) override;
  void OnRestart(NodeId node) override;
  void OnRootEnded(NodeId lead, const schedule::RootEnded& ended) override;
  bool IsListening(NodeId node) override { return WireOf(node) != nullptr; }
  void OnTaskEnded(NodeId node, RunId run, const schedule::Finished& finished) override;
  bool MayBePacked(NodeId node, RunId run, const Ref& ref) override;
  void Unpack(NodeId node, const schedule::LoadPacked& load, std::function<void(const Bytes&)> then) override;
  void OnLeadDoubted(NodeId doubter, const RunTicket& ticket) override;
  void Load(NodeId node, const schedule::LoadSaved& load, std::function<void(Result<Bytes>)> then) override;
  void ReadClock(NodeId node, const RunTicket& ticket, const schedule::testing::ClockReading& reading,
                 std::function<void(Result<Duration>)> then) override;

  void Boot(NodeId node);
  void BootTransient(NodeId node);
  // Both are null until the node has started.
  Wire* WireOf(NodeId node);
  ModelEngine* EngineOf(NodeId node);
  // On a new thread, once the node has started.
  void WithEngine(NodeId node, std::function<void(ModelEngine&)> use);
  void CheckWrite(NodeId writer, const etcd::Put& put);
  void OnForgotten(const std::vector<etcd::Entry>& left);
  void OnRestored();
  void NoteRecorded(const RunEntry& entry);
  // Whether every disk that had some part of the run when it was recorded has been emptied since.
  bool HasLostAllCopiesOfAPart(RunId run);

  const std::filesystem::path folder_;
  unsigned scratch_folders_ = 0;
  bool has_site_etcd_ = true;
  bool has_large_jobs_ = false;
  bool may_lose_proposals_ = false;
  bool was_restored_while_two_were_leaving_ = false;
  std::set<RunId> forgotten_;      // Those of which etcd has lost a write.
  std::set<RunId> only_proposed_;  // Their results came to etcd from a holder, as proposals.
  // For each part of a run as it was recorded: its holders, and how often their disks had been emptied by then.
  std::map<RunId, std::vector<std::map<NodeId, unsigned>>> recorded_on_;
  Threads threads_{*this};
  SimulatedEtcd etcd_;
  ClusterConfig config_;
  std::size_t fewest_nodes_ = node_count();
  std::map<RunId, std::size_t> copies_due_;
  std::deque<Disk> disks_;
  std::vector<SimulatedProcess*> processes_;  // Null until it has started. One that crashes is left as it was.
  std::map<NodeId, TransientProcess*> transients_;
  std::map<RunId, RunEntry> entries_;
  std::optional<tine::Census> census_;
  std::map<RunId, etcd::Era> accepted_in_;
  std::map<std::tuple<RunId, TaskId, std::uint32_t>, Duration> used_readings_;
  std::map<std::pair<RunId, Epoch>, Bytes> answers_;
  std::optional<std::string> breach_;
};

}  // namespace tine::simulation
