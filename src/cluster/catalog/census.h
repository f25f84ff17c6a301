// After etcd has gone back (etcd/era_store.h), the vaults are the truth. Each node puts back the runs that it keeps,
// and says so in the *census*. Until all have, nobody can tell what became of a run that etcd lacks or shows as
// unfinished. Such a run is never computed again, since it may already have had an answer on a disk that is lost.
#pragma once

#include <optional>
#include <vector>

#include "cluster/catalog/run_entry.h"
#include "cluster/config/config.h"
#include "cluster/etcd/allegiance.h"
#include "cluster/etcd/era_store.h"

namespace tine {

struct Census {
  etcd::Era era{};
  std::vector<NodeId> unheard;
  std::uint32_t listed = 0;  // Nodes from this id on were not known to anyone who has looked at it.
  std::vector<NodeId> lost;  // Found to have lost runs, or removed unheard. Each once, and kCopies at most.
  bool has_removed_unheard = false;
  Hash home;  // Names the etcd that every node was last found to use, as of the latest census that was complete.
  std::vector<NodeId> seated;    // They may have a seat in the history before, whatever has become of it since.
  std::vector<NodeId> rejoined;  // Of those, the ones whose members are known to have no log of that history any more.
  std::uint32_t most_away = 2;   // So many of the others are no quorum there, whatever seats it had.
  std::uint32_t informed = 0;    // How many that rejoined would know if it had only three voters. It takes all but two.
  TINE_FIELDS(era, unheard, listed, lost, has_removed_unheard, home, seated, rejoined, most_away, informed)
  TINE_ADDED_FIELDS()
  bool operator==(const Census&) const = default;

  // Lists the nodes that it did not know of, and gives up on those that have been removed.
  void Follow(const ClusterConfig& cluster);
  void Hear(NodeId node, bool disk_is_blank);
  // Whether `node` may be heard only once its member votes. So an etcd that has started over denies no run until it has
  // had votes in all seats but one, and the next one knows for how many to wait.
  bool NeedsVoteOf(NodeId node, const ClusterConfig& cluster) const;
  // Whether `node` has yet to say that its member has left the history before.
  bool AwaitsMemberOf(NodeId node) const;
  void HearMemberOf(NodeId node, const etcd::Allegiance& member);
  // Whether more disks are known to be lost than a result is promised to survive.
  bool has_lost_three() const { return lost.size() >= kCopies; }
  // Whether every copy of an acknowledged run may be gone. If one is on a node that was never heard, the other two may
  // be on old disks, which nobody can know.
  bool may_have_lost_runs() const { return has_lost_three() || has_removed_unheard; }
};

// For a message. A long list is cut short.
std::string NameNodes(std::span<const NodeId> nodes);

// The census in etcd. Thread-safe; calls block.
class CensusTable {
 public:
  explicit CensusTable(etcd::EraStore& store) : store_(store) {}
  // With a site's etcd, `home_file` remembers which one this node has used.
  CensusTable(etcd::EraStore& store, std::optional<etcd::SiteEtcd> site, std::filesystem::path home_file);

  // Whether the census of `era` has yet to hear `node`. `bare` is what the EraStore is a view of.
  static Result<bool> Awaits(etcd::KeyValueStore& bare, etcd::Era era, NodeId node);

  // As of this node's last call to etcd.
  etcd::Era era() const { return store_.era(); }
  bool is_first_era() const { return store_.is_first_era(); }
  bool is_sites() const { return site_.has_value(); }
  // Whether the run was unfinished when etcd went back, and nobody has put it back since. A mere proposal is
  // in doubt even to a node that has not heard of the new era, which would take it for a result that etcd chose.
  bool IsInDoubt(const RunEntry& entry) const;

  // Notes on this node's disk how far etcd has come, so that even after a power cut it notices if etcd goes back.
  Result<> RememberWrites() { return store_.Save(); }

  // See EraStore::End.
  void EndEra(etcd::Era era) { store_.End(era); }

  // Applies `change` to the present era's, and returns that. A first era has one too: etcd may have been emptied.
  Result<Census> Update(const ClusterConfig& cluster, const std::function<void(Census&)>& change);
  // Has the census of `era` hear `self`, unless that would complete it and `may_be_last` is false. One that loses the
  // race for the key leaves a *note* and pauses, and whoever wins next hears all the notes too. So a thousand nodes
  // take a few writes of the census between them. A note never completes it.
  Result<Census> Hear(const ClusterConfig& cluster, etcd::Era era, NodeId self, bool disk_is_blank, bool may_be_last,
                      const std::stop_token& stop);
  // kUnavailable, which says for whom, until every node has been heard.
  Result<Census> ReadComplete();
  // An empty one, if the present era's has yet to begin.
  Result<Census> ReadPresent();
  // Whether a run may be accepted. Not while those who are unheard could go on with the history that this era has
  // replaced, since there they would deny it. These are the ones that it waits for.
  std::vector<NodeId> AwaitedToAdmit(const ClusterConfig& cluster, const Census& census) const;
  // What to tell a user meanwhile.
  Error ExplainRefusal(std::span<const NodeId> awaited, bool are_all_up) const;
  // An etcd that the cluster has left cannot know that, so the nodes must. `is_shared`: every node is known to use this
  // one. From one thread.
  Result<> SaveHome(bool is_shared);
  // Whether it is complete, and no run may have been lost. Only then is an id that etcd lacks known to be free.
  Result<bool> KnowsEveryRun();

 private:
  struct Stored {
    Census census;
    etcd::Revision revision = 0;
  };
  static Result<Stored> Read(etcd::KeyValueStore& store);
  Result<Stored> Read() { return Read(store_); }
  // One try of Update, which also does `more` if it writes. Nothing if another node has written first.
  Result<std::optional<Census>> Replace(const Stored& stored, const ClusterConfig& cluster,
                                        const std::function<void(Census&)>& change,
                                        std::vector<etcd::Operation> more = {});
  Hash Home() const;
  // Whether this node has used another etcd since all were known to use this one.
  bool HasBeenElsewhere() const;
  // Whether it has never known all to use one. Its endpoints may then be those of an etcd that the others have left.
  bool IsNewHere() const;

  etcd::EraStore& store_;
  const std::optional<etcd::SiteEtcd> site_;
  const std::filesystem::path home_file_;
  mutable Mutex mutex_;
  std::optional<std::string> saved_home_ GUARDED_BY(mutex_);  // Nothing on a blank disk.
};

// What a node that keeps `held` should write in place of `current`, when it first hears of era `now`.
std::optional<RunEntry> Reconcile(const RunEntry& held, const StoredEntry& current, etcd::Era now);

// Whether `held` is an answer of which `self` has the files, and has not heard that it is settled.
bool IsProposalKeptBy(NodeId self, const RunEntry& held);
// Comes before Reconcile. A client may have been told a result that this holder knows only as proposed, since the
// others can hear first that it is settled. So the latest proposal goes back as recorded, still in doubt. No other
// result is proposed after one has been chosen; so unless a run's three disks are all lost, this is the chosen one,
// if any is. And a lead that lost to it had the same input log, and so the same answer.
std::optional<RunEntry> PutBackProposal(NodeId self, const RunEntry& held, const StoredEntry& current, etcd::Era now);
// Whether it came from that.
bool IsOnlyProposed(const RunEntry& entry);

// Either list of holders may be the later one, so both are kept, as places to look. True if that adds any.
bool AddHolders(RunEntry& entry, const RunEntry& other);

// What to put back in place of `current`. It is at the stage of `held`, in the present era, and names the holders of
// both. None of their copies counts until repair has proved it.
RunEntry Restored(const RunEntry& held, const RunEntry& current, etcd::Era now);

// Decides a run that is still in doubt when the census is complete. No result is given up, however many disks are lost.
// One with no result is aborted: by a lead, if it has saved any progress.
void ResolveDoubt(RunEntry& entry, const Census& census);
// Whether that adopted its result, and no copy has been found since. A mere proposal may never have been whole.
bool IsUnconfirmed(const RunEntry& entry);
// Aborts it, as a run of which the cluster cannot tell.
void GiveUp(RunEntry& entry);
// Whether it was, or is about to be. A lead that was cut off may yet have settled it on a holder, which puts it back.
bool WasGivenUp(const RunEntry& entry);

}  // namespace tine
