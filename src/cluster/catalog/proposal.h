#pragma once

#include <map>
#include <set>
#include <variant>

#include "cluster/catalog/run_entry.h"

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
    std::vector<Member> credited;  // The same, as the incarnations for which alone an answer may count.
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
  // For an entry that differs from etcd's only in its version. If no holder has to be replaced, only those that have
  // restarted are asked. One that cannot be replaced stays listed, so a repair never takes a copy away, and
  // its Next never fails.
  static Proposal ForRepair(RunEntry entry);

  // For a recorded entry. A holder that hears that it is settled may tell a client at once, and name the holders. So
  // any list of holders that has not been proved is first secured as recorded. `now` is since 1970.
  static Proposal ForSettling(RunEntry entry, std::chrono::milliseconds now);

  // For recording an abort, which must not depend on the nodes that have its job. All parts but its outputs are left.
  static Proposal ForOutputs(RunEntry entry);

  // A job and an answer need all their copies, and fail as ExplainShortage says. A run that has ended with no answer
  // makes do with the nodes that are up and have room, and is topped up by repair; unless it may have shown something.
  Result<Step> Next(const ClusterView& view);
  // `lacking` is empty if the node has kept the entry.
  void OnAnswer(NodeId node, std::vector<FileRef> lacking);
  void OnFailure(NodeId node, Error error);
  // In a repair, a holder that has come back without its copy may decline, once, to fetch it again. Then all of the
  // cluster makes up for an emptied disk, as it does for a dead node, rather than that one node. It is asked again only
  // if no other can take its place as well, or one that was tried has failed.
  bool MayDecline(NodeId node) const;
  void OnDeclined(NodeId node);
  // In a repair, the node could not fetch that part. If the fault is the sources', the part is left as it was, so that
  // the run's other parts need not wait for them. If it has several files, three live nodes keep those that can be had.
  void OnUnobtainable(NodeId node, std::uint32_t part, Error error);
  std::vector<std::uint32_t> left_parts() const { return {left_parts_.begin(), left_parts_.end()}; }

  const RunEntry& entry() const { return entry_; }

 private:
  Result<> ChooseHolders(const ClusterView& view);
  void ChooseStage();
  Result<std::vector<Member>> HoldersOf(std::size_t part, const ClusterView& view) const;
  bool MustWaitForMoreThan(std::size_t copies, std::size_t part, const ClusterView& view) const;
  std::vector<Member> HoldersInRepair(std::size_t part, const ClusterView& view) const;

  RunEntry entry_;
  std::optional<std::vector<Part>> before_repair_;
  std::optional<std::vector<Part>> recorded_;  // In settling: as they were last secured.
  bool is_for_outputs_ = false;
  Failures failures_;
  Failures declined_;
  std::map<std::uint32_t, NodeId> doubted_parts_;  // That node could not fetch them.
  std::set<std::uint32_t> left_parts_;
  std::set<std::uint32_t> lost_parts_;  // Those of them that every source has said that it lacks.
  std::set<NodeId> kept_;               // Who has kept the entry with the nodes that it now lists.
  std::map<NodeId, std::vector<FileRef>> lacking_;
  std::map<NodeId, unsigned> copies_made_;
};

}  // namespace tine
