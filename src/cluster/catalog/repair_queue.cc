#include "cluster/catalog/repair_queue.h"

#include "base/check.h"
#include "cluster/catalog/run_table.h"

namespace tine {
namespace {

using namespace std::chrono_literals;

// So that a small run seldom waits for a large one's copy.
constexpr std::uint64_t kBatchFileBytes = 256 << 20;
constexpr RepairQueue::Time::duration kFirstPause = 1s;
constexpr RepairQueue::Time::duration kLongestPause = 30s;

std::map<Hash, std::uint64_t> BytesInDoubt(const RunEntry& entry, const ClusterView& view) {
  std::map<Hash, std::uint64_t> bytes;
  for (const Part& part : entry.parts) {
    const auto proven = std::ranges::count_if(
        part.holders, [&](const Member& holder) { return view.IsLive(holder) && view.IsWilling(holder.node); });
    if (std::cmp_less(proven, view.copies())) bytes[part.file.root] = part.bytes();
  }
  return bytes;
}

}  // namespace

// How much is in a message so far.
class RepairQueue::Batch {
 public:
  bool TryAdd(const Attempt& attempt) {
    std::uint64_t new_bytes = 0;
    for (const auto& [root, bytes] : attempt.bytes) new_bytes += files_.contains(root) ? 0 : bytes;
    // Runs that share one large input go together, since it is copied once.
    const bool adds_much = new_bytes > kBatchFileBytes / kBatchRuns && file_bytes_ + new_bytes > kBatchFileBytes;
    const bool overflows = adds_much || entry_bytes_ + attempt.entry_bytes > RunTable::kMaxEntryBytes;
    if (runs_ == kBatchRuns || (runs_ > 0 && overflows)) return false;
    ++runs_;
    entry_bytes_ += attempt.entry_bytes;
    file_bytes_ += new_bytes;
    for (const auto& [root, bytes] : attempt.bytes) files_.insert(root);
    return true;
  }

 private:
  std::size_t runs_ = 0;
  std::size_t entry_bytes_ = 0;
  std::uint64_t file_bytes_ = 0;
  std::set<Hash> files_;
};

RepairQueue::Urgency RepairQueue::UrgencyOf(const RunEntry& entry, const ClusterView& view, Covered& covered) const {
  // If it is forgotten, one more run stands for each shared file.
  constexpr std::size_t kMostCovered = 1 << 16;
  if (covered.size() >= kMostCovered) covered.clear();
  Urgency urgency;
  for (const Part& part : entry.parts) {
    const Copies copies = CopiesOf(part, view);
    const Inventory::Estimate estimate = inventory_.EstimateOf(part, view, lost_);
    urgency.any = std::min(urgency.any, copies);
    urgency.any_estimate = std::min(urgency.any_estimate, estimate);
    if (copies < Urgency().own && covered.insert(HashValues("copies", part.file.root, NodesOf(part.holders))).second) {
      urgency.own = std::min(urgency.own, copies);
      urgency.own_estimate = std::min(urgency.own_estimate, estimate);
    }
  }
  return urgency;
}

bool RepairQueue::IsPutOff(RunId run, Time now) const {
  const auto failed = failed_.find(run);
  return failed != failed_.end() && now < failed->second.not_before;
}

bool RepairQueue::Shortlist::Add(const RunEntry& entry) {
  // An attempt holds several copies of the entry, each a few times as large as it is when encoded.
  const std::uint64_t bytes = (2 << 10) + 12 * EncodeEntry(entry).size();
  ++count_;
  bytes_ += bytes;
  queue_.inventory_.Note(entry, view_);
  if (!queue_.IsPutOff(entry.id, now_))
    candidates_.push_back({queue_.UrgencyOf(entry, view_, covered_), entry.id, bytes});
  return bytes_ <= memory_bytes_;
}

std::optional<std::vector<RunId>> RepairQueue::Shortlist::Choose() {
  if (bytes_ <= memory_bytes_) return std::nullopt;
  std::ranges::sort(candidates_);
  std::vector<RunId> runs;
  for (std::uint64_t bytes = 0; const Candidate& candidate : candidates_) {
    if (bytes >= memory_bytes_) break;
    bytes += candidate.bytes;
    runs.push_back(candidate.run);
  }
  return runs;
}

std::size_t RepairQueue::Plan(std::span<const StoredEntry> runs, const ClusterView& view, const std::set<NodeId>& lost,
                              Time now, bool are_only_some) {
  std::map<RunId, Attempt> earlier = std::exchange(attempts_, {});
  const auto live = std::make_shared<const etcd::LiveNodes>(view.live);
  lost_ = lost;
  std::set<RunId> needy;
  for (const StoredEntry& stored : runs) {
    const RunEntry& entry = stored.entry;
    if (!NeedsRepair(entry, view, lost)) continue;
    needy.insert(entry.id);
    if (IsPutOff(entry.id, now)) continue;
    // One that is still waiting for its turn starts afresh, or it would replace each holder that was ever silent.
    auto kept = earlier.extract(entry.id);
    if (kept && kept.mapped().has_asked && kept.mapped().repair.before().revision == stored.revision) {
      kept.mapped().bytes = BytesInDoubt(entry, view);
      kept.mapped().repair.Step(view);
      attempts_.insert(std::move(kept));
    } else {
      attempts_.emplace(entry.id, Begin(stored, view, live));
    }
  }
  if (!are_only_some) std::erase_if(failed_, [&](const auto& failed) { return !needy.contains(failed.first); });
  Rank(view);
  return needy.size();
}

RepairQueue::Attempt RepairQueue::Begin(const StoredEntry& stored, const ClusterView& view,
                                        std::shared_ptr<const etcd::LiveNodes> live) {
  Attempt attempt{RunRepair(stored), ++numbers_, EncodeEntry(stored.entry).size(), std::move(live)};
  attempt.bytes = BytesInDoubt(stored.entry, view);
  attempt.repair.Step(view);
  return attempt;
}

void RepairQueue::Rank(const ClusterView& view) {
  const auto live = std::make_shared<const etcd::LiveNodes>(view.live);
  // Of equals, the one that has waited longest: the others may need repair again before the turn of the last has come.
  std::vector<std::tuple<Urgency, etcd::Revision, RunId>> ranking;
  Covered covered;
  for (auto& [run, attempt] : attempts_) {
    const Urgency urgency = UrgencyOf(attempt.repair.before().entry, view, covered);
    const bool can_wait = urgency.own_estimate.likely >= view.copies();
    const auto has_come_back = [&](NodeId node) {
      const auto earlier = attempt.began_with->find(node);
      return view.IsWilling(node) && (earlier == attempt.began_with->end() || earlier->second != view.live.at(node));
    };
    // To move a copy takes a word from every holder of the run, and to prove it again takes one.
    if (can_wait && !attempt.repair.is_over() && std::ranges::any_of(attempt.repair.relieved(), has_come_back)) {
      attempt = Begin(attempt.repair.before(), view, live);
    }
    attempt.can_wait = can_wait;
    ranking.emplace_back(urgency, attempt.repair.before().revision, run);
  }
  std::ranges::sort(ranking);
  order_.clear();
  for (const auto& [urgency, revision, run] : ranking) order_.push_back(run);
}

void RepairQueue::OnAnswer(const Inventory::Question& question, const Result<std::vector<Hash>>& lacking,
                           const ClusterView& view) {
  inventory_.OnAnswer(question, lacking);
  if (lacking) Rank(view);
}

std::vector<RepairQueue::Message> RepairQueue::TakeMessages() {
  std::vector<Message> messages;
  std::map<NodeId, std::pair<std::size_t, Batch>> open;  // Each holder's last, by its place in `messages`.
  for (const RunId run : order_) {
    const auto found = attempts_.find(run);
    if (found == attempts_.end()) continue;
    Attempt& attempt = found->second;
    for (const NodeId holder : attempt.repair.wanted()) {
      if (!attempt.repair.Wants(holder)) continue;
      // Until the holder has said what it lacks, any run may be one that can wait.
      const bool can_wait = attempt.can_wait || inventory_.IsAsking(holder);
      const bool has_enough = can_wait && given_what_can_wait_.contains(holder);
      const bool may_join =
          open.contains(holder) && (!has_enough || sent_[messages[open[holder].first].id].has_any_that_can_wait);
      if (!may_join || !open[holder].second.TryAdd(attempt)) {
        if (has_enough || unanswered_[holder] == kMessagesPerHolder) continue;
        ++unanswered_[holder];
        open[holder] = {messages.size(), Batch()};
        CHECK(open[holder].second.TryAdd(attempt));
        messages.push_back({MessageId{++numbers_}, holder});
        sent_[messages.back().id].holder = holder;
      }
      Message& message = messages[open[holder].first];
      message.request.runs.push_back(attempt.repair.Ask(holder));
      sent_[message.id].attempts.emplace_back(run, attempt.number);
      attempt.has_asked = true;
      sent_[message.id].has_any_that_can_wait |= can_wait;
      if (can_wait) given_what_can_wait_.insert(holder);
    }
  }
  return messages;
}

void RepairQueue::OnReply(MessageId message, const Result<MendRuns::Reply>& reply, const ClusterView& view) {
  const auto sent = sent_.extract(message);
  CHECK(sent);
  const auto& [holder, attempts, has_any_that_can_wait] = sent.mapped();
  if (has_any_that_can_wait) given_what_can_wait_.erase(holder);
  --unanswered_[holder];
  const bool is_whole = reply && reply->size() == attempts.size();
  const Error failure{ErrorKind::kUnavailable, reply ? "malformed reply" : reply.error().message};
  for (std::size_t i = 0; i < attempts.size(); ++i) {
    const auto found = attempts_.find(attempts[i].first);
    if (found == attempts_.end() || found->second.number != attempts[i].second) continue;
    found->second.repair.OnReply(holder, is_whole ? (*reply)[i] : failure);
    found->second.repair.Step(view);
  }
}

std::vector<RunRepair> RepairQueue::TakeFinished() {
  std::vector<RunRepair> finished;
  std::size_t entry_bytes = 0;
  for (auto next = attempts_.begin(); next != attempts_.end() && finished.size() < kBatchRuns;) {
    const auto attempt = next++;
    if (!attempt->second.repair.is_over()) continue;
    entry_bytes += attempt->second.entry_bytes;
    if (!finished.empty() && entry_bytes > RunTable::kMaxEntryBytes) break;
    finished.push_back(std::move(attempts_.extract(attempt).mapped().repair));
  }
  return finished;
}

void RepairQueue::PutOff(RunId run, Time now) {
  Failed& failed = failed_[run];
  // A quarter longer each time, so that the end of an outage is noticed within a quarter of its length.
  failed.pause = std::clamp(failed.pause + failed.pause / 4, kFirstPause, kLongestPause);
  failed.not_before = now + failed.pause;
}

}  // namespace tine
