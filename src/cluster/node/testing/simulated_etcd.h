#pragma once

#include "base/simulation/disk.h"
#include "base/simulation/threads.h"
#include "cluster/etcd/log_position.h"
#include "cluster/node/testing/etcd_log.h"

namespace tine::simulation {

// The etcd program, on each host that runs it. It keeps Raft's rules for who may lead and what is committed, but sends
// no messages for them: a write reaches at once every member that is awake and in touch with the leader, and fails
// unless those are a majority. Each member's log is on its node's Disk. So, like the real one, it forgets what it has
// committed if a majority is made of members that were away and members whose disks are old.
class SimulatedEtcd {
 public:
  struct Hooks {
    std::function<Disk&(NodeId)> disk;
    // Sees each key that is written, in order.
    std::function<void(NodeId writer, const etcd::Put& put)> on_write;
    // A leader has been elected that lacks some of those writes. This is all that it has.
    std::function<void(const std::vector<etcd::Entry>& left)> on_forgotten;
    std::function<void()> on_restored;
  };

  SimulatedEtcd(Threads& threads, Hooks hooks);
  // For simulated_server.cc. Like Threads, a process has one.
  static SimulatedEtcd& instance() { return *instance_; }
  Threads& threads() const { return threads_; }

  // What a member does with its log and its process. Without a log, it must be founding or joining.
  bool HasLog(NodeId host) const { return hooks_.disk(host).model_state().has_value(); }
  etcd::LogPosition PositionOf(NodeId host) const;
  // The model has no terms but those of entries. So this only makes it remember any stalled election.
  std::uint64_t RaiseTerm(NodeId host, std::uint64_t by, std::uint64_t at_least);
  void DropLog(NodeId host) const { hooks_.disk(host).model_state().reset(); }
  void Found(NodeId host, const std::string& token, const std::vector<NodeId>& founders);
  void Join(NodeId host, MemberId id);
  // Makes its log that of a new cluster, of which it is the one member.
  void Restore(NodeId host);
  void Start(NodeId host);
  void Kill(NodeId host) { servers_.erase(host); }
  // Does nothing unless the first leads, and the second votes and has caught up.
  void HandOver(NodeId host, NodeId successor);
  // As a leader does just after it has been cut off.
  void AppendUncommitted(NodeId host);
  // Any leader steps down. The `voters` then vote for `candidate`, whose process is stopped before it counts them.
  void StallElection(NodeId candidate, const std::vector<NodeId>& voters);
  // If that process is still there, it goes on. It wins, unless another has won in a later term: which only a member
  // that remembers this one would bring about.
  void ResumeElection(NodeId candidate);
  bool has_been_restored() const { return has_been_restored_; }
  // Of any server.
  std::uint64_t starts() const { return starts_; }
  std::uint64_t transactions() const { return transactions_; }
  bool IsRunning(NodeId host) const;

  // Requests to the member on `host`, as they arrive there. kUnavailable unless it votes and is part of a quorum.
  Result<etcd::Outcome> Commit(NodeId host, NodeId writer, const etcd::Transaction& transaction);
  Result<etcd::LeaseId> Grant(NodeId host, Duration time_to_live);
  Result<> Renew(NodeId host, etcd::LeaseId lease);
  Result<EtcdSeats> Seats(NodeId host);
  Result<> RemoveSeat(NodeId host, MemberId id);
  Result<MemberId> AddLearner(NodeId host, NodeId node, std::uint64_t generation);
  Result<> Promote(NodeId host, MemberId id);

  // Rises, and is woken, whenever a key under the prefix may have changed.
  const std::uint64_t& changes(const std::string& prefix) { return changes_[prefix]; }

  // Flips a bit of a key or of its value in that member's database, until the key is next written. `bit` counts through
  // the value, and then through the key.
  void FlipBit(NodeId host, const etcd::Entry& entry, std::size_t bit);
  std::vector<etcd::Entry> AsServedBy(NodeId host, std::vector<etcd::Entry> entries) const;
  bool IsCorrupt(NodeId host);
  // All that the latest leader has.
  std::vector<etcd::Entry> Contents();

 private:
  struct Flip {
    etcd::Entry sound;
    etcd::Entry served;
  };
  struct Log {
    std::uint64_t history = 0;  // etcd's cluster id.
    MemberId id{};
    const EtcdLogEntry* last = nullptr;
    std::optional<Flip> flip;
    bool has_voted_in_stalled_election = false;
    std::uint64_t fence = 0;
  };
  struct Server {
    NodeId host{};
    std::uint64_t life = 0;
    Log log;
    std::unique_ptr<EtcdState> state;  // While it leads.
    Time last_quorum{};
    bool is_stopped = false;
  };

  void Tick();
  void Lead(Server& leader);
  void Campaign(Server& candidate);
  void Elect(Server& leader);
  bool IsAwake(const Server& server) const;
  bool AreInTouch(const Server& one, const Server& other) const;
  bool HasLeader(const Server& server) const;
  // Brings those that it is in touch with up to date. Returns whether they are a quorum.
  bool Replicate(Server& leader);
  Result<Server*> LeaderFor(NodeId host);
  void Append(Server& leader, EtcdLogEntry::Change change, std::optional<EtcdSeats> seats = {});
  void Save(const Server& server) const;
  void FollowHistoryOf(const Server& leader);
  void OnForgotten();
  void OnChanged(std::string_view key);

  static inline SimulatedEtcd* instance_ = nullptr;

  Threads& threads_;
  World& world_;
  const Hooks hooks_;
  std::map<NodeId, Server> servers_;
  std::deque<EtcdLogEntry> entries_;
  std::map<std::string, Log> foundings_;        // By token.
  std::map<MemberId, std::uint64_t> learners_;  // Their histories.
  const EtcdLogEntry* latest_ = nullptr;        // The last that was committed anywhere.
  std::uint64_t serial_ = 0;                    // For terms, histories and ids.
  std::map<std::string, std::uint64_t> changes_;
  std::uint64_t starts_ = 0;
  std::uint64_t transactions_ = 0;
  bool has_been_restored_ = false;
  bool is_stalled_election_outdated_ = false;
};

}  // namespace tine::simulation
