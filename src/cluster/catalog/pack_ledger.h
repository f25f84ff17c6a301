// What a lead knows of the packs that its run's workers have saved: which files and tasks each has, where it is, and
// where it should be. Until the run is recorded, repair knows nothing of them. No I/O, and not thread-safe.
#pragma once

#include <chrono>
#include <map>
#include <optional>

#include "cluster/catalog/run_entry.h"
#include "runs/run/outputs.h"

namespace tine {

struct PackContents {
  NodeId maker{};
  Pack pack;
  std::vector<FileRef> files;  // Each is whole in the pack.
  std::vector<TaskId> tasks;   // It has their files and text, and their results if those are files.
  FileRef answers;             // In the pack: an encoded schedule::Finished for each that is a child of the root.
  std::optional<KeptCheckpoints> checkpoints;   // Then it has nothing else.
  std::map<TaskId, std::vector<TaskId>> parts;  // Each EndedTask::parts that is not empty.
  TINE_FIELDS(maker, pack, files, tasks, answers)
  TINE_ADDED_FIELDS(checkpoints, parts)
};

class PackLedger {
 public:
  using Time = std::chrono::steady_clock::time_point;
  // So much goes where the record will, which keeps a small run on three nodes. Its first lead is one of those.
  static constexpr std::uint64_t kBytesWithRecord = 16 << 20;
  // A run gets one more set of holders for so many bytes. Each set is one more way to lose it to three failures.
  static constexpr std::uint64_t kBytesPerGroup = 32 << 20;
  // How long a holder may be away before its packs are copied elsewhere; and how long one that has refused is spared.
  static constexpr std::chrono::seconds kPatience{8};

  PackLedger(RunId run, NodeId lead) : run_(run), lead_(lead) {}

  // Beyond kBytesWithRecord, it passes over the sets that the lead is in, unless it is in all.
  // Of the rest it takes the one whose nodes have been given least.
  PackGroup ChooseGroup(std::uint64_t bytes, bool passed, const ClusterView& view);
  // For one pack, whose sender has met `failures`. Those do not move the group.
  std::vector<Member> Place(PackGroup group, const ClusterView& view, const Failures& failures = {});
  // False if it was known already. `holders` have pinned it.
  bool Add(const PackContents& contents, std::span<const Member> holders);

  // That node is to fetch and pin these packs.
  struct Copy {
    Member to;
    std::vector<FileRef> packs;
    std::vector<NodeId> sources;
  };
  // Some of what would put every pack on the holders of its group: at most one Copy for each node.
  // Unless `is_patient`, a holder that is away is replaced at once.
  std::vector<Copy> Plan(const ClusterView& view, Time now, bool is_patient);
  // Neither that node nor any of the sources has those that are `lacking`.
  void OnCopied(const Copy& copy, std::span<const FileRef> lacking);
  void OnFailure(NodeId node, Error error, Time now);
  void ForgetProofs();

  // Whether some node that is alive has pinned it, in its present life.
  bool IsAtHand(const FileRef& pack, const ClusterView& view) const;
  PackedFiles AtHand(const ClusterView& view) const;
  const std::vector<Member>& HoldersOf(PackGroup group) const { return groups_[SetOf(group)].holders; }

  struct Entry {
    PackContents contents;
    std::vector<Member> holders;
  };
  // In the order in which they were added.
  const std::vector<Entry>& entries() const { return entries_; }
  const Entry* FindPackOf(const TaskId& task) const;
  // False if it has no task, or if each has been saved again since.
  bool IsNeededForTasks(const Entry& entry) const;
  // Every node that may have pinned something for the run.
  const std::set<NodeId>& nodes() const { return nodes_; }
  // Those that some pack relies on: the holders of its group, and all its others until those have it.
  std::vector<NodeId> NeededNodes() const;
  // The sets of nodes that have the packs of tasks: each group's, and the few of those packs that are not yet there.
  std::vector<std::vector<Member>> CopySets() const;
  // Rises whenever entries() changes.
  std::uint64_t version() const { return version_; }

 private:
  bool IsInPlace(const Entry& entry) const;

  struct HolderSet {
    std::vector<Member> holders;
    std::optional<Time> troubled_since;
  };

  const std::vector<Member>& UsualHolders(PackGroup group, const ClusterView& view);
  void Count(std::uint64_t bytes);
  void Reconsider(PackGroup group, const ClusterView& view, Time now, bool is_patient);

  const RunId run_;
  const NodeId lead_;
  std::array<HolderSet, kPackGroupsOfEachKind> groups_;
  std::uint64_t placed_bytes_ = 0;
  std::map<NodeId, std::uint64_t> given_bytes_;
  std::uint64_t placed_packs_ = 0;
  std::vector<Entry> entries_;
  std::map<FileRef, std::size_t> place_of_pack_;
  std::map<TaskId, std::size_t> place_of_task_;
  std::set<NodeId> nodes_;
  Failures failures_;
  Time last_failure_;
  std::uint64_t version_ = 0;
};

}  // namespace tine
