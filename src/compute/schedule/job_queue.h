// The runs that wait for slots. Each lead posts its own with what it tells the accountant anyway, and each node is
// offered a few with what it is told in return. So a run that waits sends nothing. The queue is soft state: another
// accountant has all of it within one period. See journal/one-queue.md.
#pragma once

#include "compute/schedule/link.h"

namespace tine::schedule {

// The accountant's side.
class JobQueue {
 public:
  explicit JobQueue(Node& node) : node_(node) {}

  // Replaces that node's postings, and chooses its offers. `held` are the slots that are in use there.
  QueueReply Serve(NodeId from, const QueueRequest& request, const Holdings& held);
  // Forgets postings that have not been repeated, and orders the rest by what their users have lately had.
  void Rank(const SlotTimes& usage);
  // Some of the nodes that have not been served for `time`, and so are idle. They are to be served unasked.
  std::vector<NodeId> ChooseIdleNodes(Duration time);
  QueueReply ServeUnasked(NodeId node);

 private:
  struct Entry {
    Posting posting;
    Time repeated{};
    std::uint64_t arrival = 0;
  };

  std::vector<Posting> ChooseOffers(NodeId node, std::uint64_t draw, const Holdings& held) const;

  Node& node_;
  std::map<RunId, Entry> entries_;
  std::map<NodeId, std::vector<RunId>> by_lead_;
  // As of the last Rank.
  std::vector<RunId> ranked_;
  std::map<std::string, RunId> best_of_user_;
  std::map<NodeId, Time> served_;
  std::uint64_t draws_ = 0;
};

// Every node's side.
class QueueClient {
 public:
  explicit QueueClient(Node& node) : node_(node) {}

  bool has_postings() const { return !node_.postings.empty(); }
  // Whether it had better not wait for its next turn: its postings have changed, or it has a slot and no use for it.
  bool HasNews() const;
  QueueRequest MakeRequest();
  void OnReply(const QueueReply& reply);
  // Those that have come since the last call, each with its ticket.
  std::vector<Posting> TakeOffers() { return std::exchange(offers_, {}); }

 private:
  Node& node_;
  std::vector<RunId> told_;
  Time told_at_{};
  std::uint64_t draw_ = 0;
  std::map<RunId, std::shared_ptr<const RunTicket>> tickets_;  // Of the last offers.
  std::vector<Posting> offers_;
};

}  // namespace tine::schedule
