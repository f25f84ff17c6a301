#include "cluster/node/digest_cache.h"

#include "base/memory/budget.h"

namespace tine {
namespace {

using namespace std::chrono_literals;

// An open run's digest is fresh for this long for each that is being asked about. So a few jobs are shown as they are
// now, and hundreds a little late.
constexpr auto kFreshnessPerRun = 10ms;
constexpr auto kLongestFresh = 1000ms;
// For so many times as long, it is given out while the next is being made.
constexpr int kStaleness = 5;
constexpr auto kPatience = 3s;
// A keeper whose host half works may go long without a verdict. So the next in line is asked too, but only after the
// first has had its time, since that one must then ask every lead.
constexpr auto kPatienceWithKeeper = kPatience + 500ms;
constexpr std::size_t kKeepersAsked = 2;
constexpr auto kKeptAfterUse = 30min;

void AddAsLate(std::span<const RunId> runs, Digests& digests) {
  for (const RunId run : runs) digests.try_emplace(run);
}

}  // namespace

Digests ReadDigestsFor(const Catalog& catalog, const User& reader, std::span<const RunId> runs) {
  struct Gathering {
    Mutex mutex;
    std::condition_variable_any changed;
    std::size_t unanswered GUARDED_BY(mutex) = 0;
    std::map<unsigned, std::vector<RunId>> missing GUARDED_BY(mutex);  // By shard.
    Digests digests GUARDED_BY(mutex);
  };
  const auto all = std::make_shared<Gathering>();
  const auto is_over = [&]() REQUIRES(all->mutex) { return all->unanswered == 0 || all->missing.empty(); };
  const std::shared_ptr<const ClusterView> view = catalog.peers.view();
  {
    const MutexLock lock(all->mutex);
    for (const RunId run : runs) all->missing[RunTable::ShardOf(run)].push_back(run);
  }
  for (std::size_t place = 0; place < kKeepersAsked; ++place) {
    std::map<NodeId, CollectDigests> requests;
    {
      const MutexLock lock(all->mutex);
      all->changed.wait_for(all->mutex, kPatienceWithKeeper, is_over);
      for (const auto& [shard, some] : all->missing) {
        const std::vector<NodeId> nodes = view->LiveFirst(InLineFor(shard, *view));
        if (place < nodes.size()) std::ranges::copy(some, std::back_inserter(requests[nodes[place]].runs));
      }
      all->unanswered += requests.size();
    }
    for (auto& [node, request] : requests) {
      request.reader = reader;
      catalog.peers.Scatter({&node, 1}, request, [all, asked = request.runs](const std::vector<Bytes>& replies) {
        Result<Digests> some = DecodeReply<Digests>(replies.front());
        const MutexLock lock(all->mutex);
        --all->unanswered;
        if (some) {
          all->digests.merge(*some);
          for (const RunId run : asked) all->missing.erase(RunTable::ShardOf(run));
        }
        all->changed.notify_all();
      });
    }
  }
  const MutexLock lock(all->mutex);
  all->changed.wait(all->mutex, is_over);
  for (const auto& [shard, some] : all->missing) AddAsLate(some, all->digests);
  return std::exchange(all->digests, {});
}

std::map<RunId, RecentRuns::Run> DigestCache::FindReadable(const CollectDigests& request, Digests& late) {
  std::map<unsigned, std::vector<RunId>> by_shard;
  for (const RunId run : request.runs) by_shard[RunTable::ShardOf(run)].push_back(run);
  const Deadline asked = After(0s);
  std::map<RunId, RecentRuns::Run> found;
  for (const auto& [shard, runs] : by_shard) {
    const std::shared_ptr<ShardIndex> index = catalog_.indexer.Of(shard);
    auto some = index->FindRecent(runs, asked - ShardIndex::kLagOfFollowUp);
    // The listing may have come from another index. The reader would visit each run that this one lacks.
    if (some && some->size() < runs.size()) some = index->FindRecent(runs, asked);
    some ? found.merge(*some) : AddAsLate(runs, late);
  }
  std::erase_if(found, [&](const auto& one) {
    const Result<RunSummary> run = Decode<RunSummary>(one.second.summary, "summary");
    return !run || one.second.sources.empty() || !Ownership::Of(*run).Admits(request.reader);
  });
  return found;
}

Digests DigestCache::Collect(const CollectDigests& request) {
  Digests digests;
  const std::map<RunId, RecentRuns::Run> listed = FindReadable(request, digests);
  const Deadline now = After(0s);
  std::vector<RunId> to_ask;
  std::vector<RunId> awaited;
  {
    const MutexLock lock(state_->mutex);
    Trim();
    const auto is_watched = [&](const auto& one) {
      return std::get<std::optional<NodeId>>(one.second.version) && now < one.second.wanted_at + 1min;
    };
    const auto freshness = std::min(kFreshnessPerRun * std::ranges::count_if(state_->kept, is_watched), kLongestFresh);
    for (const auto& [id, run] : listed) {
      const decltype(Kept::version) version = {run.is_settled ? run.revision : 0, run.epoch,
                                               run.is_settled ? std::nullopt : std::optional(run.sources.front())};
      Kept& kept = state_->kept[id];
      if (kept.version != version) kept = {.version = version};
      kept.wanted_at = now;
      if (!run.is_settled && now > kept.asked_at + kStaleness * freshness) kept.digest.clear();
      const bool is_recent = now < kept.asked_at + freshness;
      const bool is_fresh = kept.digest.empty() ? kept.is_away && is_recent : run.is_settled || is_recent;
      if (!is_fresh && !std::exchange(kept.is_due, true)) {
        to_ask.push_back(id);
        kept.awaited_until = now + 2 * kPatience;
      }
      if (kept.digest.empty() && !kept.is_away) awaited.push_back(id);
    }
  }
  for (const RunId run : to_ask) Ask(run, listed.at(run));

  const MutexLock lock(state_->mutex);
  for (const RunId id : awaited) {
    const Deadline until = std::min(state_->kept[id].awaited_until, now + kPatience);
    state_->answered.wait_until(state_->mutex, until,
                                [&]() REQUIRES(state_->mutex) { return !state_->kept[id].is_due; });
  }
  std::uint64_t bytes = 0;
  for (const auto& [id, run] : listed) {
    const Kept& kept = state_->kept[id];
    const bool is_told = !kept.digest.empty() || kept.is_due || kept.is_away;
    if (is_told && (bytes += kept.digest.size()) <= BufferBytes(4 << 20)) digests[id] = kept.digest;
  }
  return digests;
}

void DigestCache::Ask(RunId run, const RecentRuns::Run& listed) {
  const NodeId source = catalog_.peers.view()->LiveFirst(listed.sources).front();
  const auto version = [&] {
    const MutexLock lock(state_->mutex);
    return state_->kept[run].version;
  }();
  catalog_.peers.Scatter({&source, 1}, DigestRun{.run = run, .is_settled = listed.is_settled},
                         [state = state_, run, version, asked_at = After(0s)](const std::vector<Bytes>& replies) {
                           const MutexLock lock(state->mutex);
                           const auto kept = state->kept.find(run);
                           if (kept != state->kept.end() && kept->second.version == version) {
                             Result<Bytes> digest = DecodeReply<Bytes>(replies.front());
                             kept->second.is_away = !digest && digest.error().kind == ErrorKind::kUnavailable;
                             kept->second.digest = digest ? *std::move(digest) : Bytes();
                             kept->second.asked_at = asked_at;
                             kept->second.is_due = false;
                           }
                           state->answered.notify_all();
                         });
}

// It keeps to a sixty-fourth of --memory, but for what is on its way.
void DigestCache::Trim() {
  std::vector<std::pair<Deadline, RunId>> by_use;
  for (const auto& [run, kept] : state_->kept) {
    if (!kept.is_due) by_use.emplace_back(kept.wanted_at, run);
  }
  std::ranges::sort(by_use, std::greater());
  std::uint64_t bytes = 0;
  for (const auto& [wanted_at, run] : by_use) {
    bytes += sizeof(Kept) + state_->kept.at(run).digest.size();
    if (bytes > 4 * BufferBytes(16 << 20) || Passed(wanted_at + kKeptAfterUse)) state_->kept.erase(run);
  }
}

}  // namespace tine
