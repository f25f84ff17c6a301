#include "cluster/node/run_finder.h"

#include <spdlog/spdlog.h>

#include "base/worker_pool.h"
#include "cluster/catalog/ownership.h"
#include "cluster/catalog/upkeep.h"
#include "cluster/node/lowest_ids.h"
#include "runs/run/run_id.h"

namespace tine {
namespace {

// A run's results are on the best ranked nodes that were alive at the time.
constexpr std::size_t kNodesToRecallFrom = 32;
// A holder that is replaced while a run is being settled gives way to one of the next few.
constexpr std::size_t kLikelyReplacements = 2 * kCopies;

struct Recollection {
  bool wants_tombstones = false;  // Otherwise it is for etcd to say what has been purged.
  std::vector<RunEntry> tombstones;
  std::optional<RunEntry> settled;
  std::vector<NodeId> unaware;  // They answered, and do not have it as settled.
  std::set<NodeId> asked;
  std::vector<NodeId> keepers;  // They gave a copy.

  // A holder saves a new owner under the version that it had, so the latest copy need not be the one that has heard.
  void Add(RunEntry copy) {
    if (copy.stage == RunStage::kRemoved) return tombstones.push_back(std::move(copy));
    if (!settled) settled = copy;
    if (Supersedes(copy, *settled)) std::swap(copy, *settled);
    if (copy.HasResultsOf(*settled)) settled->LearnOfOwner(copy);
  }

  bool is_purged() const {
    return std::ranges::any_of(tombstones, [&](const RunEntry& one) { return Tombstones::Outranks(one, *settled); });
  }
};

// Adds what those of `nodes` say that have not been asked yet. Returns whether there were any.
bool AskMore(const Catalog& catalog, RunId run, std::vector<NodeId> nodes, Recollection& found) {
  std::erase_if(nodes, [&](NodeId node) { return !found.asked.insert(node).second; });
  const auto replies = Errand(catalog.peers).AskAll(nodes, RecallRun{run, found.wants_tombstones});
  for (std::size_t i = 0; i < nodes.size(); ++i) {
    if (replies[i]) found.Add(*replies[i]);
    if (replies[i] && replies[i]->stage == RunStage::kSettled) found.keepers.push_back(nodes[i]);
    if (!replies[i] && replies[i].error().kind == ErrorKind::kNotFound) found.unaware.push_back(nodes[i]);
  }
  return !nodes.empty();
}

// Asks the `holders`, and the best ranked `count` of `others`.
Recollection Ask(const Catalog& catalog, RunId run, std::vector<NodeId> holders, std::vector<NodeId> others,
                 std::size_t count, Recollection found = {}) {
  others = Rank(KeyOf(run), std::move(others));
  others.resize(std::min(others.size(), count));
  AskMore(catalog, run, catalog.peers.view()->LiveFirst(std::move(holders), others), found);
  return found;
}

// The lead may have died while it was telling the holders. Those that can be reached hear before the client does.
RunEntry Spread(const Catalog& catalog, Recollection found) {
  const std::vector<NodeId> holders = found.settled->Holders();
  std::erase_if(found.unaware, [&](NodeId node) { return std::ranges::count(holders, node) == 0; });
  Errand(catalog.peers).AskAll(found.unaware, KeepRun{*found.settled});
  return *std::move(found.settled);
}

std::vector<NodeId> EveryNode(const Catalog& catalog) {
  std::vector<NodeId> nodes;
  for (std::uint32_t id = 0; id < catalog.peers.view()->hosts.size(); ++id) nodes.push_back(NodeId{id});
  return nodes;
}

// A run stays where it is as the cluster grows. These were among the best ranked when they were added: 30 or so of 400.
std::vector<NodeId> OnceBestRanked(const Catalog& catalog, PlacementKey key) {
  const std::shared_ptr<const ClusterView> view = catalog.peers.view();
  std::vector<NodeId> nodes;
  for (const NodeId node : Rank(key, EveryNode(catalog))) {
    const std::size_t seniors = std::ranges::count_if(nodes, [&](NodeId better) { return better < node; });
    if (seniors < kLikelyReplacements && !view->removed.contains(node)) nodes.push_back(node);
  }
  return nodes;
}

// A few at a time, as in Catalog::RecallFromAll, until one has an answer.
void AskTheRest(const Catalog& catalog, RunId run, Recollection& found) {
  const std::shared_ptr<const ClusterView> view = catalog.peers.view();
  std::vector<NodeId> nodes = view->LiveFirst(Rank(KeyOf(run), EveryNode(catalog)));
  std::erase_if(nodes, [&](NodeId node) { return found.asked.contains(node) || view->removed.contains(node); });
  for (std::span<const NodeId> rest = nodes; !rest.empty() && !(found.settled && IsAnswer(found.settled->status));) {
    const std::span<const NodeId> some = rest.first(std::min(rest.size(), kNodesToRecallFrom));
    rest = rest.subspan(some.size());
    AskMore(catalog, run, {some.begin(), some.end()}, found);
  }
}

Result<std::optional<RunEntry>> Recall(const Catalog& catalog, const RunEntry& known, Search search, StaleCopy stale,
                                       bool is_etcd_away) {
  std::vector<NodeId> holders =
      catalog.peers.view()->LiveFirst(known.Holders(), OnceBestRanked(catalog, KeyOf(known.id)));
  Recollection found = Ask(catalog, known.id, std::move(holders), EveryNode(catalog), kNodesToRecallFrom,
                           {.wants_tombstones = is_etcd_away});
  AskMore(catalog, known.id, {catalog.peers.self()}, found);
  // A run that was saved before there were placement groups was placed by its whole id.
  if (!found.settled)
    AskMore(catalog, known.id, OnceBestRanked(catalog, PlacementKey{std::to_underlying(known.id)}), found);
  if (search == Search::kEveryNode) AskTheRest(catalog, known.id, found);
  if (!found.settled) return std::nullopt;
  // That copy may be an old one, and the holders that it names may know better.
  while (AskMore(catalog, known.id, found.settled->Holders(), found)) continue;
  if (found.is_purged()) return std::nullopt;
  // Only an answer outranks what etcd has settled. To spread anything else would give back copies that were let go.
  if (known.stage == RunStage::kSettled && !IsAnswer(found.settled->status)) return std::nullopt;
  if (is_etcd_away && stale == StaleCopy::kIsRefused && found.keepers.size() == 1) {
    const Result<RunEntry> current =
        Errand(catalog.peers).Ask(found.keepers[0], RecallRun{.run = known.id, .only_if_current = true});
    if (!current) return std::unexpected(Error{ErrorKind::kUnavailable, current.error().message, current.error().code});
  }
  return Spread(catalog, std::move(found));
}

// As its lead would. The result has been chosen, so anyone may.
Result<RunEntry> Settle(const Catalog& catalog, const StoredEntry& recorded) {
  const StoredEntry after = TRY(catalog.table.Update(recorded, [&](RunEntry& entry) -> Result<bool> {
    if (entry.stage != RunStage::kRecorded || catalog.census.IsInDoubt(entry)) return false;
    TRY(catalog.SecureAsSettled(entry, Catalog::Sources::kHolders, {}));
    return true;
  }));
  if (after.entry.stage != RunStage::kSettled) return Fail(ErrorKind::kUnavailable, "it has just changed");
  catalog.TellLeadOf(after);
  if (recorded.entry.log) catalog.peers.Tell(NodesOf(recorded.entry.log->replicas), ReviewRun{after.entry.id});
  return after.entry;
}

// The holders of a recorded run hear that it is settled before etcd does, and may have told a client while etcd was
// away. So it may be called running only if they all say that they have not heard.
Result<RunEntry> ConfirmRecorded(const Catalog& catalog, const StoredEntry& stored) {
  const RunEntry& entry = stored.entry;
  if (entry.stage != RunStage::kRecorded || !IsAnswer(entry.status)) return entry;
  const std::vector<NodeId> holders = entry.Holders();
  Recollection found = Ask(catalog, entry.id, holders, catalog.peers.view()->LiveNodes(), kLikelyReplacements);
  const auto is_unaware = [&](NodeId node) { return std::ranges::count(found.unaware, node) > 0; };
  // One that has restarted may have heard, and lost its disk. No holder of an adopted result is known to be as it was.
  const auto is_as_it_was = [view = catalog.peers.view()](const Member& holder) { return view->IsLive(holder); };
  if (!found.settled && std::ranges::all_of(holders, is_unaware) && entry.results() != nullptr &&
      std::ranges::all_of(entry.results()->holders, is_as_it_was)) {
    // Or else they have heard, and have since let go of it.
    const StoredEntry latest = TRY(catalog.table.Read(entry.id));
    if (latest.revision == stored.revision || latest.entry.stage >= RunStage::kSettled) return latest.entry;
    return Fail(ErrorKind::kUnavailable, "run {} has just changed; try again", ToString(entry.id));
  }

  const Result<RunEntry> settled = Settle(catalog, stored);
  if (settled) return settled;
  if (found.settled) {
    RunEntry told = Spread(catalog, std::move(found));
    told.binned = entry.binned;  // A holder may have missed a removal or a restore.
    return told;
  }
  return Fail(ErrorKind::kUnavailable, "the cluster cannot tell yet whether run {} has been acknowledged: {}",
              ToString(entry.id), settled.error().message);
}

std::unexpected<Error> BeingPutBack(RunId run) {
  return Fail(ErrorKind::kUnavailable, "etcd has lost track of run {}, and the nodes are seeing to that; try again",
              ToString(run));
}

// Together, since each may wait for a holder that is silent.
Result<std::vector<RunEntry>> ConfirmAll(const Catalog& catalog, std::span<const StoredEntry> stored) {
  constexpr std::size_t kAtOnce = 16;
  for (const StoredEntry& one : stored) {
    if (catalog.census.IsInDoubt(one.entry)) return BeingPutBack(one.entry.id);
  }
  std::vector<Result<RunEntry>> confirmed(stored.size());
  ForEachInParallel(stored.size(), kAtOnce, [&](std::size_t i) { confirmed[i] = ConfirmRecorded(catalog, stored[i]); });
  std::vector<RunEntry> entries;
  entries.reserve(confirmed.size());
  for (Result<RunEntry>& one : confirmed) entries.push_back(TRY(std::move(one)));
  return entries;
}

// A run can come out of the bin unknown to a holder that is down, or after a backup of etcd was taken. So only etcd can
// say that it is there, and only once every node has put back what etcd had forgotten.
std::unexpected<Error> ConfirmRemoved(const Catalog& catalog, RunId run) {
  const Result<Census> census = catalog.census.ReadComplete();
  if (!census) return std::unexpected(census.error());
  const Result<StoredEntry> stored = catalog.table.Read(run);
  if (!stored) return std::unexpected(stored.error());
  if (!stored->entry.removed() || catalog.census.era() != census->era) return BeingPutBack(run);
  return NoSuchRun(ToString(run));
}

std::unexpected<Error> NoTraceOf(RunId run, bool was_accepted, const Census& census, NodeId self) {
  if (census.may_have_lost_runs()) {
    return Fail(ErrorKind::kAbort,
                "the cluster cannot tell whether there was a run '{}': no node keeps it, but some "
                "were lost when etcd went back to an earlier state",
                ToString(run));
  }
  if (!was_accepted) return NoSuchRun(ToString(run));
  return Fail(ErrorKind::kAbort,
              "the cluster cannot tell what became of run {}: its id shows that it was submitted here, but {} finds no "
              "trace of it; start any nodes that are down, and check that this cluster.toml is the latest",
              ToString(run), ToString(self));
}

// For runs whose entries etcd cannot give.
Result<> AddFromElsewhere(const Catalog& catalog, std::set<RunId> left_out, std::vector<StoredEntry>& entries) {
  if (left_out.empty()) return {};
  for (StoredEntry& stored : TRY(catalog.table.ListAll(RunTable::Scope::kUnsettled))) {
    if (left_out.erase(stored.entry.id) > 0) entries.push_back(std::move(stored));
  }
  for (const RunId run : left_out) {
    const auto [copies, unheard] = catalog.RecallFromAll(run);
    if (copies.empty() && unheard.empty()) continue;
    if (copies.empty()) {
      return Fail(ErrorKind::kUnavailable,
                  "the entry of run {} in etcd is damaged, and {} may have its last copy; start them, or if they are "
                  "lost for good, use `tine cluster remove --force`",
                  ToString(run), NameNodes(unheard));
    }
    const RunEntry* latest = &copies.front();
    for (const RunEntry& copy : copies) latest = Supersedes(copy, *latest) ? &copy : latest;
    // The holder may have missed its coming out of the bin.
    if (latest->removed()) return BeingPutBack(run);
    spdlog::warn("run {}: its entry in etcd is damaged; listing it by a holder's copy", ToString(run));
    entries.push_back({*latest});
  }
  return {};
}

Result<std::vector<StoredEntry>> ReadFound(const Catalog& catalog, const SearchShard::Reply& found,
                                           const RunTable::Filter& filter) {
  std::set<RunId> unread(found.runs.begin(), found.runs.end());
  unread.insert(found.unreadable.begin(), found.unreadable.end());
  std::vector<StoredEntry> entries;
  TRY(catalog.table.ReadEach(std::vector(unread.begin(), unread.end()), [&](const StoredEntry& stored) -> Result<bool> {
    if (stored.revision == 0) return true;
    unread.erase(stored.entry.id);
    if (filter(stored.entry)) entries.push_back(stored);
    return true;
  }));
  TRY(AddFromElsewhere(catalog, std::move(unread), entries));
  return entries;
}

}  // namespace

Result<RunEntry> FindEntry(const Catalog& catalog, RunId run, bool was_accepted, Search search, StaleCopy stale) {
  if (search == Search::kEveryNode && catalog.peers.view()->hosts.size() <= kNodesToRecallFrom) {
    return Fail(ErrorKind::kUnavailable, "there are no other nodes to ask");
  }
  const Result<StoredEntry> stored = catalog.table.Read(run);
  const RunEntry known = stored ? stored->entry : RunEntry{.id = run};
  if (known.removed()) return ConfirmRemoved(catalog, run);
  const bool present = stored && stored->revision != 0;
  const bool settled = known.stage == RunStage::kSettled;
  const bool is_current = known.era() >= catalog.census.era() && !WasGivenUp(known);
  if (present && (is_current || (settled && IsAnswer(known.status)))) {
    return ConfirmRecorded(catalog, *stored);
  }

  if (std::optional<RunEntry> recalled = TRY(Recall(catalog, known, search, stale, /*is_etcd_away=*/!stored))) {
    if (stored) catalog.peers.Tell(recalled->Holders(), ReviewRun{run});
    if (recalled->removed()) return stored ? ConfirmRemoved(catalog, run) : std::unexpected(stored.error());
    return *std::move(recalled);
  }
  if (settled || (WasGivenUp(known) && !catalog.census.IsInDoubt(known))) return known;
  TRY(stored);
  const Census census = TRY(catalog.census.ReadComplete());
  // The last node may have put it back just now.
  if (present || TRY(catalog.table.Read(run)).revision != 0 || catalog.census.era() != census.era) {
    return BeingPutBack(run);
  }
  return NoTraceOf(run, was_accepted, census, catalog.peers.self());
}

Result<std::vector<StoredEntry>> ListDespiteDamage(const Catalog& catalog, const RunTable::Filter& filter) {
  std::set<RunId> left_out;
  std::vector<RunId> listed;
  std::vector<StoredEntry> entries =
      TRY(catalog.table.ListAll(RunTable::Scope::kAll, &left_out, [&](const RunEntry& entry) {
        listed.push_back(entry.id);
        return filter(entry);
      }));
  if (left_out.empty()) return entries;
  for (const RunId run : listed) left_out.erase(run);
  TRY(AddFromElsewhere(catalog, std::move(left_out), entries));
  return entries;
}

Result<std::vector<StoredEntry>> SearchDespiteDamage(const Catalog& catalog, const RunQuery& query,
                                                     const RunTable::Filter& filter) {
  const Result<SearchShard::Reply> found = catalog.indexer.Search(query);
  return found ? ReadFound(catalog, *found, filter) : ListDespiteDamage(catalog, filter);
}

Result<std::uint64_t> CountShort(const Catalog& catalog, std::vector<NodeId> absent) {
  ClusterView view = *catalog.peers.view();
  for (const NodeId node : absent) view.live.erase(node);
  const SearchShard::Reply found = TRY(catalog.indexer.Search({RunQuery::Short{std::move(absent)}}));
  std::vector<StoredEntry> others;
  TRY(AddFromElsewhere(catalog, {found.unreadable.begin(), found.unreadable.end()}, others));
  return found.count +
         std::ranges::count_if(others, [&](const StoredEntry& one) { return IsShortOfCopies(one.entry, view); });
}

Result<ListRunsFrom::Reply> ListSummaries(const Catalog& catalog, const User& user, const ListRunsFrom& request) {
  const etcd::Era era = request.is_follow_up ? catalog.census.era() : TRY(catalog.census.ReadComplete()).era;
  LowestIds<RunSummary> runs(request.first);
  const auto add = [&](const RunEntry& entry) {
    if (entry.removed() || !MayRead(user, entry.spec)) return;
    // An excerpt is only a cache. But one that is still going is among the jobs that `revoke` must find.
    const bool is_sought = IsAdministrator(user) && entry.spec.user == request.only.user;
    if (entry.spec.excerpt && !(is_sought && entry.stage == RunStage::kOpen)) return;
    if (runs.Wants(entry.id)) runs.Add(entry.id, ListedSummaryOf(entry));
  };
  const auto needs_closer_look = [&](const RunEntry& entry) {
    if (entry.stage == RunStage::kRecorded || catalog.census.IsInDoubt(entry)) return MayRead(user, entry.spec);
    add(entry);
    return false;
  };
  std::optional<SearchShard::Reply> found;
  if (!request.only.finds_all()) {
    Result<SearchShard::Reply> searched = catalog.indexer.Search({request.only}, {{era, request.is_follow_up}});
    if (!searched && request.is_follow_up) return std::unexpected(searched.error());
    if (searched) found = *std::move(searched);
  }
  for (const Bytes& summary : found ? std::span(found->summaries) : std::span<Bytes>()) {
    const RunSummary run = TRY(Decode<RunSummary>(summary, "summary"));
    if (Ownership::Of(run).Admits(user) && runs.Wants(run.id)) runs.Add(run.id, run);
  }
  for (const RunEntry& entry : TRY(ConfirmAll(catalog, TRY(found ? ReadFound(catalog, *found, needs_closer_look)
                                                                 : ListDespiteDamage(catalog, needs_closer_look))))) {
    add(entry);
  }
  if (catalog.census.era() != era) return Fail(ErrorKind::kUnavailable, "etcd has just gone back; try again");
  return ListRunsFrom::Reply{runs.Take(), runs.next(), found ? found->count : 0};
}

Result<StoredEntry> FindEntryToChange(const Catalog& catalog, RunId run) {
  StoredEntry stored = TRY(catalog.table.Read(run));
  if (stored.revision != 0 && !catalog.census.IsInDoubt(stored.entry)) return stored;
  TRY(FindEntry(catalog, run));
  return BeingPutBack(run);
}

}  // namespace tine
