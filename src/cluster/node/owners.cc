#include "cluster/node/owners.h"

#include <spdlog/spdlog.h>

#include <numeric>
#include <ranges>

#include "cluster/catalog/job_parts.h"
#include "cluster/node/access.h"
#include "cluster/node/diagnoses.h"
#include "cluster/node/run_finder.h"
#include "net/authority.h"

namespace tine {
namespace {

constexpr std::size_t kNodesToldAtOnce = 32;

// Returns those that have not saved it.
std::vector<NodeId> TellHolders(const Catalog& catalog, const std::map<NodeId, NoteOwners>& notes) {
  const std::vector<std::pair<NodeId, NoteOwners>> all(notes.begin(), notes.end());
  std::vector<Result<Done>> replies(all.size());
  ForEachInParallel(all.size(), kNodesToldAtOnce,
                    [&](std::size_t i) { replies[i] = Errand(catalog.peers).Ask(all[i].first, all[i].second); });
  std::vector<NodeId> unaware;
  for (std::size_t i = 0; i < all.size(); ++i) {
    if (!replies[i] && !catalog.peers.view()->removed.contains(all[i].first)) unaware.push_back(all[i].first);
  }
  return unaware;
}

// A later import asks only the original, so that hears whom each of its copies is given. `owners` are by the originals.
Result<> NoteOwnersOfCopies(const Catalog& catalog, std::map<RunId, Ownership> owners) {
  std::set<RunId> seen;  // Two runs can each be imported as a copy of the other, once etcd has lost one.
  while (!owners.empty()) {
    std::map<RunId, Ownership> next;
    const auto note = [&](const StoredEntry& stored) -> Result<std::optional<RunEntry>> {
      RunEntry entry = stored.entry;
      const Ownership& owner = owners.at(entry.id);
      seen.insert(entry.id);
      if (entry.copy_of && !seen.contains(*entry.copy_of)) next[*entry.copy_of] = owner;
      if (entry.stage < RunStage::kSettled || entry.OwnerOfCopies() == owner) return std::nullopt;
      ++entry.version;
      entry.owner_of_copies = owner;
      return entry;
    };
    const auto originals = std::views::keys(owners);
    TRY(catalog.table.UpdateAll({originals.begin(), originals.end()}, note));
    owners = std::move(next);
  }
  return {};
}

// How much more the cluster can store, with each copy on another node. In a large one, some disks stand for them all.
std::uint64_t MeasureClusterRoom(const Catalog& catalog) {
  const std::shared_ptr<const ClusterView> view = catalog.peers.view();
  std::vector<NodeId> nodes = view->LiveNodes();
  std::erase_if(nodes, [&](NodeId node) { return view->inactive.contains(node) || view->silent.contains(node); });
  std::vector<NodeId> asked;
  for (std::size_t i = 0; i < nodes.size(); i += 1 + nodes.size() / kNodesToldAtOnce) asked.push_back(nodes[i]);
  std::vector<std::uint64_t> rooms;
  for (const Result<std::uint64_t>& room : Errand(catalog.peers).AskAll(asked, MeasureRoom())) {
    if (room) rooms.push_back(*room * nodes.size() / asked.size());
  }
  if (rooms.empty()) return catalog.vault.FreeBytes();
  std::ranges::sort(rooms);
  std::uint64_t room_bytes = UINT64_MAX;
  // However roomy a disk is, it takes one copy, and the others must take the rest.
  for (std::size_t copies = std::min(kCopies, rooms.size()); copies > 0; --copies, rooms.pop_back()) {
    room_bytes = std::min(room_bytes, std::reduce(rooms.begin(), rooms.end()) / copies);
  }
  return room_bytes;
}

}  // namespace

Result<std::optional<RunEntry>> FindOriginal(const Catalog& catalog, const SubmitRun& request) {
  if (!request.imported || request.imported->original_id.empty()) return std::nullopt;
  const RunEnding& ending = *request.imported;
  JobParts job = TRY(JobParts::Of(request.spec, {}));
  job.parts.push_back(ending.results);
  const RunEntry exported{.spec = {.job = job.job}, .parts = job.parts, .status = ending.status, .gist = ending.gist};
  constexpr std::size_t kFirstIds = 2;  // The export's, and the one that a run from a removed node's disk is given.
  for (const RunId id : ending.original_id | std::views::take(kFirstIds)) {
    if (id == request.run) continue;
    RunEntry original = TRY(catalog.table.Read(id)).entry;
    const bool says_nothing = original.stage == RunStage::kRemoved && original.Fingerprint().empty();
    if (says_nothing || original.Fingerprint() == exported.Fingerprint()) return original;
  }
  return std::nullopt;
}

Result<Ownership> OwnerOfNewRun(const Catalog& catalog, Level level, const User& user, const SubmitRun& request,
                                const std::optional<RunEntry>& original) {
  const RunSpec& spec = request.spec;
  Ownership owner{user.name, user.groups};
  if (request.imported && IsAdministrator(user) && Authority::CheckUserName(spec.user)) {
    owner = {spec.user, spec.groups.value_or(Groups())};
    TRY(Authority::CheckGroups(*owner.groups));
  } else if (spec.excerpt) {
    // It has the run's program and inputs, so it must not be open to more groups.
    const RunEntry whole = TRY(FindEntryToChange(catalog, spec.excerpt->of)).entry;
    TRY(CheckMayRead(user, whole));
    owner.groups = whole.spec.groups;
  } else if (spec.groups && !request.imported) {
    // Likewise a replay.
    std::erase_if(*owner.groups,
                  [&](const std::string& group) { return std::ranges::count(*spec.groups, group) == 0; });
  }
  if (original && IsAdministrator(user)) owner = original->OwnerOfCopies().value_or(owner);
  if (level < kLevelOfPrivateRuns) owner.groups.reset();
  return owner;
}

Result<AssignRuns::Reply> AssignOwners(const Catalog& catalog, Level level, AssignRuns request) {
  TRY(CheckHasOwners(level));
  std::vector<RunId> runs;
  for (auto& [run, owner] : request.owners) {
    owner.groups = owner.groups.value_or(Groups());
    TRY(Authority::CheckUserName(owner.user));
    TRY(Authority::CheckGroups(*owner.groups));
    runs.push_back(run);
  }
  TRY(catalog.census.ReadComplete());

  std::set<RunId> assigned;
  std::map<NodeId, NoteOwners> notes;
  std::map<RunId, Ownership> owners_of_copies;
  const auto assign = [&](const StoredEntry& stored) -> Result<std::optional<RunEntry>> {
    RunEntry entry = stored.entry;
    const bool is_named = request.owners.contains(entry.id);
    const auto owner = request.owners.find(is_named || !entry.spec.excerpt ? entry.id : entry.spec.excerpt->of);
    if (entry.stage != RunStage::kSettled || owner == request.owners.end()) return std::nullopt;
    if (is_named) assigned.insert(entry.id);
    if (is_named && entry.excerpt) runs.push_back(*entry.excerpt);
    if (entry.copy_of) owners_of_copies[*entry.copy_of] = owner->second;
    const bool is_new = std::exchange(entry.owner_of_copies, {}) || Ownership::Of(entry.spec) != owner->second ||
                        (level >= kLevelOfEvidence && entry.assigned_in == 0);
    owner->second.ApplyTo(entry.spec);
    if (is_new) ++entry.version;
    if (is_new && level >= kLevelOfEvidence) entry.assigned_in = entry.version;
    for (const NodeId node : entry.Keepers()) {
      notes[node].owners[entry.id] = owner->second;
      if (entry.assigned_in != 0) notes[node].assigned_in[entry.id] = entry.assigned_in;
    }
    return is_new ? std::optional(entry) : std::nullopt;
  };
  TRY(catalog.table.UpdateAll(std::exchange(runs, {}), assign));
  TRY(catalog.table.UpdateAll(std::exchange(runs, {}), assign));  // Their excerpts.
  TRY(NoteOwnersOfCopies(catalog, std::move(owners_of_copies)));
  std::erase_if(request.owners, [&](const auto& owner) { return !assigned.contains(owner.first); });
  TRY(NoteReadersInDiagnoses(catalog, request.owners));
  return AssignRuns::Reply{{assigned.begin(), assigned.end()}, TellHolders(catalog, notes)};
}

Result<ShowUsage::Reply> ReportUsage(const Catalog& catalog, const ClusterConfig& cluster, const User& user) {
  TRY(CheckHasOwners(cluster.level));
  const bool sees_all = IsAdministrator(user) || std::ranges::count(user.groups, ShowUsage::kGroup) > 0;
  const SearchShard::Reply found = TRY(catalog.indexer.Search({RunQuery::Used{sees_all ? "" : user.name}}));
  ShowUsage::Reply rows;
  if (!sees_all) rows.try_emplace(user.name);
  for (const auto& [name, usage] : found.usage) {
    if (!name.starts_with(kBinOf)) rows[name] = {usage.runs, usage.cpu_time, usage.bytes()};
  }
  for (const auto& [name, bytes] : cluster.quota_bytes) {
    if (sees_all || name == user.name) rows[name].quota_bytes = bytes;
  }
  return rows;
}

Result<> CheckQuota(const Catalog& catalog, const ClusterConfig& cluster, const std::string& user) {
  const auto quota = cluster.quota_bytes.find(user);
  if (quota == cluster.quota_bytes.end()) return {};
  Result<SearchShard::Reply> found = catalog.indexer.Search({RunQuery::Used{user}});
  // A night's jobs must not be lost because the runs are being indexed.
  if (!found) spdlog::warn("cannot check the quota of {}, so the job is taken: {}", user, found.error().message);
  const std::uint64_t bytes = found ? found->usage[user].bytes() : 0;
  if (bytes <= quota->second) {
    // So `rm` makes room at once, for as long as the disks can spare it.
    if (found) found->usage[user].Merge(found->usage[kBinOf + user]);
    const std::uint64_t removed_bytes = found ? found->usage[user].bytes() - bytes : 0;
    if (bytes + removed_bytes <= quota->second || removed_bytes <= MeasureClusterRoom(catalog) / 2) return {};
    return Fail(ErrorKind::kAbort,
                "the job is refused: the runs that {} has removed still take {} bytes, past the quota of {}, and the "
                "disks are filling; ask the administrator for a `tine bin purge`",
                user, removed_bytes, quota->second);
  }
  return Fail(ErrorKind::kAbort,
              "the job is refused: the runs of {} take {} bytes, past the quota of {}; `tine rm` some, or ask the "
              "administrator for more",
              user, bytes, quota->second);
}

}  // namespace tine
