#pragma once

#include <boost/icl/interval_map.hpp>

#include "compute/schedule/homes.h"
#include "compute/schedule/layout.h"
#include "compute/schedule/lineage.h"
#include "compute/schedule/payoff.h"
#include "compute/schedule/scouting.h"

namespace tine::schedule {

// Which of one fork's pending children each node should get.
//
// Children with little data for their time go in order to whoever asks, so that they are joined as they end. The others
// have Homes: at first where the same fraction of an earlier fork ran, and where their data is if scouts show
// that to be wrong. They then run in the order of its addresses. With nothing to go by, each node is given a stretch of
// neighbours, which the next fork can then follow.
class Placement {
 public:
  // `pending` is the fork's own set, which is looked at only while it has unfinished children.
  Placement(Link& link, const Lineage& lineage, const std::shared_ptr<const ForkSpec>& fork, const Indexes& pending);

  // Learns from a finished fork of the same parent. If it is `alike` it is taken for the previous round of one loop.
  // The parent has made `fresh_bytes` of blobs since its last fork.
  void FollowData(const Placement& earlier, bool alike, std::uint64_t fresh_bytes);
  void FollowPayoff(const Placement& earlier, std::uint64_t fresh_bytes);
  // Once it has learnt what it can from those. It also asks itself as children finish.
  void ScoutIfWorthIt();
  void OnScouted(const ScoutChildren& order, std::span<const FirstTouch> touches);
  // Unless a join asks for all the children, any of them may be unwanted, or endless. Each node then keeps to the order
  // of their indexes.
  void OnJoin(bool wants_all);
  // `is_fit` says whether a node that is well may be given its children back.
  void Tick(const std::function<bool(NodeId)>& is_fit);
  // Whether its children read or made enough for it to matter where they ran.
  bool HasData() const;
  // Whether they are being sent to where their data already is.
  bool FollowsData() const { return UsesHomes() && !placed_.empty(); }

  bool HasWorkFor(NodeId node) const;
  bool IsMeantForLater(std::uint32_t index) const;
  // The next children for a node that HasWorkFor, or none if they are simply the first that are pending.
  std::vector<std::uint32_t> Take(NodeId node, std::uint32_t slots, std::uint64_t most);
  // Other nodes with children waiting for them.
  std::vector<NodeId> Hosts() const { return IsKeptHere() ? std::vector<NodeId>() : homes_.Nodes(); }
  // No other node is to have any, for now.
  bool IsKeptHere() const { return payoff_.IsKeptHere(); }
  // Nor to keep those that it has.
  bool IsTooDearToLend() const { return payoff_.IsTooDear(); }
  // Whether this node, if idle, should run a child itself that another has had for so long.
  bool IsQuickerHere(std::uint32_t index, Duration age, Duration worked) const;

  // These are for when the child has been taken out of `pending`, and for when the last has ended.
  void OnGone(std::uint32_t index);
  void OnAllFinished();
  // It was lent, but found no slot in time. Its data is still there.
  void OnReturned(std::uint32_t index, NodeId node);
  void Observe(std::uint32_t index, NodeId node, const Finished& finished);
  void OnFootprint(std::uint64_t size_bytes) { payoff_.OnFootprint(size_bytes); }
  void OnCrowdedOut(Duration slot_time) { payoff_.OnCrowdedOut(slot_time); }
  void Avoid(NodeId node);
  void KeepHere() { payoff_.KeepHere(); }
  // From now on, whatever their data.
  void LendInOrder();

  // Zero if unknown.
  Duration each() const { return each_; }

 private:
  std::uint64_t BytesEach() const;
  bool UsesHomes() const;
  Homes::Times times() const;
  // What a child loses by running far from the last one that used its data.
  Duration TimeAstray() const;
  bool IsWell(NodeId node) const;
  std::optional<NodeId> HolderOf(std::optional<std::uint32_t> sibling) const;
  // Each child is to run where the same fraction of that fork did.
  Layout LayoutLike(const ForkSpec& earlier) const;
  std::optional<Homes::Theft> BestTheft() const;
  // Whether the children spend most of their time waiting for data, wherever they run.
  bool WaitsEvenAtHome() const;
  bool HasHomeless() const;
  void GiveStretch(NodeId node, std::uint32_t slots, const Indexes& homeless);

  Link& link_;
  const Lineage& lineage_;
  const ForkSpec& fork_;
  const Indexes& pending_;
  Homes homes_;
  mutable Time next_count_{};  // Until then, the owner takes it that no child is homeless.
  Balance balance_;
  Payoff payoff_;
  Scouting scouting_;
  std::uint32_t blind_rounds_ = 0;  // How many, just before this, had scouts that found nothing.
  // Where no sibling's data is, addresses go to the node that was first given a child that begins there.
  boost::icl::interval_map<Address, NodeId, boost::icl::partial_enricher> claimed_;
  std::uint64_t without_holder_ = 0;  // How many children scouts have found such addresses for, or none.
  bool in_order_ = false;
  std::optional<bool> are_all_wanted_;  // Nothing, until the first join, or until that has been long in coming.
  std::optional<std::pair<ScoutChildren, std::vector<FirstTouch>>> early_sample_;  // It waits for that.
  // Pending children whose data is on a node that is being avoided. It gets those that are left if it recovers.
  std::map<NodeId, Indexes> orphans_;
  Indexes placed_;  // Those that were expected to find their data at their home.
  Indexes stolen_;

  std::uint64_t finished_ = 0;
  std::uint64_t from_parent_ = 0;  // How many read mostly what their parent had made.
  std::uint64_t total_bytes_ = 0;
  std::uint64_t most_bytes_ = 0;
  std::uint64_t earlier_bytes_each_ = 0;
  bool alike_ = false;
  Duration each_{};
  Duration took_here_{};  // A recent mean.
  // Sums, over this round.
  Duration waits_at_home_{};
  Duration waits_of_stolen_{};
  std::int64_t stolen_finished_ = 0;
  Duration earlier_move_{};
};

}  // namespace tine::schedule
