#include "cluster/node/collector.h"

#include <spdlog/spdlog.h>

#include "runs/run/run_id.h"

namespace tine {
namespace {

using namespace std::chrono_literals;

constexpr auto kRoundInterval = 2s;
constexpr auto kSweepInterval = 30s;
constexpr auto kLeastPause = 250ms;
constexpr std::size_t kMaxHints = 1 << 16;
// Of a full review. After a restart, all of a large vault at once would crowd out hints here, and repair in etcd.
constexpr std::size_t kRunsReviewedPerRound = 1000;
// A full review comes this long after the last, and later for each run, which bounds each node's load on etcd.
constexpr std::chrono::milliseconds kFullReviewInterval = 15s;
constexpr auto kFullReviewIntervalPerRun = 1s;
// And that of all nodes together, also when etcd is too slow to answer them.
constexpr auto kFullReviewIntervalPerNode = 150ms;
constexpr auto kRetryIntervalPerNode = 20ms;

int CountNodes(const Catalog& catalog) { return static_cast<int>(catalog.peers.view()->hosts.size()); }

// After a power cut or an overload all nodes join at once. In a large cluster they then take turns.
Deadline FirstFullReview(const Catalog& catalog) {
  constexpr std::uint32_t kNodesAtOnce = 32;
  return After(std::chrono::seconds(2 * (std::to_underlying(catalog.peers.self()) / kNodesAtOnce)));
}

Deadline NextFullReview(const Catalog& catalog, std::size_t runs) {
  return After(std::max(kFullReviewInterval, CountNodes(catalog) * kFullReviewIntervalPerNode) +
               runs * kFullReviewIntervalPerRun);
}

// Or repair would call a part lost that has only moved to one of them.
void AddPlacesToLook(RunEntry& entry, std::span<const NodeId> nodes) {
  for (Part& part : entry.parts) {
    if (part.holders.size() < kCopies) continue;  // Among the first three they would be taken for copies.
    for (const NodeId node : nodes) {
      if (std::ranges::count(part.holders, node, &Member::node) == 0) part.holders.push_back({node, kUnproven});
    }
  }
}

// This copy may be from before the run moved, or came out of the bin. Three nodes saved that, but two may have old
// disks by now, and the third may be one that it does not name.
Result<> BringUpToDate(const Catalog& catalog, RunEntry& held) {
  auto [copies, unheard] = catalog.RecallFromAll(held.id);
  for (RunEntry& copy : copies) {
    if (copy.HasResultsOf(held) && copy.era() <= catalog.census.era() && Supersedes(copy, held)) std::swap(held, copy);
    if (copy.HasResultsOf(held)) held.LearnOfOwner(copy);
    held.LearnOfRestore(copy);
  }
  if (unheard.empty()) return {};
  if (!held.binned) {
    AddPlacesToLook(held, unheard);
    held.end_time = std::max(held.end_time, catalog.bin.LatestClock());  // Its retention may have started again.
    return {};
  }
  return Fail(ErrorKind::kUnavailable, "only {} can say whether it is still in the bin; start them, or remove them",
              NameNodes(unheard));
}

bool IsCutOff(NodeId node, const ClusterView& view) { return view.live.contains(node) && view.silent.contains(node); }

bool PinsAPartOf(const RunEntry& entry, std::span<const FileRef> pins) {
  return std::ranges::any_of(entry.parts, [&](const Part& part) { return std::ranges::count(pins, part.file) > 0; });
}

// A copy that does not name this node may have come with another node's disk. If its other holders' disks have been
// mixed up too, what etcd says of its copies is not true, so it stays until the holders themselves say that they have
// the run. False if only those have not said so from which this node is cut off.
Result<bool> CheckHoldersHaveMisplacedCopy(const Catalog& catalog, const RunEntry& entry) {
  const auto names_self = [&](const RunEntry& one) {
    return std::ranges::count(one.Keepers(), catalog.peers.self()) > 0;
  };
  if (!entry.has_settled_results() || names_self(entry)) return true;
  const auto [held, pins] = TRY(catalog.holdings.Find(entry.id));
  // Or it is no copy of any part, but what the run's workers or lead put here while it was open.
  if (names_self(held) || !PinsAPartOf(held, pins)) return true;
  const std::vector<NodeId> holders = entry.Holders();
  const auto replies = Errand(catalog.peers).AskAll(holders, RecallRun{entry.id});
  bool have_all_said = true;
  for (std::size_t i = 0; i < holders.size(); ++i) {
    if (replies[i]) continue;
    have_all_said = false;
    if (replies[i].error().kind != ErrorKind::kUnavailable) {
      return Fail(ErrorKind::kUnavailable,
                  "this vault was that of one of {}, which may lack the run; put the disk back",
                  NameNodes(held.Keepers()));
    }
    if (!IsCutOff(holders[i], *catalog.peers.view()))
      return Fail(ErrorKind::kUnavailable, "a spare copy stays until {} answers", ToString(holders[i]));
  }
  return have_all_said;
}

// As a steward's index has it: the copies of a holder that has restarted count if it says that it still has them.
RunEntry WithPresentCopies(const Catalog& catalog, RunEntry entry) {
  const std::shared_ptr<const ClusterView> view = catalog.peers.view();
  std::map<NodeId, CheckCopies> questions;
  for (const Part& part : entry.parts) {
    for (const Member& holder : part.holders) {
      if (!HasRestarted(holder, *view) || !view->IsWilling(holder.node)) continue;
      questions[holder.node] = {{holder.node, view->live.at(holder.node)}, {{entry.id, ShareDigestOf(entry)}}};
    }
  }
  for (const auto& [node, lacking] : Errand(catalog.peers).AskEach(questions)) {
    if (!lacking || !lacking->empty()) continue;
    for (Part& part : entry.parts) Credit(questions.at(node).holder, part.holders);
  }
  return entry;
}

// As if the holders that this node cannot ask had said that they have their copies.
RunEntry WithCopiesBeyondACut(const ClusterView& view, RunEntry entry) {
  for (const NodeId node : entry.Holders()) {
    if (!IsCutOff(node, view)) continue;
    for (Part& part : entry.parts) Credit({node, view.live.at(node)}, part.holders);
  }
  return entry;
}

// A disk from before a part moved has a copy that etcd does not name. The holders' disks may be as old, so it stays
// until one of them is known to have its own, or repair finds the part lost.
bool MayBeLastCopy(const Catalog& catalog, std::span<const FileRef> pins, const Part& part) {
  return part.is_proved() && std::ranges::count(pins, part.file) > 0 &&
         std::ranges::count(part.holders, catalog.peers.self(), &Member::node) == 0 &&
         CopiesOf(part, *catalog.peers.view()).proven == 0;
}

// As a place to look: for a part that is lost, or whose holders this node cannot ask. Then repair asks them, and says
// in etcd what they have.
bool IsWorthOffering(const Catalog& catalog, std::span<const FileRef> pins, const RunEntry& entry, const Part& part) {
  const auto is_cut_off = [view = catalog.peers.view()](NodeId node) { return IsCutOff(node, *view); };
  return MayBeLastCopy(catalog, pins, part) &&
         (entry.has_lost_part || std::ranges::any_of(part.holders, is_cut_off, &Member::node));
}

bool WouldGiveUpLastCopy(const Catalog& catalog, const Holdings::Held& held, const StoredEntry& current) {
  const RunEntry& entry = current.entry;
  if (!entry.has_settled_results()) return false;
  const Verdict verdict = Judge(catalog.peers.self(), held.entry, current);
  const auto may_have_last = [&](const RunEntry& one) {
    return std::ranges::any_of(one.parts, [&](const Part& part) { return MayBeLastCopy(catalog, held.pins, part); });
  };
  return (verdict == Verdict::kTrim || verdict == Verdict::kRelease) && may_have_last(entry) &&
         may_have_last(WithPresentCopies(catalog, entry));
}

// Before the copy goes. If a tombstone that is needed cannot be saved, the copy has to stay, since it too outranks a
// replaced lead's proposal.
Result<> KeepTombstone(const Catalog& catalog, const RunEntry& held, const StoredEntry& current) {
  const NodeId self = catalog.peers.self();
  if (current.entry.stage != RunStage::kRemoved || Judge(self, held, current) != Verdict::kRelease) return {};
  if (!Tombstones::IsNeededFor(held)) {
    // A run that never began has no results, and then any holder will do.
    const bool is_ours =
        held.results() == nullptr || std::ranges::count(held.results()->holders, self, &Member::node) > 0;
    if (is_ours && !held.spec.excerpt) std::ignore = catalog.tombstones.Save(current.entry);
    return {};
  }
  const Result<> saved = catalog.tombstones.SaveNeeded(current.entry);
  if (saved) return {};
  return Fail(ErrorKind::kUnavailable, "its copy stays until there is room for its tombstone: {}",
              saved.error().message);
}

}  // namespace

Collector::Collector(const Catalog& catalog, SharedLogReplica& logs, CensusTaker& census_taker, Engine& engine)
    : catalog_(catalog),
      logs_(logs),
      census_taker_(census_taker),
      engine_(engine),
      thread_(std::bind_front(&Collector::Run, this)) {}

void Collector::Hint(RunId run) {
  const std::lock_guard lock(mutex_);
  if (hinted_.size() < kMaxHints) hinted_.insert(run);
  wakeup_.Ring();
}

void Collector::ReviewAll() {
  const std::lock_guard lock(mutex_);
  next_full_review_ = FirstFullReview(catalog_);
  wakeup_.Ring();
}

void Collector::Run(const std::stop_token& stop) {
  {
    const std::lock_guard lock(mutex_);
    next_engine_review_ = next_full_review_ = FirstFullReview(catalog_);
  }
  while (wakeup_.Sleep(kRoundInterval, stop) && Sleep(kLeastPause, stop)) {
    const Result<> reviewed = ReviewDue();
    if (!reviewed) spdlog::warn("cannot review the runs kept here: {}", reviewed.error().message);
    if (const Result<> freed = CollectIfDue(); !freed) spdlog::warn("cannot free space: {}", freed.error().message);
    if (const Result<> swept = ReviewEngineIfDue(); !swept)
      spdlog::warn("cannot review the programs and checkpoints kept here: {}", swept.error().message);
    if (!reviewed) Sleep(CountNodes(catalog_) * kRetryIntervalPerNode, stop);
  }
}

// Any node may have worked on a run, and only its holders are told of its purge.
Result<> Collector::ReviewEngineIfDue() {
  if (!Passed(next_engine_review_)) return {};
  const std::set<RunId> runs = engine_.ListRunsOnDisk();
  next_engine_review_ = NextFullReview(catalog_, runs.size());
  if (runs.empty()) return {};
  const bool knows_every_run = catalog_.census.ReadComplete().has_value();
  std::set<RunId> gone;
  TRY(catalog_.table.ReadEach(std::vector(runs.begin(), runs.end()), [&](const StoredEntry& current) -> Result<bool> {
    if (current.revision == 0 ? knows_every_run : current.entry.stage == RunStage::kRemoved)
      gone.insert(current.entry.id);
    return true;
  }));
  if (!gone.empty()) engine_.RemoveFromDisk(gone);
  return {};
}

// Soon after something was unpinned; and now and then for what was never pinned.
Result<> Collector::CollectIfDue() {
  const Deadline now = After(0s);
  const bool owed = last_collected_ < last_unpinned_ + Holdings::kGrace + 1s;
  if (now < last_collected_ + (owed ? 1s : kSweepInterval)) return {};
  TRY(catalog_.holdings.Collect(now));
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
  if (runs.empty() && unreviewed_.empty() && !Passed(due)) return {};

  const std::vector<LogName> logs = logs_.With([](LogReplica& replica) { return replica.List(); });
  if (Passed(due)) {
    unreviewed_ = TRY(catalog_.holdings.List());
    for (const LogName& log : logs) runs.insert(log.run);
  }
  const std::size_t reviewed_in_all = runs.size() + unreviewed_.size();
  const std::size_t left = unreviewed_.size() - std::min(unreviewed_.size(), kRunsReviewedPerRound);
  runs.insert(unreviewed_.begin() + static_cast<std::ptrdiff_t>(left), unreviewed_.end());
  bool is_too_early = false;
  TRY(catalog_.table.ReadEach(std::vector(runs.begin(), runs.end()), [&](const StoredEntry& current) -> Result<bool> {
    is_too_early = !census_taker_.has_reported();
    if (is_too_early) return false;
    const Result<> reviewed = Review(current, logs);
    if (!reviewed && reviewed.error().kind != ErrorKind::kNotFound) {
      spdlog::warn("run {}: cannot review it: {}", ToString(current.entry.id), reviewed.error().message);
    }
    return true;
  }));
  if (is_too_early) {
    lock.lock();
    next_full_review_ = {};
    return {};
  }
  unreviewed_.resize(left);
  if (left == 0) has_reviewed_all_ = true;
  mend_entries();
  lock.lock();
  if (Passed(due) && next_full_review_ == due) {
    next_full_review_ = NextFullReview(catalog_, reviewed_in_all);
  }
  return {};
}

void Collector::Renew(RunId run) {
  const MutexLock lock(abandoning_);
  unknown_since_.erase(run);
}

// It was never submitted, or was lost with etcd before it had a result.
Result<bool> Collector::AbandonIfOverdue(const StoredEntry& current) {
  const RunId run = current.entry.id;
  if (current.revision != 0) {
    Renew(run);
    return false;
  }
  const Result<Holdings::Held> held = catalog_.holdings.Find(run);
  if (!held && held.error().kind == ErrorKind::kUnavailable) return std::unexpected(held.error());
  {
    const MutexLock lock(abandoning_);
    const Deadline since = unknown_since_.try_emplace(run, After(0s)).first->second;
    if (!Passed(since + SubmitTime(held ? held->entry : current.entry))) return false;
  }
  // Its submitter may only be paused, and about to write that this node has it.
  if (held && !TRY(catalog_.table.FenceUnlessListed(run))) return false;
  const MutexLock lock(abandoning_);
  if (!unknown_since_.contains(run)) return false;  // It has been renewed.
  unknown_since_.erase(run);
  if (held) TRY(catalog_.holdings.Abandon(run));
  return true;
}

Result<> Collector::Review(const StoredEntry& current, std::span<const LogName> logs) {
  const RunId run = current.entry.id;
  const bool abandoned = TRY(AbandonIfOverdue(current));
  for (const LogName& log : logs) {
    if (log.run != run || !(abandoned || IsObsolete(log.generation, current))) continue;
    logs_.With([&](LogReplica& replica) { replica.Remove(log); });
  }
  const bool have_holders_said = TRY(CheckHoldersHaveMisplacedCopy(catalog_, current.entry));
  const Holdings::Held held = TRY(catalog_.holdings.Find(run));
  TRY(census_taker_.CheckEraOf(held.entry));
  if (!have_holders_said) {
    const Verdict verdict = Judge(catalog_.peers.self(), held.entry, current);
    if (verdict == Verdict::kLeave) return EndForsakenProposal(current);
    if (verdict != Verdict::kRelease) return {};
    if (PinsAPartOf(current.entry, held.pins)) return LeaveToRepair(current, held.pins);
  }
  TRY(KeepTombstone(catalog_, held.entry, current));
  if (WouldGiveUpLastCopy(catalog_, held, current)) {
    const auto is_worth_it = [&](const Part& part) {
      return IsWorthOffering(catalog_, held.pins, current.entry, part);
    };
    if (std::ranges::any_of(current.entry.parts, is_worth_it)) TRY(Offer(current));
    if (current.entry.has_lost_part) return {};
    const std::lock_guard lock(mutex_);
    if (hinted_.size() < kMaxHints) hinted_.insert(run);  // For the next round.
    return {};
  }
  const Verdict verdict = TRY(catalog_.holdings.Review(current));
  if (verdict == Verdict::kTrim || verdict == Verdict::kRelease) last_unpinned_ = After(0s);
  if (verdict == Verdict::kLeave) return EndForsakenProposal(current);
  if (verdict == Verdict::kOffer) return Offer(current);
  if (verdict != Verdict::kRestore || TRY(census_taker_.DetectLoss(TRY(catalog_.holdings.Find(run)).entry))) return {};
  return Restore(current);
}

// A repair that stopped being needed, or can do no more, leaves its copy waiting for a version that nobody will write;
// and so does a proposal that etcd has forgotten. Writing the entry as it is makes that proposal fail for certain, and
// so the copy can go.
Result<> Collector::EndForsakenProposal(const StoredEntry& current) {
  const RunEntry& entry = current.entry;
  if (entry.stage != RunStage::kSettled || std::ranges::count(entry.Keepers(), catalog_.peers.self()) > 0) return {};
  const auto [held, pins] = TRY(catalog_.holdings.Find(entry.id));
  const bool is_of_repair = held.version == entry.version + 1 && held.HasResultsOf(entry);
  const bool was_forgotten = held.version > entry.version && held.era() < catalog_.census.era() &&
                             !(held.stage == RunStage::kSettled && IsAnswer(held.status));
  if (!is_of_repair && !was_forgotten) return {};
  if (!was_forgotten && !entry.has_lost_part) {
    const RunEntry present = WithPresentCopies(catalog_, entry);
    const std::shared_ptr<const ClusterView> view = catalog_.peers.view();
    const std::vector<NodeId> holders = entry.Holders();
    const std::set<NodeId> lost(holders.begin(), holders.end());
    if (NeedsRepair(WithCopiesBeyondACut(*view, present), *view, lost)) return {};
    if (NeedsRepair(present, *view, lost)) return LeaveToRepair(current, pins);
  }
  TRY(catalog_.table.Update(current, [&](RunEntry& next) -> Result<bool> {
    return std::exchange(next.version, held.version) == entry.version + 1;
  }));
  Hint(entry.id);
  return {};
}

// This node cannot ask the holders whether its copy is spare, so it names itself as a place to look. Repair asks them,
// and relieves it once three are proved. The write also ends any proposal for that version, whose copy it keeps.
Result<> Collector::LeaveToRepair(const StoredEntry& current, std::span<const FileRef> pins) {
  const RunId run = current.entry.id;
  if (left_in_vain_.contains(run)) return {};
  bool is_named = false;
  const StoredEntry after = TRY(catalog_.table.Update(current, [&](RunEntry& entry) -> Result<bool> {
    is_named = entry.version == current.entry.version + 1;
    for (Part& part : entry.parts) {
      if (std::ranges::count(pins, part.file) == 0) continue;
      is_named &= part.holders.size() >= kCopies;  // Among the first three it would be taken for a copy.
      part.holders.push_back({catalog_.peers.self(), kUnproven});
    }
    return is_named;
  }));
  if (!is_named) return {};
  catalog_.AskForRepair();
  // So that its copy names it, and passes for no other node's. That fails if it lacks files, or the disk is full.
  left_in_vain_.insert(run);
  TRY(catalog_.holdings.Review(after));
  if (std::ranges::count(TRY(catalog_.holdings.Find(run)).entry.Keepers(), catalog_.peers.self()) > 0)
    left_in_vain_.erase(run);
  return {};
}

Result<> Collector::Offer(const StoredEntry& current) {
  std::vector<FileRef> pins = TRY(catalog_.holdings.Find(current.entry.id)).pins;
  // Repair relieves a draining node of a part that is lost. If it offered its remains again, the drain would never end.
  if (catalog_.peers.view()->inactive.contains(catalog_.peers.self())) {
    for (const Part& part : current.entry.parts) {
      const Result<std::vector<FileRef>> files = ListFiles(part, catalog_.vault);
      if (!files || catalog_.vault.Lacking(*files) != std::vector<FileRef>()) std::erase(pins, part.file);
    }
  }
  TRY(catalog_.table.Update(current, [&](RunEntry& entry) -> Result<bool> {
    if (entry.stage != RunStage::kSettled) return false;
    bool offered = OfferCopies(catalog_.peers.self(), pins, entry);
    for (Part& part : entry.parts) {
      if (!IsWorthOffering(catalog_, pins, entry, part)) continue;
      part.holders.push_back({catalog_.peers.self(), kUnproven});
      offered = true;
    }
    return offered;
  }));
  catalog_.AskForRepair();
  return {};
}

Result<> Collector::MendEntry(RunId run, bool tell_others) {
  const etcd::Correction correction = TRY(catalog_.table.Correct(run));
  if (correction == etcd::Correction::kMade)
    spdlog::error("run {}: its entry in etcd is damaged; put it right", ToString(run));
  const std::optional<etcd::Revision> damaged = TRY(catalog_.table.Mend(run));
  if (!damaged) return {};
  if (const auto held = catalog_.holdings.Find(run); held && held->entry.stage == RunStage::kSettled) {
    // The two reads came from different members. It may be a tombstone, which a second try can put right.
    if (correction != etcd::Correction::kImpossible) {
      Hint(run);
      return {};
    }
    spdlog::error("run {}: its entry in etcd is damaged; putting back the copy that is kept here", ToString(run));
    return Restore({{.id = run}, *damaged});
  }
  if (!tell_others) return {};
  spdlog::error("run {}: its entry in etcd is damaged; asking its holders to put it back", ToString(run));
  catalog_.peers.Tell(LikelyHolders(*catalog_.peers.view(), run), ReviewRun{run});
  return {};
}

Result<> Collector::Restore(const StoredEntry& current) {
  RunEntry held = TRY(catalog_.holdings.Find(current.entry.id)).entry;
  const bool is_damaged = current.revision != 0 && current.entry.version == 0;
  if (held.binned || is_damaged) TRY(BringUpToDate(catalog_, held));
  const StoredEntry restored = TRY(catalog_.table.Update(current, [&](RunEntry& entry) -> Result<bool> {
    if (entry.version != current.entry.version + 1) return false;
    entry = Restored(held, current.entry, catalog_.census.era());
    // Our copy may be from before it came out of the bin, so its time there starts again.
    if (entry.binned)
      entry.binned = {std::max(entry.binned->time, WallClock()), entry.binned->expired, /*is_timed=*/false};
    return true;
  }));
  catalog_.TellLeadOf(restored);
  catalog_.AskForRepair();
  return {};
}

}  // namespace tine
