#pragma once

#include <map>
#include <set>
#include <variant>

#include "catalog/run_entry.h"

namespace tine {

// Makes an entry true before it is written to etcd: chooses holders for its parts, and sees that each has proved its
// share, synced it, and pinned it with a copy of the entry. Submitting, recording, settling and repairing a run are
// each one Proposal and then one compare-and-set.
//
// Call Next, do what it says, report back for every node that it named, and repeat.
class Proposal {
 public:
  // These nodes are to keep entry().
  struct AskToKeep {
    std::vector<NodeId> nodes;
  };
  // These nodes lack these files.
  struct Copy {
    std::vector<NodeId> nodes;
    std::vector<FileRef> files;
  };
  // entry() may be written.
  struct Secured {};
  using Step = std::variant<AskToKeep, Copy, Secured>;

  explicit Proposal(RunEntry entry) : entry_(std::move(entry)) {}

  // An answer needs all its copies, and fails as ExplainShortage says. Any other entry makes do with the nodes that
  // are up, and is topped up by repair.
  Result<Step> Next(const ClusterView& view);
  // `lacking` is empty if the node has kept the entry.
  void OnAnswer(NodeId node, std::vector<FileRef> lacking);
  void OnFailure(NodeId node, Error error);

  const RunEntry& entry() const { return entry_; }

 private:
  Result<> ChooseHolders(const ClusterView& view);

  RunEntry entry_;
  Failures failures_;
  std::set<NodeId> kept_;  // Who has kept the entry as it now is.
  std::map<NodeId, std::vector<FileRef>> lacking_;
  std::map<NodeId, unsigned> copies_made_;
};

}  // namespace tine
