#pragma once

#include <map>
#include <span>
#include <vector>

#include "schedule/messages.h"

namespace tine::schedule {

// A node's guesses at which others are worth waiting for. A wrong guess costs only repeated work.
class Peers {
 public:
  Peers(NodeId self, const Time& now) : self_(self), now_(now) {}

  void SetLive(std::vector<NodeId> live);
  // Sorted, and without this node.
  const std::vector<NodeId>& live() const { return live_; }

  void OnHeard(NodeId node);
  // It has sent a blob. Blobs travel apart from messages, and can queue for long on a busy link.
  void OnCargo(NodeId node);
  // A blob has come that was due from it at that time.
  void OnAnswered(NodeId node, Time due);
  // Whether a blob that was due then may yet come: others still do, and none that was due well after it has.
  bool MayHaveQueued(NodeId node, Time due) const;
  // Makes it a suspect for a few seconds, or until it is heard from.
  void Suspect(NodeId node);
  bool IsSuspect(NodeId node) const;
  bool HeardSince(NodeId node, Time time) const;

  // How long a silence has to be before work is repeated elsewhere. It grows when nodes that were given up on turn out
  // to be alive, so that an overloaded cluster does not bury itself in backups, and shrinks back with time.
  Duration patience() const;
  // Suspects a node that has said nothing for that long.
  void SuspectIfSilent(NodeId node);

 private:
  struct Peer {
    Time heard = Time::min();
    Time delivered = Time::min();
    Time latest_answered = Time::min();  // When it was due.
    Time suspect_until = Time::min();
    bool silent = false;
  };

  NodeId self_;
  const Time& now_;
  std::vector<NodeId> live_;
  std::map<NodeId, Peer> peers_;
  Duration raised_patience_{};
  Time raised_at_{};
};

// Rendezvous hashing: every node that ranks a set by the same key puts it in the same order.
std::uint64_t Rank(std::uint64_t key, NodeId node);

}  // namespace tine::schedule
