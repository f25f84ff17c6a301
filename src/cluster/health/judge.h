#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "cluster/health/record.h"
#include "cluster/health/strain.h"
#include "cluster/health/verdict.h"
#include "net/transport.h"

namespace tine::health {

// One node's judgement of its peers, as events in and effects out. No I/O, threads or clocks; not thread-safe.
//
// A probe asks a peer how long its disk takes over a small synced write. It goes over the open connection, and dials
// afresh only as a routine or where the link is in doubt. A peer is probed when a request to it is late; by its two
// neighbours, in turn; and by a few witnesses while a complaint names it. So a quiet node sends one probe in two
// seconds, whatever the size of the cluster. Other peers in trouble, for which nothing here waits, are probed in turn,
// a few at a time.
//
// What the probes show is used at once here, to give up requests. If it lasts it becomes a complaint: see verdict.h.
// Every time limit is stretched by this node's Strain.
class Judge {
 public:
  enum class Request : std::uint64_t {};
  // A person is waiting for a hasty request, and another node would do as well. It is given up sooner, unless some
  // node is silent already: then the trouble may be here.
  enum class Temper : std::uint8_t { kPatient, kHasty };

  // A request to store something could go to another node. One to read may be for the last copy.
  enum class Need : std::uint8_t { kThisNode, kAnyNode };

  struct Probe {
    NodeId node{};
    bool routine = false;  // Nothing is suspected, so an old measure of its disk will do.
    bool large = false;    // It is to fill a jumbo frame each way, as real traffic does: a link may drop only those.
    bool huge = false;  // Larger still, than any link's packets. Only after real traffic was lost, since it costs more.
    bool dials = false;  // It begins with a new connection, and then OnDialled is called if that was made.
    bool operator==(const Probe&) const = default;
  };
  struct Answer {
    Duration disk_wait{};      // The peer's, beyond what its own reading and writing explain.
    Duration own_disk_wait{};  // This node's, to compare it with.
  };
  struct GivenUp {
    Request request{};
    Resource because_of = Resource::kLink;
    bool operator==(const GivenUp&) const = default;
  };
  struct Due {
    std::vector<Probe> probes;  // Each is to end with OnProbeEnded, within a few seconds.
    std::vector<GivenUp> given_up;
    Duration sleep{};  // Until the next Tick, unless a request is sent or the cluster changes.
  };

  static constexpr Duration kTick = std::chrono::milliseconds(100);
  static constexpr Duration kDiskStall = std::chrono::seconds(1);

  using ContactWith = std::function<Contact(NodeId)>;

  Judge(
      NodeId self, Duration lease, ContactWith contact_with = [](NodeId /*node*/) { return Contact(); })
      : self_(self), lease_(lease), contact_with_(std::move(contact_with)) {}

  void SetHosts(std::vector<std::uint32_t> hosts) { strain_.SetHosts(std::move(hosts)); }
  void SetCluster(const etcd::LiveNodes& live, Reports reports, Verdicts verdicts, Time now);
  // For a request that the node may hold on purpose, `due` is when that time ends; otherwise it is now.
  Request OnSent(NodeId node, Time due, Temper temper, Need need);
  // It may have been given up.
  void OnReplied(Request request) { pending_.erase(request); }
  // Some other part of this node has waited for `node` in vain.
  void Suspect(NodeId node, Time now);
  // A connection to `node` has broken or fallen silent.
  void OnLoss(NodeId node);
  void OnDialled(NodeId node, Time now) { peers_.at(node).dial_passed = now; }
  // With no answer if it could not be dialled, or did not reply.
  void OnProbeEnded(NodeId node, const std::optional<Answer>& answer, Time now);
  Due Tick(Time now);

  // Those that have left a probe unanswered, and answered none since.
  std::set<NodeId> silent() const;
  // What this node's report should hold. Not all that it knows: a thousand nodes must not all accuse one.
  std::vector<Complaint> Complaints(Time now) const;
  Standing StandingOf(NodeId node) const;
  const Strain& strain() const { return strain_; }
  const Verdicts& verdicts() const { return verdicts_; }
  const Reports& reports() const { return reports_; }

 private:
  struct Pending {
    NodeId node;
    Time due;
    Temper temper;
    Standing tolerated;  // The worst standing of the node at which its disk is still waited for.
  };
  struct Peer {
    std::optional<Time> probing_since;
    Time last_probed = Time::min();
    Time last_wanted = Time::min();  // By a late request, or by Suspect.
    bool probe_due = false;
    bool probe_is_large = false;
    bool probe_is_huge = false;
    bool probe_dials = false;
    Time dial_passed = Time::min();
    bool lost_traffic = false;         // Since a huge probe was last answered.
    std::optional<Time> large_passed;  // When a large probe was last answered, if every probe has been since.
    Duration round_trip{};             // The last. A node that is always this slow is given longer.
    bool silent = false;
    bool disk_stalled = false;  // By the last answer, whatever this node's own disk does.
    Record link;
    Record disk;
    std::optional<Time> accused_since;
  };

  // A node that has lost its lease gets no verdict, however bad its disk, and the cluster does without it already.
  Standing StandingOrFailed(NodeId node) const;
  // Whether its probe has gone unanswered for too long.
  bool IsOverdue(NodeId node, const Peer& peer, Temper temper, Time now) const;
  Duration QuickestRoundTrip(NodeId except) const;
  Duration lease() const { return strain_(lease_); }
  // How many places after this node it comes in the ring of live nodes; 0 if either is not in it.
  std::size_t DistanceTo(NodeId node) const;
  bool IsWitnessOf(NodeId node) const;
  std::optional<Duration> ProbePeriod(NodeId node, const Peer& peer, Time now) const;
  void GiveUpRequests(Time now, Due& due);
  void StartProbes(Time now, Due& due);
  Probe BeginProbe(NodeId node, bool routine, Time now);

  const NodeId self_;
  const Duration lease_;
  const ContactWith contact_with_;
  Strain strain_;

  etcd::LiveNodes live_;
  std::vector<NodeId> ring_;
  Reports reports_;
  Verdicts verdicts_;
  std::set<NodeId> witnessed_;

  std::uint64_t requests_ = 0;
  std::map<Request, Pending> pending_;
  std::map<NodeId, Peer> peers_;
  std::optional<Time> tick_due_;
  Time next_routine_;
  std::size_t routines_ = 0;
};

}  // namespace tine::health
