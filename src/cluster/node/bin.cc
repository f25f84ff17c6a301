#include "cluster/node/bin.h"

#include <spdlog/spdlog.h>

#include "base/wakeup.h"
#include "cluster/catalog/upkeep.h"
#include "cluster/node/tombstone_mover.h"
#include "runs/run/run_id.h"

namespace tine {
namespace {

std::uint64_t BytesOf(const RunEntry& entry) {
  std::uint64_t bytes = 0;
  for (const Part& part : entry.parts) bytes += part.bytes();
  return bytes;
}

void MakeTombstone(RunEntry& entry) { entry = entry.Tombstone(); }

}  // namespace

void Bin::SetRetention(const Retention& retention) {
  const MutexLock lock(mutex_);
  retention_ = retention;
}

Retention Bin::retention() const {
  const MutexLock lock(mutex_);
  return retention_;
}

BinSize Bin::size() const {
  const MutexLock lock(mutex_);
  return size_;
}

std::vector<NodeId> Bin::Witnesses() const {
  return NodesOf(Place(*peers_.view(), KeyFor(PlacementKey(), peers_.self())));
}

Bin::Clocks Bin::ReadClocks() {
  Clocks clocks{WallClock()};
  const std::vector<NodeId> witnesses = Witnesses();
  const auto replies = Errand(peers_).AskAll(witnesses, ReadClock());
  for (std::size_t i = 0; i < witnesses.size(); ++i) {
    if (!replies[i]) continue;
    clocks = {std::max(clocks.latest, replies[i]->now), clocks.heard + 1,
              clocks.has_others || witnesses[i] != peers_.self()};
  }
  return clocks;
}

std::chrono::milliseconds Bin::LatestClock() { return ReadClocks().latest; }

Result<std::chrono::milliseconds> Bin::ConfirmedClock() {
  const Clocks clocks = ReadClocks();
  if (clocks.has_others || peers_.view()->copies() < kCopies) return clocks.latest;
  return Fail(ErrorKind::kUnavailable, "no other node tells {} the time; start them, and try again",
              ToString(peers_.self()));
}

Binning Bin::Removal() {
  const Clocks clocks = ReadClocks();
  return {.time = clocks.latest, .is_timed = clocks.heard >= peers_.view()->copies()};
}

Result<std::vector<NodeId>> Bin::TellHoldersOfRemoval(RunId run) {
  constexpr std::chrono::seconds kSettlingPatience{3};
  constexpr std::chrono::milliseconds kPollInterval{50};
  const Deadline give_up = After(kSettlingPatience);
  StoredEntry stored = TRY(table_.Read(run));
  // Its lead may just be telling them that it is settled, and nothing of the bin.
  while (stored.entry.binned && stored.entry.stage == RunStage::kRecorded && !Passed(give_up)) {
    Sleep(kPollInterval, {});
    stored = TRY(table_.Read(run));
  }
  // Those of an open run will hear with any result.
  if (!stored.entry.binned || stored.entry.stage == RunStage::kOpen) return {};
  const std::vector<NodeId> keepers = stored.entry.Keepers();
  if (stored.entry.stage == RunStage::kRecorded) return keepers;
  std::vector<NodeId> unaware;
  const auto replies = Errand(peers_).AskAll(keepers, NoteRemoval{stored});
  for (std::size_t i = 0; i < keepers.size(); ++i) {
    if (!replies[i]) unaware.push_back(keepers[i]);
  }
  return unaware;
}

ListBin::Item Bin::ItemOf(const RunEntry& entry) const {
  return {entry.Summary(), *entry.binned, PurgeTime(entry, retention()), BytesOf(entry), entry.restore_time};
}

Result<> Bin::Restore(const SeenRun& seen) {
  const RunId run = seen.id;
  const std::chrono::milliseconds now = TRY(ConfirmedClock());
  const StoredEntry before = TRY(table_.Read(run));
  const StoredEntry after = TRY(table_.Update(before, [&](RunEntry& entry) -> Result<bool> {
    if (before.revision == 0 || entry.stage == RunStage::kRemoved) return NoSuchRun(ToString(run));
    if (seen.IsOutdatedBy(entry)) {
      if (!entry.binned) return false;  // This is a retry.
      return Fail(ErrorKind::kAbort, "run {} has been restored and removed again meanwhile; see `tine bin list`",
                  ToString(run));
    }
    entry.restore_time = std::max(now, std::max(entry.restore_time, seen.restore_time) + std::chrono::milliseconds(1));
    // Written even if it is not in the bin: etcd may have forgotten a removal that a holder has yet to put back.
    entry.binned.reset();
    return true;
  }));
  spdlog::info("run {}: restored from the bin", ToString(run));
  peers_.Tell(after.entry.Keepers(), ReviewRun{run});
  if (after.entry.stage == RunStage::kOpen) return {};  // Its holders will hear with any result.
  if (after.entry.stage == RunStage::kRecorded) {
    if (!IsAnswer(after.entry.status)) return {};
    return Fail(ErrorKind::kUnavailable,
                "run {0} is out of the bin, but is still being saved; repeat `tine bin restore {0}`", ToString(run));
  }

  // Otherwise it would be purged after all if etcd and two disks were lost.
  const std::vector<NodeId> holders = after.entry.Holders();
  std::vector<NodeId> unaware;
  const auto replies = Errand(peers_).AskAll(holders, KeepRun{after.entry});
  for (std::size_t i = 0; i < holders.size(); ++i) {
    if (!replies[i] || !replies[i]->empty()) unaware.push_back(holders[i]);
  }
  const bool is_saved = holders.size() - unaware.size() >= std::min(kCopies, holders.size());
  if (is_saved || !IsAnswer(after.entry.status)) return {};
  return Fail(ErrorKind::kUnavailable,
              "run {0} is out of the bin, but {1} could not save that; start them or wait for repair, and then repeat "
              "`tine bin restore {0}`",
              ToString(run), NameNodes(unaware));
}

Result<std::vector<RunId>> Bin::Purge(std::span<const SeenRun> seen) {
  std::map<RunId, SeenRun> by_id;
  std::vector<RunId> runs;
  for (const SeenRun& run : seen) {
    if (by_id.emplace(run.id, run).second) runs.push_back(run.id);
  }
  std::map<RunId, std::vector<Member>> holders;
  while (true) {
    std::vector<RunId> gone;
    std::vector<StoredEntry> binned;
    for (StoredEntry& stored : TRY(table_.Read(runs))) {
      if (stored.entry.binned && by_id.at(stored.entry.id).IsOutdatedBy(stored.entry)) continue;
      if (stored.entry.removed()) gone.push_back(stored.entry.id);
      if (const Part* results = stored.entry.results()) holders[stored.entry.id] = results->holders;
      if (stored.entry.binned) binned.push_back(std::move(stored));
    }
    TRY(PurgeExcerptsOf(binned));
    const std::set<RunId> purged = TRY(Rewrite(binned, MakeTombstone));
    for (const RunId run : purged) spdlog::info("run {}: purged by the administrator", ToString(run));
    // Otherwise one was being repaired or settled just then.
    if (purged.size() != binned.size()) continue;
    TRY(SpreadTombstones(gone, std::move(holders)));
    return gone;
  }
}

Result<> Bin::PurgeExcerptsOf(std::span<const StoredEntry> runs) {
  std::map<RunId, RunId> wholes;
  std::vector<RunId> named;
  for (const StoredEntry& stored : runs) {
    if (const std::optional<RunId>& excerpt = stored.entry.excerpt)
      wholes[named.emplace_back(*excerpt)] = stored.entry.id;
  }
  std::map<RunId, std::vector<Member>> holders;
  while (!named.empty()) {
    std::vector<StoredEntry> excerpts = TRY(table_.Read(named));
    std::erase_if(excerpts, [&](const StoredEntry& one) {
      return !one.entry.spec.excerpt || one.entry.spec.excerpt->of != wholes.at(one.entry.id);
    });
    for (const StoredEntry& one : excerpts) {
      if (const Part* results = one.entry.results()) holders[one.entry.id] = results->holders;
    }
    // Otherwise one was being repaired or settled just then.
    if (excerpts.empty() || TRY(Rewrite(excerpts, MakeTombstone)).size() == excerpts.size()) break;
  }
  std::erase_if(named, [&](RunId excerpt) { return !holders.contains(excerpt); });
  return SpreadTombstones(named, std::move(holders));
}

Result<> Bin::SpreadTombstones(const std::vector<RunId>& runs, std::map<RunId, std::vector<Member>> holders) {
  if (runs.empty()) return {};
  Failures failures;
  for (const StoredEntry& stored : TRY(table_.Read(runs))) {
    const RunEntry& entry = stored.entry;
    if (stored.revision == 0 || entry.stage != RunStage::kRemoved) continue;
    SendTombstone(peers_, entry, holders[entry.id], failures);
  }
  return {};
}

Result<> Bin::Sweep(std::span<const unsigned> shards, Indexer& indexer, CensusTable& census,
                    const std::stop_token& stop) {
  std::vector<RunId> due;
  BinSize size;
  for (const unsigned shard : shards) {
    const std::shared_ptr<ShardIndex> index = indexer.Of(shard);
    TRY(index->CatchUp());
    index->With([&](const RunIndex& runs) {
      std::ranges::copy(runs.FindDue(retention(), WallClock()), std::back_inserter(due));
      size = {size.runs + runs.bin_size().runs, size.bytes + runs.bin_size().bytes};
    });
  }
  std::vector<StoredEntry> runs = TRY(table_.Read(due));
  Retention agreed;
  {
    const MutexLock lock(mutex_);
    size_ = size;
    agreed = retention_;
  }
  std::chrono::milliseconds earliest = WallClock(), latest = earliest;
  const auto is_not_due = [&](const StoredEntry& stored) { return !IsDue(stored.entry, agreed, earliest); };
  std::erase_if(runs, is_not_due);
  if (runs.empty()) return {};
  // After etcd has gone back, a run may seem to be in the bin until its holders have said that it came out. The listing
  // itself may have been the first to notice, so this comes after it.
  TRY(census.ReadComplete());

  const std::vector<NodeId> witnesses = Witnesses();
  if (witnesses.size() < peers_.view()->copies()) return std::unexpected(ExplainShortage(*peers_.view(), {}));
  for (const auto& reply : Errand(peers_, stop).AskAll(witnesses, ReadClock())) {
    const auto [now, retention] = TRY(reply);
    earliest = std::min(earliest, now);
    latest = std::max(latest, now);
    agreed = Longer(agreed, retention);
  }
  agreed = Longer(agreed, TRY(configs_.Read()).retention);
  agreed = Longer(agreed, TRY(settings_.ReadRetention()));
  if (const std::size_t spared = std::erase_if(runs, is_not_due)) {
    spdlog::info("{} runs are due to go by this node, but not by the clock or the configuration of another", spared);
  }
  const auto due_for = [&](const RunEntry& entry) { return WhatIsDue(entry, agreed, earliest); };
  std::vector<StoredEntry> going = runs;
  std::erase_if(going, [&](const StoredEntry& stored) { return due_for(stored.entry) == Due::kExpiryOfFiles; });
  TRY(PurgeExcerptsOf(going));
  const std::set<RunId> changed = TRY(Rewrite(runs, [&](RunEntry& entry) { CarryOut(due_for(entry), entry, latest); }));
  std::vector<RunId> purged;
  std::map<RunId, std::vector<Member>> holders;
  for (const auto& [entry, revision, checksum] : runs) {
    const Due done = changed.contains(entry.id) ? due_for(entry) : Due::kNothing;
    if (done == Due::kExpiryOfFiles)
      spdlog::info("run {}: its passing tests' files have been let go", ToString(entry.id));
    if (done == Due::kExpiry) spdlog::info("run {}: expired", ToString(entry.id));
    if (done != Due::kPurge) continue;
    spdlog::info("run {}: purged after its time in the bin", ToString(entry.id));
    purged.push_back(entry.id);
    if (const Part* results = entry.results()) holders[entry.id] = results->holders;
  }
  // Their holders save them too, but may be leaving.
  return SpreadTombstones(purged, std::move(holders));
}

Result<std::set<RunId>> Bin::Rewrite(std::span<const StoredEntry> runs, const std::function<void(RunEntry&)>& change) {
  std::set<RunId> written;
  std::vector<StoredEntry> batch;
  std::size_t batch_bytes = 0;
  for (const StoredEntry& stored : runs) {
    StoredEntry next = stored;
    ++next.entry.version;
    change(next.entry);
    const std::size_t bytes = EncodeEntry(next.entry).size();
    if (batch_bytes + bytes > RunTable::kMaxEntryBytes) {
      written.merge(TRY(table_.Replace(std::exchange(batch, {}))));
      batch_bytes = 0;
    }
    batch.push_back(std::move(next));
    batch_bytes += bytes;
  }
  written.merge(TRY(table_.Replace(std::move(batch))));
  for (const auto& [entry, revision, checksum] : runs) {
    if (written.contains(entry.id)) peers_.Tell(entry.Keepers(), ReviewRun{entry.id});
  }
  return written;
}

}  // namespace tine
