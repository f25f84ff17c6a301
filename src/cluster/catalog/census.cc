#include "cluster/catalog/census.h"

#include <fmt/ranges.h>

#include "base/error_code.h"
#include "base/small_file.h"
#include "base/wakeup.h"
#include "cluster/catalog/upkeep.h"

namespace tine {
namespace {

constexpr const char* kKey = "/tine/census";
constexpr const char* kNotePrefix = "/tine/heard/";
constexpr std::chrono::milliseconds kTurnPerNode{3};
constexpr std::uint8_t kVersion = 4;
constexpr const char* kSeveralHomes = "several";
constexpr std::uint32_t kMostAwayOfThreeVoters = 1;
constexpr std::size_t kMostNodesNamed = 10;
// Leads that saved nothing have left no trace but in their workers' memory. A run is aborted long before this many.
constexpr std::uint32_t kMostForgottenEpochs = 1000;
// Release 0.1.0 stored these words with no code. Others may be shown, but these must still be recognised.
constexpr const char* kCannotTell =
    "etcd went back to an earlier state, and the cluster cannot tell how this run ended, if it did: no node that is "
    "left has its result; submit it again";
constexpr const char* kOnlyProposed = "etcd went back to an earlier state, and a node has a result that was proposed";

// That a node has put back its runs, and may be heard.
struct Note {
  etcd::Era era{};
  NodeId node{};
  bool disk_is_blank = false;
  TINE_FIELDS(era, node, disk_is_blank)
};

// As many as are left when two members are away.
std::size_t FewestInformed(const ClusterConfig& cluster) { return std::max(cluster.etcd.size(), kCopies + 2) - 2; }

void NoteLoss(Census& census, NodeId node) {
  if (!census.has_lost_three() && std::ranges::count(census.lost, node) == 0) census.lost.push_back(node);
}

void NoteSeat(Census& census, NodeId node) {
  if (std::ranges::count(census.seated, node) == 0) census.seated.push_back(node);
}

void DropResults(RunEntry& entry) {
  std::erase_if(entry.parts, [](const Part& part) { return part.is_output(); });
  entry.trail.reset();
}

// Of an owner, a diagnosis or an excerpt.
bool HasMissedAddition(const RunEntry& entry, const RunEntry& held) {
  if (entry.stage != RunStage::kSettled || held.stage != RunStage::kSettled || !entry.HasResultsOf(held)) return false;
  RunEntry told = entry;
  told.LearnOfOwner(held);
  return LearnDiagnoses(held.diagnoses, told.diagnoses) || (held.excerpt && !entry.excerpt) ||
         std::tie(told.assigned_in, told.spec.user, told.spec.groups) !=
             std::tie(entry.assigned_in, entry.spec.user, entry.spec.groups);
}

// Its next lead runs no task, and ends it as it would any run that was cancelled.
void LeaveToBeAborted(RunEntry& entry) {
  entry.epoch = Epoch{std::to_underlying(entry.epoch) + kMostForgottenEpochs};
  entry.status = RunStatus::kRunning;
  entry.cancelled = true;
  entry.reason = kCannotTell;
  entry.reason_code = ErrorCode::kCannotTell;
}

}  // namespace

std::string NameNodes(std::span<const NodeId> nodes) {
  std::vector<std::string> names;
  for (const NodeId node : nodes) {
    if (names.size() < kMostNodesNamed) names.push_back(ToString(node));
  }
  if (nodes.size() > names.size()) names.push_back(fmt::format("{} more", nodes.size() - names.size()));
  return fmt::format("{}", fmt::join(names, ", "));
}

void Census::Follow(const ClusterConfig& cluster) {
  for (; listed < cluster.nodes.size(); ++listed) {
    if (cluster.state(NodeId{listed}) != NodeState::kRemoved) unheard.push_back(NodeId{listed});
  }
  for (const etcd::MemberAddress& member : cluster.etcd) NoteSeat(*this, member.node);
  // Three members are one more than may have old disks, and leave the others no quorum.
  const std::size_t seats = std::ranges::count_if(
      cluster.etcd, [&](const etcd::MemberAddress& seat) { return cluster.state(seat.node) != NodeState::kRemoved; });
  most_away = std::min<std::uint32_t>(most_away, seats - std::min(seats, kCopies));
  for (const NodeId node : cluster.NodesIn(NodeState::kRemoved)) {
    if (std::erase(unheard, node) == 0) continue;
    NoteLoss(*this, node);
    has_removed_unheard = true;
  }
}

void Census::Hear(NodeId node, bool disk_is_blank) {
  if (std::erase(unheard, node) > 0 && disk_is_blank) NoteLoss(*this, node);
}

bool Census::NeedsVoteOf(NodeId node, const ClusterConfig& cluster) const {
  const auto is_heard = [&](const etcd::MemberAddress& seat) {
    return std::ranges::count(unheard, seat.node) == 0 && cluster.state(seat.node) != NodeState::kRemoved;
  };
  const std::size_t heard = std::ranges::count_if(cluster.etcd, is_heard);
  return cluster.etcd.size() > kCopies && cluster.EtcdPosition(node) && heard + 1 < cluster.etcd.size();
}

bool Census::AwaitsMemberOf(NodeId node) const {
  return !unheard.empty() && std::ranges::count(seated, node) > 0 && std::ranges::count(rejoined, node) == 0;
}

void Census::HearMemberOf(NodeId node, const etcd::Allegiance& member) {
  if (!AwaitsMemberOf(node)) return;
  rejoined.push_back(node);
  informed += member.knows_earlier_voters;
  if (member.earlier_log_lacked_two_voters) most_away = std::min(most_away, kMostAwayOfThreeVoters);
}

CensusTable::CensusTable(etcd::EraStore& store, std::optional<etcd::SiteEtcd> site, std::filesystem::path home_file)
    : store_(store), site_(std::move(site)), home_file_(std::move(home_file)) {
  const Result<std::string> saved = ReadSmallFile(home_file_);
  if (saved || saved.error().kind != ErrorKind::kNotFound) saved_home_ = saved.value_or(kSeveralHomes);
}

bool CensusTable::IsInDoubt(const RunEntry& entry) const {
  return IsOnlyProposed(entry) || (entry.stage < RunStage::kSettled && entry.era() < era());
}

Result<CensusTable::Stored> CensusTable::Read(etcd::KeyValueStore& store) {
  const std::optional<etcd::Entry> found = TRY(store.Read(kKey));
  if (!found) return Stored();
  const auto decoded = Decode<std::pair<std::uint8_t, Census>>(AsBytes(found->value), "census");
  // One that cannot be read is taken again.
  return Stored{decoded && decoded->first == kVersion ? decoded->second : Census(), found->modified};
}

Result<bool> CensusTable::Awaits(etcd::KeyValueStore& bare, etcd::Era era, NodeId node) {
  const Census census = TRY(Read(bare)).census;
  return census.era == era && std::ranges::count(census.unheard, node) > 0;
}

Result<Census> CensusTable::Update(const ClusterConfig& cluster, const std::function<void(Census&)>& change) {
  while (true) {
    if (std::optional<Census> census = TRY(Replace(TRY(Read()), cluster, change))) return *std::move(census);
  }
}

Result<Census> CensusTable::Hear(const ClusterConfig& cluster, etcd::Era era, NodeId self, bool disk_is_blank,
                                 bool may_be_last, const std::stop_token& stop) {
  for (std::uint64_t tries = 1;; ++tries) {
    const Stored stored = TRY(Read());
    const bool is_awaited = stored.census.era == era && std::ranges::count(stored.census.unheard, self) > 0;
    std::vector<etcd::Entry> notes = is_awaited ? TRY(store_.List(kNotePrefix)).entries : std::vector<etcd::Entry>();
    const auto hear = [&](Census& latest) {
      if (latest.era != era) return;
      for (const etcd::Entry& entry : notes) {
        const Result<Note> note = Decode<Note>(AsBytes(entry.value), "census");
        if (note && !entry.damaged && note->era == era && note->node != self) {
          latest.Hear(note->node, note->disk_is_blank);
        }
      }
      if (may_be_last || latest.unheard.size() > 1) latest.Hear(self, disk_is_blank);
    };
    // A note that is left in between goes unheard, and its node tries again after its pause.
    std::optional<Census> census = TRY(Replace(stored, cluster, hear, {etcd::Delete{kNotePrefix, /*prefix=*/true}}));
    if (census) return *std::move(census);
    if (!is_awaited) continue;
    // With a condition, it holds only in the era in which the runs were put back.
    const std::string key = kNotePrefix + ToString(self);
    const auto own = std::ranges::find(notes, key, &etcd::Entry::key);
    TRY(store_.Commit({{{key, own == notes.end() ? 0 : own->modified}},
                       {etcd::Put{key, std::string(AsText(Encode(Note{era, self, disk_is_blank})))}}}));
    const std::uint64_t turn = std::to_underlying(KeyFor(PlacementKey{tries}, self)) % stored.census.unheard.size();
    if (!Sleep(static_cast<int>(turn) * kTurnPerNode, stop)) return Fail(ErrorKind::kCancelled, "stopped");
  }
}

Result<std::optional<Census>> CensusTable::Replace(const Stored& stored, const ClusterConfig& cluster,
                                                   const std::function<void(Census&)>& change,
                                                   std::vector<etcd::Operation> more) {
  const Census& before = stored.census;
  Census census = before;
  const bool is_new = before.era != era();
  // The disks that it counted will not be counted again.
  const bool carries_over = before.may_have_lost_runs() || !before.unheard.empty();
  if (is_new) census = {.era = era(), .has_removed_unheard = before.has_removed_unheard, .home = before.home};
  if (is_new && carries_over) census.lost = before.lost;
  if (is_new && !before.unheard.empty()) {
    census.seated = before.seated;
    // Members will speak of the latest history from now on. What is not yet known of the one before never will be.
    census.most_away =
        std::min(before.most_away, before.informed < FewestInformed(cluster) ? kMostAwayOfThreeVoters : UINT32_MAX);
  }
  // The last census is lost, and it may have been waiting for the members of an etcd before the last.
  if (before.era == etcd::Era::kUnknown && !store_.is_first_era()) census.most_away = kMostAwayOfThreeVoters;
  if (is_new) {
    // A node that is leaving may only just have lost its seat, or its vote.
    const std::vector<NodeId> leaving = cluster.Leaving();
    for (const NodeId node : leaving) NoteSeat(census, node);
    if (leaving.size() >= 2) census.most_away = std::min(census.most_away, kMostAwayOfThreeVoters);
  }
  if (is_new || !census.unheard.empty()) census.Follow(cluster);
  change(census);
  // A node that remembered an earlier era would have ended this one. So the disks were blank because they are new.
  if (store_.is_first_era() && census.era == era() && census.unheard.empty()) {
    census = {.era = census.era, .listed = census.listed, .home = census.home};
  }
  const bool is_completed = census.unheard.empty() && (is_new || !before.unheard.empty());
  if (is_completed) census.home = Home();
  if (!census.unheard.empty() && HasBeenElsewhere()) census.home = {};
  if (census == before) return census;
  more.emplace_back(etcd::Put{kKey, std::string(AsText(Encode(kVersion, census)))});
  if (TRY(store_.Commit({{{kKey, stored.revision}}, std::move(more)})).succeeded) return census;
  return std::nullopt;
}

Result<Census> CensusTable::ReadPresent() {
  const Census census = TRY(Read()).census;
  return census.era == era() ? census : Census();
}

Result<bool> CensusTable::KnowsEveryRun() {
  const Census census = TRY(Read()).census;
  return census.era == era() && census.unheard.empty() && !census.may_have_lost_runs();
}

Result<Census> CensusTable::ReadComplete() {
  Census census = TRY(Read()).census;
  if (census.era == era() && census.unheard.empty()) return census;
  return Fail(ErrorKind::kUnavailable,
              "the cluster cannot tell yet{}, and waits for {} to say which runs they keep; start them, or if they are "
              "lost for good, use `tine cluster remove --force`",
              store_.is_first_era() ? " whether it is new, or its etcd has been emptied"
                                    : ": etcd has gone back to an earlier state",
              census.era == era() ? NameNodes(census.unheard) : "the nodes");
}

Hash CensusTable::Home() const {
  return HashValues("etcd's home", store_.cluster(), site_ ? site_->Urls() : std::vector<std::string>());
}

bool CensusTable::HasBeenElsewhere() const {
  const std::string home = Home().Hex();
  const MutexLock lock(mutex_);
  return site_ && saved_home_.value_or(home) != home;
}

bool CensusTable::IsNewHere() const {
  const MutexLock lock(mutex_);
  return !saved_home_;
}

Result<> CensusTable::SaveHome(bool is_shared) {
  if (!site_ || (IsNewHere() && !is_shared)) return {};
  const std::string home = HasBeenElsewhere() && !is_shared ? kSeveralHomes : Home().Hex();
  if (const MutexLock lock(mutex_); saved_home_ == home) return {};
  TRY(WriteSyncedFile(home_file_, home));
  const MutexLock lock(mutex_);
  saved_home_ = home;
  return {};
}

std::vector<NodeId> CensusTable::AwaitedToAdmit(const ClusterConfig& cluster, const Census& census) const {
  std::vector<NodeId> awaited = census.unheard;
  if (site_) {
    // What went back in place has left nothing behind. Any other etcd may have its predecessor running beside it.
    if ((census.home == Home() && !IsNewHere()) || is_first_era()) awaited.clear();
  } else {
    // Even in a first era: that is what empty disks make of an etcd that has started over.
    awaited = census.seated;
    std::ranges::sort(awaited);
    std::erase_if(awaited, [&](NodeId node) {
      const bool is_heard = std::ranges::count(census.unheard, node) == 0 && !census.AwaitsMemberOf(node);
      return is_heard || cluster.state(node) == NodeState::kRemoved;
    });
    const bool may_have_had_three_voters = census.informed < FewestInformed(cluster);
    if (awaited.size() <= std::min(census.most_away, may_have_had_three_voters ? kMostAwayOfThreeVoters : UINT32_MAX))
      awaited.clear();
  }
  return awaited;
}

Error CensusTable::ExplainRefusal(std::span<const NodeId> awaited, bool are_all_up) const {
  const std::string advice =
      are_all_up ? "they are up and have yet to report, so try again; if this lasts, see their logs"
                 : fmt::format("start them{}, or if they are lost for good, use `tine cluster remove --force`",
                               site_ ? " on this same etcd" : "");
  const char* history = is_first_era() ? "may have started over" : "has started over";
  return {ErrorKind::kUnavailable, fmt::format("etcd {}, and no job is taken while {} could go on with the old one; {}",
                                               site_ ? "has been replaced" : history, NameNodes(awaited), advice)};
}

bool AddHolders(RunEntry& entry, const RunEntry& other) {
  bool added = false;
  for (Part& part : entry.parts) {
    const auto same = std::ranges::find(other.parts, part.file, &Part::file);
    if (same == other.parts.end()) continue;
    for (const Member& holder : same->holders) {
      if (std::ranges::count(part.holders, holder.node, &Member::node) > 0) continue;
      part.holders.push_back(holder);
      added = true;
    }
  }
  return added;
}

std::optional<RunEntry> Reconcile(const RunEntry& held, const StoredEntry& current, etcd::Era now) {
  RunEntry entry = current.entry;
  if (HasMissedRestore(entry, held)) return Restored(held, entry, now);
  if (HasMissedRemoval(entry, held) && (entry.era() >= now || entry.version > held.version)) {
    entry = Restored(held, entry, now);
    entry.binned = {held.binned->time, held.binned->expired, /*is_timed=*/false};  // Its time there starts again.
    return entry;
  }
  // It was put back by a holder that never heard of that. A repair may have brought this copy into the new era since.
  if (held.files_expired && !entry.files_expired && entry.stage == RunStage::kSettled && entry.HasResultsOf(held)) {
    return Restored(held, entry, now);
  }
  if (HasMissedAddition(entry, held)) return Restored(held, entry, now);
  if (held.era() >= now) return std::nullopt;
  if (entry.stage == RunStage::kRemoved) {
    const bool outdated = Judge(NodeId(), held, current) == Verdict::kRestore;
    return outdated ? std::optional(Restored(held, entry, now)) : std::nullopt;
  }
  if (held.stage != RunStage::kSettled) {
    if (current.revision != 0) {
      const bool is_in_doubt = entry.stage == RunStage::kOpen && entry.era() < now;
      if (!is_in_doubt || (!entry.LearnOfProgress(held) && held.epoch <= entry.epoch)) return std::nullopt;
      entry.epoch = std::max(entry.epoch, held.epoch);
      return entry;
    }
    // Its user may have been told that it was accepted. Any results were only proposed.
    entry = held;
    entry.stage = RunStage::kOpen;
    entry.status = RunStatus::kRunning;
    DropResults(entry);
    return entry;
  }
  const bool is_decided =
      entry.stage == RunStage::kSettled || (entry.stage == RunStage::kRecorded && entry.era() >= now);
  if (!is_decided || (IsAnswer(held.status) && !IsAnswer(entry.status))) return Restored(held, entry, now);
  if (!entry.HasResultsOf(held)) return std::nullopt;
  // Even if it is just as it is kept here: a holder that it names may have let go for a write that was forgotten.
  if (entry.stage != RunStage::kSettled || entry.era() < now) return Restored(held, entry, now);
  if (std::ranges::all_of(entry.parts, &Part::is_proved) || !AddHolders(entry, held)) return std::nullopt;
  return Restored(held, current.entry, now);
}

bool IsProposalKeptBy(NodeId self, const RunEntry& held) {
  return held.stage == RunStage::kRecorded && IsAnswer(held.status) && held.results() != nullptr &&
         std::ranges::count(held.results()->holders, self, &Member::node) > 0;
}

std::optional<RunEntry> PutBackProposal(NodeId self, const RunEntry& held, const StoredEntry& current, etcd::Era now) {
  if (!IsProposalKeptBy(self, held) || held.era() >= now) return std::nullopt;
  // The version of an open entry says nothing: repair may have raised it since etcd went back.
  const RunEntry& entry = current.entry;
  const bool is_later = entry.stage == RunStage::kOpen ? entry.era() < now : held.version > entry.version;
  if (current.revision != 0 && (entry.stage >= RunStage::kSettled || !is_later)) return std::nullopt;
  RunEntry proposal = held;
  proposal.reason = kOnlyProposed;
  proposal.reason_code = ErrorCode::kOnlyProposed;
  AddHolders(proposal, entry);
  return proposal;
}

bool IsOnlyProposed(const RunEntry& entry) {
  return entry.stage == RunStage::kRecorded &&
         (entry.reason_code == ErrorCode::kOnlyProposed || entry.reason == kOnlyProposed);
}

RunEntry Restored(const RunEntry& held, const RunEntry& current, etcd::Era now) {
  const bool is_later = current.stage >= RunStage::kRecorded && current.HasResultsOf(held) &&
                        current.status == held.status && current.version > held.version;
  RunEntry entry = is_later ? current : held;
  if (current.HasResultsOf(held)) {
    AddHolders(entry, is_later ? held : current);
    LearnDiagnoses((is_later ? held : current).diagnoses, entry.diagnoses);
    if (!entry.excerpt) entry.excerpt = (is_later ? held : current).excerpt;
  }
  if (current.stage != RunStage::kRemoved) {
    entry.LearnOfOwner(is_later ? held : current);
    entry.LearnOfRestore(is_later ? held : current);
  }
  entry.version = std::max({entry.assigned_in, held.version, current.version, RunEntry::FirstVersionOf(now)}) + 1;
  entry.reason = held.reason;
  entry.reason_code = held.reason_code;
  if (held.stage == RunStage::kSettled) entry.MarkSettled(std::max(held.end_time, entry.end_time));
  // Or it would name packs that the holders who heard of that have freed.
  if (current.HasResultsOf(held) && (held.files_expired || current.files_expired)) entry.ExpireFiles();
  entry.ForgetProofs();
  return entry;
}

void ResolveDoubt(RunEntry& entry, const Census& census) {
  // A lead that had not yet noticed may have recorded it afresh. But then the first answer would have been put back.
  // A mere proposal is adopted even if no disk was found lost, since those that had it as settled may be old.
  if (entry.stage == RunStage::kRecorded) {
    if (IsOnlyProposed(entry)) std::tie(entry.reason, entry.reason_code) = std::tuple("", ErrorCode::kNone);
    entry = Restored(entry, entry, census.era);
    return;
  }
  // Past every proposal, forgotten or made by a submission that was repeated, so that those who kept one let go of it.
  entry.version = RunEntry::FirstVersionOf(census.era) + 1;
  entry.progress ? LeaveToBeAborted(entry) : GiveUp(entry);
}

bool IsUnconfirmed(const RunEntry& entry) {
  const auto is_unproven = [](const Member& holder) { return holder.incarnation == kUnproven; };
  return entry.stage == RunStage::kRecorded && entry.results() != nullptr &&
         std::ranges::all_of(entry.results()->holders, is_unproven);
}

void GiveUp(RunEntry& entry) {
  DropResults(entry);
  entry.EndWithoutResults(RunStatus::kAborted, kCannotTell, ErrorCode::kCannotTell);
}

bool WasGivenUp(const RunEntry& entry) {
  return entry.reason_code == ErrorCode::kCannotTell || entry.reason == kCannotTell;
}

}  // namespace tine
