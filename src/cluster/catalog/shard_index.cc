#include "cluster/catalog/shard_index.h"

#include "base/memory/budget.h"

namespace tine {
namespace {

constexpr std::size_t kEntriesListedAtOnce = 2 * RunTable::kPageEntries;
constexpr std::size_t kEntriesAuditedAtOnce = 500;

std::unexpected<Error> StillListing() {
  return Fail(ErrorKind::kUnavailable, "the runs are still being indexed; try again");
}

}  // namespace

ShardIndex::ShardIndex(RunTable& table, unsigned shard)
    : table_(table), shard_(shard), log_(table.LogOf(shard)), recent_(BufferBytes(2 << 20)) {}

Result<> ShardIndex::CatchUp(Time asked) {
  const auto has_followed = [&] {
    const MutexLock lock(mutex_);
    return followed_from_ > asked;
  };
  if (has_followed() && is_complete()) return {};  // In a busy cluster, somebody is always reading.
  const MutexLock reading(reading_);
  if (!has_followed()) TRY(Follow());
  return is_complete() ? Result<>() : ListMore(kEntriesListedAtOnce);
}

Result<> ShardIndex::Audit() {
  const MutexLock reading(reading_);
  TRY(Follow());
  return ListMore(kEntriesAuditedAtOnce);
}

Result<> ShardIndex::TrimLog(Time now) {
  const MutexLock reading(reading_);
  ChangeLog::News news = TRY(Follow(ChangeLog::Purpose::kTrim));
  history_.emplace_back(now, news.revision);
  etcd::Revision old = 0;
  for (; history_.front().first <= now - kLogKept; history_.pop_front()) old = history_.front().second;
  return old == 0 ? Result<>() : log_.Trim(std::move(news), old);
}

Result<ChangeLog::News> ShardIndex::Follow(ChangeLog::Purpose purpose) {
  const Time start = std::chrono::steady_clock::now();
  ChangeLog::News news = TRY(log_.ReadAfter(revision_, purpose));
  std::set<RunId> runs;
  {
    const MutexLock lock(mutex_);
    if (news.has_gap) {
      // Within an era no entry is deleted, so the listing replaces what is out of date, and repair has the rest by
      // then.
      if (!etcd::AreOfOneEra(revision_, news.revision)) {
        index_ = {}, doubted_ = unreadable_ = hidden_ = {};
        recent_.Clear();
      }
      is_complete_ = false;
      next_page_.clear();
      suspects_.clear();
    } else {
      doubted_.insert(news.runs.begin(), news.runs.end());
    }
    // If the reading fails, those that are doubted stay so.
    revision_ = news.revision;
    runs = doubted_;
    runs.insert(unreadable_.begin(), unreadable_.end());
  }
  std::set<RunId> unread = runs;
  TRY(table_.ReadEach(std::vector(runs.begin(), runs.end()), [&](const StoredEntry& stored) -> Result<bool> {
    if (stored.revision == 0) return true;
    const MutexLock lock(mutex_);
    index_.Set(stored);
    recent_.Set(stored);
    for (std::set<RunId>* set : {&unread, &doubted_, &unreadable_, &hidden_}) set->erase(stored.entry.id);
    return true;
  }));
  const MutexLock lock(mutex_);
  for (const RunId run : unread) {
    if (doubted_.erase(run) > 0) hidden_.insert(run);
    unreadable_.insert(run);
    index_.Erase(run);
    recent_.Erase(run);
  }
  followed_from_ = start;
  return news;
}

Result<> ShardIndex::ListMore(std::size_t count) {
  const RunTable::Page page = TRY(table_.ListPage(shard_, next_page_, count));
  // The next Follow would see that too, but this may be the last page.
  if (!etcd::AreOfOneEra(revision_, page.revision)) {
    return Fail(ErrorKind::kUnavailable, "etcd has just gone back to an earlier state; try again");
  }
  const MutexLock lock(mutex_);
  for (const RunId run : page.left_out) {
    if (index_.Contains(run)) hidden_.insert(run);
    suspects_.insert(run);
    unreadable_.insert(run);
    index_.Erase(run);
    recent_.Erase(run);
  }
  for (const StoredEntry& stored : page.entries) {
    index_.Set(stored);
    recent_.Set(stored);
    unreadable_.erase(stored.entry.id);
  }
  next_page_ = page.next.value_or("");
  is_long_listing_ = page.next && !is_complete_;
  if (page.next) return {};
  is_complete_ = true;
  const std::set<RunId> suspects = std::exchange(suspects_, {});
  std::erase_if(unreadable_,
                [&](RunId run) REQUIRES(mutex_) { return !suspects.contains(run) && !hidden_.contains(run); });
  return {};
}

void ShardIndex::Doubt(RunId run) {
  const MutexLock lock(mutex_);
  doubted_.insert(run);
}

bool ShardIndex::is_complete() const {
  const MutexLock lock(mutex_);
  return is_complete_;
}

Result<> ShardIndex::CatchUpUnlessListing(Time asked) {
  if (const MutexLock lock(mutex_); is_long_listing_) return StillListing();
  return CatchUp(asked);
}

Result<SearchShard::Reply> ShardIndex::Search(const RunQuery& query, const ClusterView& view, Time asked) {
  return Search(SearchShard{shard_, query}, view, asked);
}

Result<SearchShard::Reply> ShardIndex::Search(const SearchShard& request, const ClusterView& view, Time asked) {
  const std::optional<ListingOptions>& listing = request.listing;
  TRY(CatchUpUnlessListing(listing && listing->is_follow_up ? asked - kLagOfFollowUp : asked));
  const MutexLock lock(mutex_);
  if (!is_complete_) return StillListing();
  SearchShard::Reply reply = index_.Search(request.query, view);
  reply.unreadable.assign(unreadable_.begin(), unreadable_.end());
  if (!listing) return reply;
  std::erase_if(reply.runs, [&](RunId id) REQUIRES(mutex_) {
    const RecentRuns::Run* run = recent_.Find(id);
    if (run == nullptr || run->era != listing->era || doubted_.contains(id)) return false;
    reply.summaries.push_back(run->summary);
    return true;
  });
  return reply;
}

Result<std::map<RunId, RecentRuns::Run>> ShardIndex::FindRecent(std::span<const RunId> runs, Time asked) {
  TRY(CatchUpUnlessListing(asked));
  const MutexLock lock(mutex_);
  if (!is_complete_) return StillListing();
  std::map<RunId, RecentRuns::Run> found;
  for (const RunId id : runs) {
    if (const RecentRuns::Run* run = recent_.Find(id)) found[id] = *run;
  }
  return found;
}

}  // namespace tine
