#pragma once

#include <algorithm>
#include <map>
#include <set>
#include <span>
#include <vector>

#include "base/transient.h"
#include "compute/schedule/messages.h"

namespace tine::schedule {

// A node's guesses at which others are worth waiting for. A wrong guess costs only repeated work.
class Peers {
 public:
  Peers(NodeId self, const Time& now) : self_(self), now_(now) {}

  // The cluster has judged the `failed` by more than their messages, so they are suspects whatever they say.
  void SetLive(std::vector<NodeId> live, std::set<NodeId> failed = {});
  // Sorted, and without this node.
  const std::vector<NodeId>& live() const { return live_; }
  // Those of them that are not transient.
  std::span<const NodeId> standing() const {
    return {live_.begin(), std::ranges::lower_bound(live_, NodeId{kFirstTransientId})};
  }
  // Those of them that are not suspects.
  std::vector<NodeId> Trusted() const;

  void OnHeard(NodeId node);
  // It has sent a blob. Blobs travel apart from messages, and can queue for long on a busy link.
  void OnCargo(NodeId node);
  // A blob has come that was due from it at that time.
  void OnAnswered(NodeId node, Time due);
  // Whether a blob that was due then may yet come: others still do, and none that was due well after it has.
  bool MayHaveQueued(NodeId node, Time due) const;
  // Makes it a suspect until it is heard from, or joins the cluster again.
  void Suspect(NodeId node);
  bool IsSuspect(NodeId node) const;
  // Of the live nodes; every node hears of the rest anyway.
  std::vector<NodeId> Suspects() const;
  // Another node suspects it. A stranger is then avoided for a few seconds, but not probed: if all of a run's nodes
  // dialled each suspect, an overloaded cluster would do nothing but shake hands.
  void OnRumour(NodeId node);
  // Another node says that it is running a task. If it is a suspect, it is probed once even if it is not live: it may
  // have lost touch only with etcd, and its owner will wait for it as long as it reports.
  void OnVouchedFor(NodeId node);
  // The suspects that it is time to ask for a sign of life. The more there are, the less often each is asked.
  std::vector<NodeId> TakeDueProbes();
  bool HeardSince(NodeId node, Time time) const;

  // How long a silence has to be before work is repeated elsewhere. It grows with the node's strain. It also grows when
  // nodes that were given up on turn out to be alive, as one swamped worker would, and shrinks back with time.
  Duration patience() const;
  void ScaleTimeouts(double factor) { timeout_scale_ = factor; }
  Duration Scaled(Duration time) const { return std::chrono::ceil<Duration>(time * timeout_scale_); }
  // Suspects a node that has said nothing for that long.
  void SuspectIfSilent(NodeId node);

 private:
  struct Peer {
    Time heard = Time::min();
    Time delivered = Time::min();
    Time latest_answered = Time::min();  // When it was due.
  };
  struct Suspicion {
    Time next_probe{};
    Time premature_until = Time::min();  // If it speaks before then, there was too little patience.
    bool vouched_for = false;
  };

  bool IsLive(NodeId node) const { return std::ranges::binary_search(live_, node); }

  NodeId self_;
  const Time& now_;
  std::vector<NodeId> live_;
  std::set<NodeId> failed_;
  std::map<NodeId, Peer> peers_;
  std::map<NodeId, Suspicion> suspects_;
  std::map<NodeId, Time> avoided_until_;
  double timeout_scale_ = 1;
  Duration raised_patience_{};
  Time raised_at_{};
};

}  // namespace tine::schedule
