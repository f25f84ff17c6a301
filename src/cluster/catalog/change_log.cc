#include "cluster/catalog/change_log.h"

#include "base/codec.h"
#include "base/hash.h"
#include "cluster/etcd/era_store.h"
#include "cluster/etcd/paging.h"

namespace tine {
namespace {

constexpr std::size_t kLeastRecordsTrimmed = 8;
constexpr std::size_t kMostRecordsTrimmed = 120;
static_assert(kMostRecordsTrimmed + 4 <= etcd::Transaction::kMaxOperations);

std::string Prefix(unsigned shard) { return fmt::format("/tine/changes/{}/", shard); }

// Its value is the revision of the latest record that has been deleted. It sorts last, so a listing in pages reads it
// after any trim that has hidden a record from an earlier page.
std::string FloorKey(unsigned shard) { return Prefix(shard) + "~floor"; }

template <class T>
std::optional<T> ValueOf(const etcd::Entry& entry) {
  Result<T> value = Decode<T>(AsBytes(entry.value), "a record of changes");
  return value && !entry.damaged ? std::optional(*std::move(value)) : std::nullopt;
}

}  // namespace

etcd::Put ChangeLog::RecordOf(unsigned shard, std::span<const RunId> runs) {
  const Bytes value = Encode(std::vector(runs.begin(), runs.end()));
  // So only a later record of the same runs takes its place.
  return {Prefix(shard) + HashBytes(value).Hex().substr(0, 32), std::string(AsText(value))};
}

Result<ChangeLog::News> ChangeLog::ReadAfter(etcd::Revision revision, Purpose purpose) {
  News news;
  etcd::Get get{.key = Prefix(shard_), .prefix = true, .limit = etcd::kMostPageEntries};
  if (purpose == Purpose::kFollow) get.modified_after = revision;
  for (bool is_last = false; !is_last;) {
    const etcd::Outcome page = TRY(store_.Commit({.then = {get}}));
    if (news.revision == 0) news.revision = page.revision;
    news.has_gap |= revision == 0 || !etcd::AreOfOneEra(revision, page.revision);
    is_last = page.entries.size() < get.limit;
    const std::string from = get.from;
    for (const etcd::Entry& entry : page.entries) {
      // A damaged entry's key may be wrong.
      if (!entry.damaged) get.from = entry.key.substr(get.key.size()) + '\0';
      const bool is_floor = entry.key == FloorKey(shard_);
      is_floor ? void(news.floor = entry) : news.records.push_back({entry.key, entry.modified});
      if (entry.modified <= revision) continue;
      if (is_floor) {
        news.has_gap |= ValueOf<etcd::Revision>(entry).value_or(entry.modified) > revision;
      } else if (const auto runs = ValueOf<std::vector<RunId>>(entry)) {
        news.runs.insert(runs->begin(), runs->end());
      } else {
        news.has_gap = true;
      }
    }
    if (get.from == from) get.limit *= 2;
  }
  return news;
}

Result<> ChangeLog::Trim(News news, etcd::Revision revision) {
  if (!etcd::AreOfOneEra(revision, news.revision)) return {};
  std::erase_if(news.records, [&](const Record& record) { return record.revision > revision; });
  etcd::Revision basis = news.floor ? news.floor->modified : 0;
  if (news.floor) {
    const etcd::Revision before = ValueOf<etcd::Revision>(*news.floor).value_or(basis);
    if (etcd::AreOfOneEra(before, revision)) revision = std::max(revision, before);
  }
  for (std::span<const Record> rest = news.records; rest.size() >= kLeastRecordsTrimmed;) {
    const std::span<const Record> some = rest.first(std::min(rest.size(), kMostRecordsTrimmed));
    rest = rest.subspan(some.size());
    etcd::Transaction trim{{{FloorKey(shard_), basis}},
                           {etcd::Put{FloorKey(shard_), std::string(AsText(Encode(revision)))}}};
    for (const Record& record : some) {
      trim.conditions.push_back({record.key, record.revision});
      trim.then.emplace_back(etcd::Delete{record.key});
    }
    // One that has just been written again makes this fail. The others go next time.
    if (const etcd::Outcome outcome = TRY(store_.Commit(trim)); outcome.succeeded) basis = outcome.revision;
  }
  return {};
}

}  // namespace tine
