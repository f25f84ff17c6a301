#include "cluster/node/indexer.h"

#include <spdlog/spdlog.h>

#include <condition_variable>

namespace tine {
namespace {

using namespace std::chrono_literals;

constexpr auto kRoundInterval = 5s;
constexpr auto kAuditInterval = 30s;
constexpr auto kRetryInterval = 500ms;
constexpr auto kKeptAfterUse = 2min;
// A holder that is live and cannot answer for so long is taken to lack its copies, so that repair goes around it.
constexpr auto kAnswerTime = 8s;
// A search goes to the next node in line as well, if it has had no answer by then.
constexpr auto kSearchPatience = 300ms;
// An index that is not its steward's catches up whenever it is used, so its rounds need only keep it within the log.
constexpr auto kLagOfOthers = 7s;
static_assert(4 * (kRoundInterval + kLagOfOthers) <= ShardIndex::kLogKept);

// Each node has its own moment in the interval. Or nodes that start together would ask etcd together for ever after.
Deadline NextRoundOf(NodeId node) {
  constexpr int kMoments = 13;
  const std::chrono::nanoseconds phase =
      std::chrono::nanoseconds(kRoundInterval) * (std::to_underlying(node) % kMoments) / kMoments;
  const Deadline now = After(0s);
  return now + kRoundInterval - (now.time_since_epoch() + phase) % kRoundInterval;
}

}  // namespace

Indexer::Indexer(RunTable& table, Peers& peers)
    : table_(table), peers_(peers), thread_(std::bind_front(&Indexer::Run, this)) {}

std::shared_ptr<ShardIndex> Indexer::Of(unsigned shard) {
  const MutexLock lock(mutex_);
  Kept& kept = kept_[shard];
  kept.wanted_until = After(kKeptAfterUse);
  if (!kept.index) {
    kept.index = std::make_shared<ShardIndex>(table_, shard);
    inbox_->wakeup.Ring();
  }
  return kept.index;
}

std::map<unsigned, std::shared_ptr<ShardIndex>> Indexer::ChooseShards(const ClusterView& view) {
  for (unsigned shard = 0; shard < RunTable::kShards; ++shard) {
    if (std::ranges::count(InLineFor(shard, view), peers_.self()) > 0) Of(shard);
  }
  const MutexLock lock(mutex_);
  std::erase_if(kept_, [](const auto& one) { return Passed(one.second.wanted_until); });
  std::map<unsigned, std::shared_ptr<ShardIndex>> indexes;
  for (const auto& [shard, kept] : kept_) indexes[shard] = kept.index;
  return indexes;
}

void Indexer::WakeRepairer() { peers_.Tell(std::array{peers_.self()}, RepairSoon()); }

void Indexer::Run(const std::stop_token& stop) {
  Deadline next_round;
  Deadline next_audit = After(kAuditInterval);
  for (std::chrono::nanoseconds pause = 1h; inbox_->wakeup.Sleep(pause, stop);) {
    const std::shared_ptr<const ClusterView> view = peers_.view();
    const auto indexes = ChooseShards(*view);
    std::vector<Answer> answers;
    {
      const MutexLock lock(inbox_->mutex);
      answers.swap(inbox_->answers);
    }
    for (const Answer& answer : answers) {
      asking_.erase({answer.shard, answer.question.holder.node});
      if (indexes.contains(answer.shard)) TakeIn(answer, *indexes.at(answer.shard));
    }
    std::erase_if(failing_, [&](const auto& one) { return !view->IsLive(one.first); });
    for (const auto& [shard, index] : indexes) Ask(shard, *index, *view);

    const bool is_round = Passed(next_round);
    const bool is_audit = is_round && Passed(next_audit);
    if (is_round) next_round = NextRoundOf(peers_.self());
    if (is_audit) next_audit = next_round + kAuditInterval - kRoundInterval;
    const std::vector<unsigned> own = StewardedShards(*view, peers_.self());
    pause = indexes.empty() ? 1h : next_round - After(0s);
    if (!failing_.empty()) pause = std::min<std::chrono::nanoseconds>(pause, kRetryInterval);
    for (const auto& [shard, index] : indexes) {
      const bool is_listing = !index->is_complete();
      if (!is_listing && !is_round) continue;
      Result<> read = is_listing ? index->CatchUp() : is_audit ? index->Audit() : Result<>();
      if (read && is_round)
        read =
            std::ranges::count(own, shard) > 0 ? index->TrimLog(After(0s)) : index->CatchUp(After(0s) - kLagOfOthers);
      if (!read) {
        spdlog::debug("cannot index the runs: {}", read.error().message);
        if (is_listing) pause = std::min<std::chrono::nanoseconds>(pause, 4 * kRetryInterval);
        break;
      }
      if (is_listing) WakeRepairer();
      pause = 0s;  // There may be more to list, or to ask about.
    }
  }
}

void Indexer::TakeIn(const Answer& answer, ShardIndex& index) {
  const auto& [shard, question, reply] = answer;
  CheckCopies::Reply lacking;
  if (reply) {
    lacking = *reply;
    failing_.erase(question.holder);
  } else {
    Failing& failing = failing_.try_emplace(question.holder, After(0s)).first->second;
    if (!Passed(failing.since + kAnswerTime)) return void(failing.next_try = After(kRetryInterval));
    for (const auto& [run, digest] : question.runs) lacking.push_back(run);
  }
  index.With([&](RunIndex& runs) { runs.OnAnswer(question, lacking); });
  WakeRepairer();
}

void Indexer::Ask(unsigned shard, ShardIndex& index, const ClusterView& view) {
  const auto is_busy = [&](NodeId node) {
    const auto failing = failing_.find({node, view.live.at(node)});
    return asking_.contains({shard, node}) || (failing != failing_.end() && !Passed(failing->second.next_try));
  };
  for (const CheckCopies& question : index.With([&](RunIndex& runs) { return runs.Questions(view, is_busy); })) {
    asking_.emplace(shard, question.holder.node);
    peers_.Scatter({&question.holder.node, 1}, question,
                   [inbox = inbox_, shard, question](const std::vector<Bytes>& replies) {
                     const MutexLock lock(inbox->mutex);
                     inbox->answers.push_back({shard, question, DecodeReply<CheckCopies::Reply>(replies.front())});
                     inbox->wakeup.Ring();
                   });
  }
}

Result<SearchShard::Reply> Indexer::Search(const RunQuery& query, std::optional<ListingOptions> listing) {
  struct Gathering {
    Mutex mutex;
    std::condition_variable_any changed;
    std::size_t unanswered GUARDED_BY(mutex) = 0;
    std::map<unsigned, SearchShard::Reply> replies GUARDED_BY(mutex);
    Error error GUARDED_BY(mutex) = {ErrorKind::kUnavailable, "no node is up"};
  };
  const auto all = std::make_shared<Gathering>();
  const auto is_over = [&]() REQUIRES(all->mutex) {
    return all->unanswered == 0 || all->replies.size() == RunTable::kShards;
  };
  ClusterView view = *peers_.view();
  if (const auto* is_short = std::get_if<RunQuery::Short>(&query.what)) {
    for (const NodeId node : is_short->absent) view.live.erase(node);
  }
  for (std::size_t place = 0; place < kInLine; ++place) {
    for (unsigned shard = 0; shard < RunTable::kShards; ++shard) {
      const std::vector<NodeId> nodes = view.LiveFirst(InLineFor(shard, view));
      {
        const MutexLock lock(all->mutex);
        if (all->replies.contains(shard) || place >= nodes.size()) continue;
        ++all->unanswered;
      }
      peers_.Scatter({&nodes[place], 1}, SearchShard{shard, query, listing},
                     [all, shard](const std::vector<Bytes>& replies) {
                       Result<SearchShard::Reply> reply = DecodeReply<SearchShard::Reply>(replies.front());
                       const MutexLock lock(all->mutex);
                       --all->unanswered;
                       reply ? void(all->replies.emplace(shard, *std::move(reply))) : void(all->error = reply.error());
                       all->changed.notify_all();
                     });
    }
    const MutexLock lock(all->mutex);
    all->changed.wait_for(all->mutex, kSearchPatience, is_over);
  }
  const MutexLock lock(all->mutex);
  all->changed.wait(all->mutex, is_over);
  if (all->replies.size() < RunTable::kShards) return Fail(ErrorKind::kUnavailable, "{}", all->error.message);
  SearchShard::Reply sum;
  for (auto& [shard, reply] : all->replies) {
    std::ranges::move(reply.summaries, std::back_inserter(sum.summaries));
    sum.runs.insert(sum.runs.end(), reply.runs.begin(), reply.runs.end());
    sum.unreadable.insert(sum.unreadable.end(), reply.unreadable.begin(), reply.unreadable.end());
    sum.count += reply.count;
    for (const auto& [user, usage] : reply.usage) sum.usage[user].Merge(usage);
  }
  return sum;
}

}  // namespace tine
