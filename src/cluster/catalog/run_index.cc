#include "cluster/catalog/run_index.h"

#include <unordered_set>

#include "runs/run/run_id.h"

namespace tine {
namespace {

std::uint64_t ShortHashOf(const auto&... values) { return std::hash<Hash>()(HashValues("run index", values...)); }

}  // namespace

bool HasRestarted(const Member& holder, const ClusterView& view) {
  const auto live = view.live.find(holder.node);
  return live != view.live.end() && holder.incarnation != kUnproven && holder.incarnation != live->second;
}

ShareDigest ShareDigestOf(const RunEntry& entry) {
  std::vector<Part> parts = entry.parts;
  for (Part& part : parts) {
    for (Member& holder : part.holders) holder.incarnation = kUnproven;
    std::ranges::sort(part.holders);
  }
  return ShareDigest{
      ShortHashOf(entry.era(), entry.stage, entry.status, entry.binned.has_value(), entry.restore_time, parts)};
}

void Credit(const Member& life, std::vector<Member>& holders) {
  for (Member& holder : holders) {
    if (holder.node == life.node && holder.incarnation != kUnproven) holder = life;
  }
}

RunSummary ListedSummaryOf(const RunEntry& entry) {
  RunSummary run = entry.Summary();
  const bool is_import = entry.epoch == Epoch{} && entry.start_time.count() != 0;
  // A run that no lead ended has no wall time to add.
  if (!is_import) run.start_time = entry.gist.wall_time.count() == 0 ? entry.end_time : entry.start_time;
  return run;
}

void RunIndex::Set(const StoredEntry& stored) {
  const RunEntry& entry = stored.entry;
  if (const auto known = rows_.find(entry.id); known != rows_.end() && known->second.revision == stored.revision)
    return;
  // A running job's entry is written again and again, and names its holders in the lives in which it began.
  std::vector<Holders> credited;
  if (const auto known = rows_.find(entry.id);
      known != rows_.end() && entry.stage == RunStage::kOpen && known->second.digest == ShareDigestOf(entry)) {
    for (const IndexedPart& part : known->second.parts) credited.push_back(part.holders->first);
  }
  Erase(entry.id);
  if (entry.stage == RunStage::kRemoved) return;
  if (entry.stage == RunStage::kOpen && entry.progress) progress_[entry.id] = entry.progress->copies;
  Row row{.revision = stored.revision,
          .digest = ShareDigestOf(entry),
          .lifetime = entry,
          .submit_time = entry.spec.submit_time,
          .end_time = ListedSummaryOf(entry).end_time(),
          .owner = &*owners_.insert(Ownership::Of(entry.spec)).first,
          .charge = UsageLedger::Charge::Of(entry),
          .night = std::hash<std::string>()(entry.spec.night),
          .name = std::hash<std::string>()(entry.spec.name),
          .job = entry.Summary().job_key(),
          .entry_bytes = static_cast<std::uint32_t>(EncodeEntry(entry).size()),
          .era = entry.era()};
  std::vector<Holders> holders;
  const bool is_held = !entry.Holders().empty();
  row.parts.reserve(entry.parts.size());
  for (const Part& part : entry.parts) {
    row.bytes += part.bytes();
    if (!is_held) continue;
    row.parts.push_back({.file = ShortHashOf(part.file.root, NodesOf(part.holders))});
    holders.push_back(part.holders);
    if (credited.size() != entry.parts.size()) continue;
    for (const Member& life : credited[holders.size() - 1]) {
      if (life.incarnation != kUnproven) Credit(life, holders.back());
    }
  }
  if (entry.binned) ++bin_size_.runs, bin_size_.bytes += row.bytes;
  usage_.Add(row.owner->user, row.charge);
  Link(entry.id, rows_.emplace(entry.id, std::move(row)).first->second, std::move(holders));
}

void RunIndex::Erase(RunId run) {
  const auto row = rows_.extract(run);
  if (!row) return;
  if (row.mapped().lifetime.binned) --bin_size_.runs, bin_size_.bytes -= row.mapped().bytes;
  usage_.Remove(row.mapped().owner->user, row.mapped().charge);
  Unlink(run, row.mapped());
  lacking_.erase(run);
  progress_.erase(run);
}

void RunIndex::Link(RunId run, Row& row, std::vector<Holders> holders) {
  for (std::size_t i = 0; i < holders.size(); ++i) {
    std::ranges::sort(holders[i]);
    row.parts[i].holders = by_holders_.try_emplace(std::move(holders[i])).first;
    row.parts[i].holders->second.insert(run);
  }
}

void RunIndex::Unlink(RunId run, const Row& row) {
  std::vector<ByHolders::iterator> emptied;  // Two parts may have the same holders.
  for (const IndexedPart& part : row.parts) {
    if (part.holders->second.erase(run) > 0 && part.holders->second.empty()) emptied.push_back(part.holders);
  }
  for (const ByHolders::iterator holders : emptied) by_holders_.erase(holders);
}

std::vector<RunId> RunIndex::RunsWith(const std::function<bool(const Holders&)>& is_wanted,
                                      std::vector<RunId> others) const {
  for (const auto& [holders, runs] : by_holders_) {
    if (is_wanted(holders)) others.insert(others.end(), runs.begin(), runs.end());
  }
  std::ranges::sort(others);
  others.erase(std::ranges::unique(others).begin(), others.end());
  return others;
}

bool RunIndex::Lacks(NodeId node, RunId run, const ClusterView& view) const {
  const auto found = lacking_.find(run);
  return found != lacking_.end() &&
         std::ranges::any_of(found->second, [&](const Member& one) { return one.node == node && view.IsLive(one); });
}

std::vector<CheckCopies> RunIndex::Questions(const ClusterView& view,
                                             const std::function<bool(NodeId)>& is_busy) const {
  std::map<NodeId, std::set<RunId>> in_doubt;
  for (const auto& [holders, runs] : by_holders_) {
    for (const Member& holder : holders) {
      if (!HasRestarted(holder, view) || is_busy(holder.node)) continue;
      std::set<RunId>& asked = in_doubt[holder.node];
      for (auto run = runs.begin(); run != runs.end() && asked.size() < CheckCopies::kMaxRuns; ++run) {
        if (!Lacks(holder.node, *run, view)) asked.insert(*run);
      }
    }
  }
  std::vector<CheckCopies> questions;
  for (const auto& [node, runs] : in_doubt) {
    if (runs.empty()) continue;
    CheckCopies& question = questions.emplace_back(Member{node, view.live.at(node)});
    for (const RunId run : runs) question.runs.emplace_back(run, rows_.at(run).digest);
  }
  return questions;
}

void RunIndex::OnAnswer(const CheckCopies& question, const CheckCopies::Reply& lacking) {
  const NodeId node = question.holder.node;
  for (const auto& [run, digest] : question.runs) {
    const auto row = rows_.find(run);
    if (row == rows_.end() || row->second.digest != digest) continue;
    if (std::ranges::binary_search(lacking, run)) {
      std::erase_if(lacking_[run], [&](const Member& one) { return one.node == node; });
      lacking_[run].push_back(question.holder);
      continue;
    }
    std::vector<Holders> holders;
    for (const IndexedPart& part : row->second.parts)
      Credit(question.holder, holders.emplace_back(part.holders->first));
    Unlink(run, row->second);
    Link(run, row->second, std::move(holders));
  }
}

CopyEstimate RunIndex::EstimateOf(RunId run, const Holders& holders, const ClusterView& view,
                                  const std::set<NodeId>& lost) const {
  std::size_t likely = 0;
  std::size_t possible = 0;
  std::size_t counted = 0;
  for (const Member& holder : holders) {
    if (holder.incarnation == kUnproven || (HasRestarted(holder, view) && Lacks(holder.node, run, view))) continue;
    ++possible;
    counted += view.IsLive(holder);
    likely += view.IsLive(holder) || (!view.live.contains(holder.node) && !lost.contains(holder.node));
  }
  const auto capped = [](std::size_t count) { return static_cast<std::uint8_t>(std::min(count, kCopies)); };
  return {capped(likely), capped(possible), capped(counted)};
}

void RunIndex::Backlog::Merge(Backlog other) {
  std::ranges::inplace_merge(runs, runs.insert(runs.end(), other.runs.begin(), other.runs.end()));
  put_off.merge(other.put_off);
}

RunIndex::Backlog RunIndex::FindNeedy(const ClusterView& view, const std::set<NodeId>& lost,
                                      const std::function<bool(RunId)>& is_put_off) const {
  std::vector<RunId> lacking;
  for (const auto& [run, holders] : lacking_) {
    if (std::ranges::any_of(holders, [&](const Member& one) { return view.IsLive(one); })) lacking.push_back(run);
  }
  const auto needs_repair = [&](Holders holders) {
    for (Member& holder : holders) {
      if (HasRestarted(holder, view)) holder.incarnation = view.live.at(holder.node);
    }
    return NeedsRepair(holders, view, lost);
  };
  Backlog backlog;
  std::unordered_set<std::uint64_t> covered;  // The files for which some run stands.
  for (const RunId run : RunsWith(needs_repair, std::move(lacking))) {
    const Row& row = rows_.at(run);
    if (row.lifetime.stage == RunStage::kRecorded) continue;
    if (is_put_off(run)) {
      backlog.put_off.insert(run);
      continue;
    }
    NeedyRun& one =
        backlog.runs.emplace_back(NeedyRun{.revision = row.revision, .run = run, .entry_bytes = row.entry_bytes});
    for (const IndexedPart& part : row.parts) {
      const CopyEstimate estimate = EstimateOf(run, part.holders->first, view, lost);
      one.any = std::min(one.any, estimate);
      if (estimate < CopyEstimate() && covered.insert(part.file).second) one.own = std::min(one.own, estimate);
    }
  }
  std::ranges::sort(backlog.runs);
  return backlog;
}

std::uint64_t RunIndex::CountShort(const ClusterView& view) const {
  const auto lacks_copy = [&](const Holders& holders) { return CopiesOf(holders, view).proven < view.copies(); };
  std::vector<RunId> running;
  for (const auto& [run, copies] : progress_) {
    if (std::ranges::any_of(copies, lacks_copy)) running.push_back(run);
  }
  return RunsWith([&](const Holders& holders) { return IsShortOfCopies(holders, view); }, std::move(running)).size();
}

std::vector<RunId> RunIndex::FindDue(const Retention& retention, std::chrono::milliseconds now) const {
  std::vector<RunId> due;
  for (const auto& [run, row] : rows_) {
    if (IsDue(row.lifetime, retention, now)) due.push_back(run);
  }
  return due;
}

bool RunIndex::IsWanted(const RunQuery& query, RunId run, const Row& row) {
  if (row.lifetime.stage < RunStage::kSettled) return true;
  if (const auto* recent = std::get_if<RunQuery::Recent>(&query.what)) {
    return row.end_time >= recent->since &&
           (recent->night.empty() || row.night == std::hash<std::string>()(recent->night)) &&
           (recent->name.empty() || row.name == std::hash<std::string>()(recent->name)) &&
           ToString(run).starts_with(recent->id_prefix);
  }
  const auto has_holder = [&](const auto& is_wanted) {
    return std::ranges::any_of(
        row.parts, [&](const IndexedPart& part) { return std::ranges::any_of(part.holders->first, is_wanted); });
  };
  if (const auto* held = std::get_if<RunQuery::HeldBy>(&query.what))
    return has_holder([&](const Member& one) { return std::ranges::count(held->nodes, one.node) > 0; });
  if (const auto* proved = std::get_if<RunQuery::ProvedBefore>(&query.what))
    return row.era < proved->era && has_holder([](const Member& one) { return one.incarnation != kUnproven; });
  return row.lifetime.binned.has_value();
}

std::vector<RunId> RunIndex::FindLastRuns(const RunQuery::Recent& query) const {
  std::map<JobKey, std::map<std::chrono::milliseconds, RunId>> runs_of;
  for (const auto& [job, time] : query.last_before) runs_of.try_emplace(job);
  for (const auto& [run, row] : rows_) {
    const auto wanted = runs_of.find(row.job);
    if (wanted != runs_of.end() && row.is_listed_as_finished()) wanted->second[row.submit_time] = run;
  }
  std::set<RunId> last;
  for (const auto& [job, time] : query.last_before) {
    const auto& runs = runs_of.at(job);
    if (const auto next = runs.lower_bound(time); next != runs.begin()) last.insert(std::prev(next)->second);
  }
  return {last.begin(), last.end()};
}

SearchShard::Reply RunIndex::Search(const RunQuery& query, const ClusterView& view) const {
  if (const auto* is_short = std::get_if<RunQuery::Short>(&query.what)) {
    ClusterView without = view;
    for (const NodeId node : is_short->absent) without.live.erase(node);
    return {.count = CountShort(without)};
  }
  if (const auto* used = std::get_if<RunQuery::Used>(&query.what)) return {.usage = usage_.Read(used->user)};
  SearchShard::Reply reply;
  const auto* recent = std::get_if<RunQuery::Recent>(&query.what);
  if (recent != nullptr && !recent->last_before.empty()) return {.runs = FindLastRuns(*recent)};
  for (const auto& [run, row] : rows_) {
    if (recent != nullptr && recent->reader && !row.owner->Admits(*recent->reader)) continue;
    if (IsWanted(query, run, row)) {
      reply.runs.push_back(run);
    } else if (recent != nullptr && row.is_listed_as_finished() &&
               (recent->user.empty() || row.owner->user == recent->user)) {
      ++reply.count;
    }
  }
  return reply;
}

}  // namespace tine
