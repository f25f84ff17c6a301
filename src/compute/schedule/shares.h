#pragma once

#include "compute/schedule/job_queue.h"
#include "compute/schedule/relays.h"

namespace tine::schedule {

// How much slot time each user has lately had in the whole cluster, as far as this node knows.
//
// A busy node tells the *accountant*, the live node with the highest id, what it has spent, and is told the totals. So
// every node has the books, and any can carry on with them. A lost message makes shares a little less fair.
class Shares {
 public:
  explicit Shares(Node& node) : node_(node) {}

  void Charge(const std::string& user, Duration used);
  // A slot has gone to the user. The node then favours them for a while, since changing means cold caches.
  void OnServed(const std::string& user);
  // Those who have work waiting here that no other node is taking. A share is spent on such work first: here they are
  // judged only by what they have had in the same way, and elsewhere by all, so their work that can move makes room.
  // With each, whether some of it is *tied*: too dear to move even to an idle node. That goes first of all, or it would
  // be left for last, with the rest of the cluster unable to help.
  void SetAtHome(std::map<std::string, bool> users) { at_home_ = std::move(users); }
  // Whoever has least is next. Use fades, so nobody saves up by staying away, or pays for long for an idle cluster.
  Duration Usage(const std::string& user) const;
  // The same, whatever this node favours.
  Duration TotalUsage(const std::string& user) const;
  // The accountant also adds up the work that is foreseen and not yet lent. This is the node's own.
  void SetWork(Duration work, const Remainder& remainder) {
    work_ = work;
    remainder_ = remainder;
  }
  // For how long that will keep the cluster busy.
  Duration Horizon() const { return node_.cluster.horizon(); }

  // And who holds the slots. A node that wishes to move some between users asks it, or all would do so at once.
  void SetHeld(Holdings own, std::optional<Transfer> wish);
  const Holdings& held() const { return held_; }
  std::optional<Transfer> TakeGrant() { return std::exchange(grant_, std::nullopt); }

  // And the runs that wait for slots.
  std::vector<Posting> TakeOffers() { return queue_client_.TakeOffers(); }

  // The node has a new run. Its level shows what every node understands.
  void OnRun(const RunTicket& ticket) { has_relays_ |= ticket.level >= kLevelOfCommands; }
  void On(NodeId from, const Spent& spent);
  void On(NodeId from, const Totals& totals);
  void Tick();

 private:
  struct Told {
    Time when{};
    Load load;
    Holdings held;
  };

  bool IsFavoured(const std::string& user) const { return node_.now < favoured_until_ && user == favoured_; }
  void Fade();
  Load OwnLoad() const;
  std::uint32_t FindUsualSpeed();
  Duration TellingPeriod() const;
  bool AwaitsAnswers() const;
  void AddUpLoads();
  void Answer(NodeId node, NodeId relay, std::optional<Transfer> grant, std::optional<QueueReply> queue);
  // Books it at once, for the cluster and for the node that asked.
  std::optional<Transfer> Grant(const std::optional<Transfer>& wish, Holdings& askers);

  Node& node_;
  SlotTimes totals_;
  SlotTimes untold_;  // Counted in `totals_` already.
  Duration work_{};
  Remainder remainder_;
  Holdings own_held_;
  Holdings held_;
  std::optional<Transfer> wish_;
  std::optional<Transfer> grant_;
  std::map<NodeId, Told> loads_;  // On the accountant.
  JobQueue queue_{node_};         // Likewise.
  std::map<NodeId, std::uint32_t> speeds_;  // Likewise. They are kept while a node is idle.
  QueueClient queue_client_{node_};
  bool has_relays_ = false;
  RelayChoice relay_;
  NodeId accountant_{};
  int answers_owed_ = 0;  // By that one. Roughly, since messages may be lost.
  Time told_at_{};
  std::set<NodeId> unanswered_;  // On the accountant: those that it last served unasked through their first relay.
  Time added_up_{};
  Time faded_{};
  Time untold_since_{};
  std::map<std::string, bool> at_home_;
  std::string favoured_;
  Time favoured_until_{};
};

}  // namespace tine::schedule
