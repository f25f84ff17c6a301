#include "cluster/catalog/repair_queue.h"

#include "base/check.h"
#include "cluster/catalog/run_table.h"

namespace tine {
namespace {

using namespace std::chrono_literals;

// So that a small run seldom waits for a large one's copy.
constexpr std::uint64_t kBatchFileBytes = 256 << 20;
constexpr std::size_t kRunsReadAtOnce = 240;
constexpr RepairQueue::Time::duration kFirstPause = 1s;
constexpr RepairQueue::Time::duration kLongestPause = 30s;

bool CanWait(const NeedyRun& needy, const ClusterView& view) { return needy.own.likely >= view.copies(); }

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

bool RepairQueue::IsPutOff(RunId run, Time now) const {
  const auto failed = failed_.find(run);
  return failed != failed_.end() && now < failed->second.not_before;
}

void RepairQueue::Plan(const RunIndex::Backlog& backlog, const ClusterView& view, std::uint64_t memory_bytes) {
  std::map<RunId, Attempt> earlier = std::exchange(attempts_, {});
  std::map<RunId, Failed> failed = std::exchange(failed_, {});
  order_.clear();
  unread_.clear();
  for (const RunId run : backlog.put_off) failed_.insert(failed.extract(run));
  for (std::uint64_t bytes = 0; const NeedyRun& needy : backlog.runs) {
    failed_.insert(failed.extract(needy.run));
    if (bytes >= memory_bytes) continue;
    // An attempt holds several copies of the entry, each a few times as large as it is when encoded.
    bytes += (2 << 10) + 12 * std::uint64_t{needy.entry_bytes};
    order_.push_back(needy.run);
    auto kept = earlier.extract(needy.run);
    if (!kept || kept.mapped().repair.before().revision != needy.revision) {
      unread_.push_back(needy);
      continue;
    }
    kept.mapped().can_wait = CanWait(needy, view);
    Resume(kept.mapped(), view);
    attempts_.insert(std::move(kept));
  }
}

void RepairQueue::Resume(Attempt& attempt, const ClusterView& view) {
  const etcd::LiveNodes& before = attempt.began_with->live;
  const auto has_come_back = [&](NodeId node) {
    return view.IsWilling(node) && (!before.contains(node) || before.at(node) != view.live.at(node));
  };
  // One that is still waiting for its turn starts afresh, or it would replace each holder that was ever silent. And to
  // move a copy takes a word from every holder of the run, whereas to prove it again takes one.
  const bool starts_afresh = attempt.has_asked ? attempt.can_wait && !attempt.repair.is_over() &&
                                                     std::ranges::any_of(attempt.repair.relieved(), has_come_back)
                                               : *attempt.began_with != view;
  if (starts_afresh) {
    const bool can_wait = attempt.can_wait;
    attempt = Begin(attempt.repair.before(), view);
    attempt.can_wait = can_wait;
  } else if (attempt.has_asked) {
    attempt.bytes = BytesInDoubt(attempt.repair.before().entry, view);
    attempt.repair.Step(view);
  }
}

std::vector<NeedyRun> RepairQueue::TakeUnread() {
  const auto end = unread_.begin() + static_cast<std::ptrdiff_t>(std::min(unread_.size(), kRunsReadAtOnce));
  std::vector<NeedyRun> some(unread_.begin(), end);
  unread_.erase(unread_.begin(), end);
  return some;
}

void RepairQueue::Add(const NeedyRun& needy, const StoredEntry& stored, const ClusterView& view) {
  attempts_.emplace(needy.run, Begin(stored, view)).first->second.can_wait = CanWait(needy, view);
}

RepairQueue::Attempt RepairQueue::Begin(const StoredEntry& stored, const ClusterView& view) {
  if (!view_ || *view_ != view) view_ = std::make_shared<const ClusterView>(view);
  Attempt attempt{RunRepair(stored), ++numbers_, EncodeEntry(stored.entry).size(), view_};
  attempt.bytes = BytesInDoubt(stored.entry, view);
  attempt.repair.Step(view);
  return attempt;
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
      const bool can_wait = attempt.can_wait;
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
