#pragma once

#include <map>
#include <optional>
#include <set>

#include "cluster/catalog/messages.h"
#include "cluster/catalog/proposal.h"

namespace tine {

// One attempt to repair one run: a Proposal whose holders are asked one by one, and answer in their own time. It never
// waits for a node that it no longer needs. Not thread-safe.
class RunRepair {
 public:
  explicit RunRepair(StoredEntry before);

  // Chooses the holders anew. To be called first, and after any reply or change of view.
  void Step(const ClusterView& view);
  // Whether that node should be asked now.
  bool Wants(NodeId node) const { return wanted_.contains(node) && !asked_.contains(node); }
  const std::set<NodeId>& wanted() const { return wanted_; }
  // What to send it. It is not wanted again before OnReply.
  MendRuns::Run Ask(NodeId node);
  void OnReply(NodeId node, const MendRuns::Outcome& outcome);

  bool is_over() const { return wanted_.empty(); }

  // By the holders that it has chosen for now.
  std::vector<NodeId> relieved() const;

  const StoredEntry& before() const { return before_; }
  // Once it is over: what to write in place of the entry, if anything; and if nothing, why.
  std::optional<RunEntry> Outcome() const;
  bool file_lost() const { return file_lost_; }
  const std::string& trouble() const { return trouble_; }

 private:
  StoredEntry before_;
  Proposal proposal_;
  std::set<NodeId> wanted_;
  std::vector<Member> credited_;      // Their incarnations.
  unsigned choices_ = 0;              // How often the holders have been chosen anew.
  unsigned refusals_ = 0;             // How often a node has failed or declined, which each does about once.
  std::map<NodeId, unsigned> asked_;  // Those that have yet to reply, each with the choice that it was sent.
  bool secured_ = false;
  bool file_lost_ = false;
  std::vector<std::size_t> missing_parts_;  // Those that have no proven holder, by the proposal.
  std::string trouble_ = "no other node can take a copy";
};

// The nodes that no longer hold some part.
std::vector<NodeId> Relieved(const RunEntry& before, const RunEntry& after);

}  // namespace tine
