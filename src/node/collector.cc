#include "node/collector.h"

#include <spdlog/spdlog.h>

#include "run/run_id.h"

namespace tine {
namespace {

using namespace std::chrono_literals;

constexpr auto kRoundInterval = 2s;
constexpr auto kSweepInterval = 30s;
constexpr auto kLeastPause = 250ms;
constexpr std::size_t kMaxHints = 1 << 16;
// A run's results are on the best ranked nodes that were alive at the time. Others find out at their next full review.
constexpr std::size_t kLikelyHolders = 32;
// A full review comes this long after the last, and later for each run, which bounds each node's load on etcd.
constexpr auto kFullReviewInterval = 15s;
constexpr auto kFullReviewIntervalPerRun = 1s;
// An open run that etcd has not had for this long was never submitted, or was lost with etcd before it had a result.
constexpr auto kSubmitTime = 10min;

}  // namespace

Collector::Collector(const Catalog& catalog, SharedLogReplica& logs, const Leads& leads, CensusTaker& census_taker)
    : catalog_(catalog),
      logs_(logs),
      leads_(leads),
      census_taker_(census_taker),
      thread_(std::bind_front(&Collector::Run, this)) {}

void Collector::Hint(RunId run) {
  const std::lock_guard lock(mutex_);
  if (hinted_.size() < kMaxHints) hinted_.insert(run);
  wakeup_.Ring();
}

void Collector::ReviewAll() {
  const std::lock_guard lock(mutex_);
  next_full_review_ = {};
  wakeup_.Ring();
}

void Collector::Run(const std::stop_token& stop) {
  while (wakeup_.Sleep(kRoundInterval, stop) && Sleep(kLeastPause, stop)) {
    const Result<> reviewed = ReviewDue();
    if (!reviewed) spdlog::warn("cannot review the runs kept here: {}", reviewed.error().message);
    if (const Result<> freed = CollectIfDue(); !freed) spdlog::warn("cannot free space: {}", freed.error().message);
  }
}

// Soon after something was unpinned; and now and then for what was never pinned.
Result<> Collector::CollectIfDue() {
  const Deadline now = After(0s);
  const bool owed = last_collected_ < last_unpinned_ + Holdings::kGrace + 1s;
  if (now < last_collected_ + (owed ? 1s : kSweepInterval)) return {};
  TRY(catalog_.holdings.Collect(leads_.BusySince(now), now));
  last_collected_ = now;
  return {};
}

Result<> Collector::ReviewDue() {
  std::unique_lock lock(mutex_);
  std::set<RunId> runs = std::exchange(hinted_, {});
  const Deadline due = next_full_review_;
  lock.unlock();
  const auto mend_entries = [&] {
    for (const RunId run : catalog_.table.TakeUnreadable()) {
      // A node that was itself told must not pass the word on, or it would go round for ever.
      const Result<> mended = MendEntry(run, /*tell_others=*/!runs.contains(run));
      if (!mended) spdlog::error("run {}: cannot read its entry in etcd: {}", ToString(run), mended.error().message);
    }
  };
  mend_entries();
  if (runs.empty() && !Passed(due)) return {};

  const std::vector<LogName> logs = logs_.With([](LogReplica& replica) { return replica.List(); });
  if (Passed(due)) {
    for (const RunId run : TRY(catalog_.holdings.List())) runs.insert(run);
    for (const LogName& log : logs) runs.insert(log.run);
  }
  for (const StoredEntry& current : TRY(catalog_.table.Read(std::vector(runs.begin(), runs.end())))) {
    if (!census_taker_.has_reported()) {
      lock.lock();
      next_full_review_ = {};
      return {};
    }
    const Result<> reviewed = Review(current, logs);
    if (!reviewed && reviewed.error().kind != ErrorKind::kNotFound) {
      spdlog::warn("run {}: cannot review it: {}", ToString(current.entry.id), reviewed.error().message);
    }
  }
  mend_entries();
  lock.lock();
  if (Passed(due) && next_full_review_ == due) {
    next_full_review_ = After(kFullReviewInterval + runs.size() * kFullReviewIntervalPerRun);
  }
  return {};
}

Result<> Collector::Review(const StoredEntry& current, std::span<const LogName> logs) {
  const RunId run = current.entry.id;
  if (current.revision != 0) unknown_since_.erase(run);
  const bool abandoned =
      current.revision == 0 && Passed(unknown_since_.try_emplace(run, After(0s)).first->second + kSubmitTime);
  for (const LogName& log : logs) {
    if (log.run != run || !(abandoned || IsObsolete(log.generation, current))) continue;
    logs_.With([&](LogReplica& replica) { replica.Remove(log); });
  }
  if (abandoned) {
    unknown_since_.erase(run);
    TRY(catalog_.holdings.Abandon(run));
  }
  const Verdict verdict = TRY(catalog_.holdings.Review(current));
  if (verdict == Verdict::kTrim || verdict == Verdict::kRelease) last_unpinned_ = After(0s);
  if (verdict == Verdict::kLeave) return EndForsakenProposal(current);
  if (verdict != Verdict::kRestore || TRY(census_taker_.DetectLoss(TRY(catalog_.holdings.Find(run)).entry))) return {};
  return Restore(current);
}

// A repair that stopped being needed leaves its copy waiting for a version that nobody will write; and so does a
// proposal that etcd has forgotten. Writing the entry as it is makes that proposal fail for certain, and so the copy
// can go.
Result<> Collector::EndForsakenProposal(const StoredEntry& current) {
  const RunEntry& entry = current.entry;
  if (entry.stage != RunStage::kSettled || std::ranges::count(entry.Keepers(), catalog_.peers.self()) > 0) return {};
  const RunEntry held = TRY(catalog_.holdings.Find(entry.id)).entry;
  const std::vector<NodeId> holders = entry.Holders();
  const bool was_not_needed = held.version == entry.version + 1 && held.HasResultsOf(entry) &&
                              !NeedsRepair(entry, *catalog_.peers.view(), {holders.begin(), holders.end()});
  const bool was_forgotten = held.version > entry.version && held.era() < catalog_.census.era() &&
                             !(held.stage == RunStage::kSettled && IsAnswer(held.status));
  if (!was_not_needed && !was_forgotten) return {};
  TRY(catalog_.table.Update(current, [&](RunEntry& next) -> Result<bool> {
    return std::exchange(next.version, held.version) == entry.version + 1;
  }));
  Hint(entry.id);
  return {};
}

Result<> Collector::MendEntry(RunId run, bool tell_others) {
  const std::optional<etcd::Revision> damaged = TRY(catalog_.table.Mend(run));
  if (!damaged) return {};
  if (const auto held = catalog_.holdings.Find(run); held && held->entry.stage == RunStage::kSettled) {
    spdlog::error("run {}: its entry in etcd is damaged; putting back the copy that is kept here", ToString(run));
    return Restore({{.id = run}, *damaged});
  }
  if (!tell_others) return {};
  spdlog::error("run {}: its entry in etcd is damaged; asking its holders to put it back", ToString(run));
  std::vector<NodeId> nodes = Rank(KeyOf(run), catalog_.peers.view()->LiveNodes());
  nodes.resize(std::min(nodes.size(), kLikelyHolders));
  catalog_.peers.Tell(nodes, ReviewRun{run});
  return {};
}

Result<> Collector::Restore(const StoredEntry& current) {
  const RunEntry held = TRY(catalog_.holdings.Find(current.entry.id)).entry;
  const StoredEntry restored = TRY(catalog_.table.Update(current, [&](RunEntry& entry) -> Result<bool> {
    if (entry.version != current.entry.version + 1) return false;
    entry = Restored(held, current.entry, catalog_.census.era());
    // Our copy may be from before it came out of the bin, so its time there starts again.
    if (entry.binned) entry.binned->time = std::max(entry.binned->time, WallClock());
    return true;
  }));
  catalog_.TellLeadOf(restored);
  return {};
}

}  // namespace tine
