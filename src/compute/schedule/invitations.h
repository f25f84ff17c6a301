// How work finds idle slots with no master. An owner with a backlog invites a number of nodes in proportion to it; an
// invited node pulls whenever it has a slot to spare, until it is told that there is nothing left. A lead whose
// backlog outlasts its first invitations posts it in the JobQueue instead of repeating them.
#pragma once

#include <map>

#include "compute/schedule/link.h"

namespace tine::schedule {

// The owner's side.
class Recruiter {
 public:
  explicit Recruiter(Link& link) : link_(link) {}

  // `backlog`: how many more nodes could be kept busy. `work`: for how much slot time in all.
  void Tick(std::uint64_t backlog, Duration work);
  // For the invitations. Those that are out are repeated when it has changed by much.
  void SetOutlook(const Outlook& outlook);
  // Invites these at once, and urgently: their data is there.
  void Summon(const std::vector<NodeId>& nodes);
  // A child that ran here read this much. So would one on a node that has yet to fetch it.
  void OnFootprint(std::uint64_t size_bytes) { footprint_bytes_ = std::max(footprint_bytes_, size_bytes); }
  void OnLeased(NodeId node);
  void OnTurnedAway(NodeId node) { invited_.erase(node); }

  // Its children read so much, for so little work, that a busy node will not take any.
  bool tied() const { return tied_; }
  // How many of the invited have taken work.
  std::size_t accepted() const;

 private:
  struct Invitation {
    Time renewed{};
    bool accepted = false;
  };

  // How many nodes a list's work makes it worth while to invite.
  std::uint64_t CountPaidFor(Duration warm_up) const;
  void InviteMore(std::size_t count);
  // Whether the accountant is known to offer the run to others.
  bool IsPosted() const;

  Link& link_;
  std::map<NodeId, Invitation> invited_;
  std::optional<Time> backlog_since_;
  std::uint64_t done_before_backlog_ = 0;
  std::uint64_t footprint_bytes_ = 0;
  bool urgent_ = false;
  bool tied_ = false;
  Outlook outlook_;
  Time outlook_changed_ = Time::min();
};

// The worker's side: the owners that have invited this node to a run.
class Offers {
 public:
  explicit Offers(Link& link) : link_(link) {}

  void OnInvite(NodeId owner, bool urgent, const Outlook& outlook);
  void OnLease(NodeId owner, const Outlook& outlook) {
    pulled_[owner].reset();
    outlook_ = outlook;
    is_outlook_from_lease_ = true;
  }
  bool is_outlook_from_lease() const { return is_outlook_from_lease_; }
  // This node cannot run the run's tasks just now. Owners go on inviting it.
  void DeclineForNow();
  void OnNoWork(NodeId owner) { pulled_.erase(owner); }

  // Whether there is an owner to pull from, or one whose reply is worth keeping a slot idle for.
  bool Promising() const;
  bool CanPull() const { return Promising() && !AnyReplyDue(); }
  bool AwaitsReply() const {
    return std::ranges::any_of(pulled_, [](const auto& entry) { return entry.second.has_value(); });
  }
  // Pulls, unless such a reply is due.
  void PullOrWait(std::uint32_t slots);

  void Tick();
  // For a node that has taken none of the run's work, and so will not be told when the run ends.
  void LapseUnlessRenewed();
  bool empty() const { return pulled_.empty(); }
  Outlook outlook() const { return Promising() ? outlook_ : Outlook(); }
  bool urgent() const { return urgent_; }  // As the last invitation said.

 private:
  bool AnyReplyDue() const;
  bool ReplyDue(const std::optional<Time>& pulled) const;

  Link& link_;
  std::map<NodeId, std::optional<Time>> pulled_;  // When, if the pull is unanswered.
  NodeId last_{};
  Time invited_{};
  bool is_outlook_from_lease_ = false;
  Time declined_until_{};
  Outlook outlook_;
  bool urgent_ = false;
};

}  // namespace tine::schedule
