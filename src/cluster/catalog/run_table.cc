#include "cluster/catalog/run_table.h"

#include "base/memory/budget.h"
#include "cluster/etcd/era_store.h"
#include "cluster/etcd/paging.h"
#include "runs/run/run_id.h"

namespace tine {
namespace {

constexpr const char* kFenceKey = "/tine/abandoned";

using enum RunTable::Scope;

// The rest is left for the layers below, which may add operations of their own.
constexpr std::size_t kReadsPerTransaction = 120;
static_assert(kReadsPerTransaction < etcd::Transaction::kMaxOperations);
// An entry is written under two keys, and each shard has one record of its changes.
constexpr std::size_t kEntriesPerWrite = (kReadsPerTransaction - RunTable::kShards) / 2;

std::string ScopePrefix(RunTable::Scope scope) { return scope == kAll ? "/tine/runs/" : "/tine/unsettled/"; }

std::string ShardPrefix(RunTable::Scope scope, unsigned shard) {
  return fmt::format("{}{}/", ScopePrefix(scope), shard);
}

std::string Key(RunTable::Scope scope, RunId run) { return ShardPrefix(scope, RunTable::ShardOf(run)) + ToString(run); }

std::optional<RunEntry> Sound(const std::optional<etcd::Entry>& found) {
  Result<RunEntry> entry = DecodeEntry(AsBytes(found ? found->value : ""));
  return entry ? std::optional(*std::move(entry)) : std::nullopt;
}

// A member that restarts with a wrong byte in a key keeps the value under that key. Once the run has a sound entry that
// is as late, there is nothing more to report. `sound` has the version of each.
bool IsStray(const etcd::Entry& found, std::span<const std::pair<RunId, std::uint64_t>> sound) {
  if (!found.damaged) return false;
  const Result<RunEntry> unchecked = DecodeEntry(AsBytes(*found.damaged));
  return unchecked && std::ranges::any_of(sound, [&](const auto& one) {
           return one.first == unchecked->id && one.second >= unchecked->version;
         });
}

// The wrong byte is in the key or in the value, so one of the two still names the run.
std::set<RunId> SuspectsOf(const etcd::Entry& found) {
  std::set<RunId> suspects;
  if (const std::optional<RunId> named = ParseRunId(found.key.substr(found.key.rfind('/') + 1)))
    suspects.insert(*named);
  if (const Result<RunEntry> unchecked = DecodeEntry(AsBytes(found.damaged.value_or(""))))
    suspects.insert(unchecked->id);
  return suspects;
}

// Whether one of `runs` that was not `found` is listed as unsettled all the same.
Result<bool> IsAnyHidden(etcd::KeyValueStore& store, std::span<const RunId> runs, std::span<const etcd::Entry> found) {
  etcd::Transaction reads;
  for (const RunId run : runs) {
    if (std::ranges::count(found, Key(kAll, run), &etcd::Entry::key) == 0)
      reads.then.emplace_back(etcd::Get{Key(kUnsettled, run)});
  }
  return !reads.then.empty() && !TRY(store.Commit(reads)).entries.empty();
}

// What the `first` is about to be mended to, if it is damaged and its run is unsettled. That may be stale, and a holder
// must see so before it vouches for etcd.
Result<std::optional<StoredEntry>> ReadSecondKey(etcd::KeyValueStore& store, RunId run,
                                                 const std::optional<etcd::Entry>& first) {
  if (!first || !first->damaged) return std::nullopt;
  std::optional<RunEntry> second = Sound(TRY(store.Read(Key(kUnsettled, run))));
  if (!second) return std::nullopt;
  return StoredEntry::Checked(*std::move(second), first->modified);
}

static_assert(RunTable::kPageEntries == etcd::kMostPageEntries);

// A part of a listing. It ends with the page that makes `count` entries.
struct Stretch {
  std::string from;
  std::size_t count = SIZE_MAX;
};
struct StretchEnd {
  etcd::Revision revision = 0;
  std::optional<std::string> next;
};

Result<StretchEnd> ReadInPages(etcd::KeyValueStore& store, std::span<const std::string> prefixes,
                               const std::function<void(etcd::Entry)>& visit, const Stretch& stretch = {}) {
  // Users can make a page's worth of entries lie together, with 18 KiB in each. This is all of it from 1 GiB of
  // --memory.
  const std::size_t most_entries = std::min(std::max<std::size_t>(BufferBytes(4 << 20) / 4096, 250), stretch.count);
  std::size_t visited = 0;
  std::optional<etcd::Revision> first;
  for (const std::string& prefix : prefixes) {
    etcd::Get get{.key = prefix, .prefix = true, .from = stretch.from, .limit = etcd::kSafePageEntries};
    std::size_t wary_entries = 0;   // So many more are read in small pages.
    std::size_t stuck_entries = 0;  // Beyond the most, to get past damaged ones.
    for (bool is_last = false, is_sample = true; !is_last;) {
      get.limit = std::min<std::size_t>(get.limit, most_entries + stuck_entries);
      Result<etcd::Outcome> read = store.Commit({.then = {get}});
      // Users choose ids, so large entries may lie together among small ones, and make a page that never comes in time.
      if (!read && read.error().kind == ErrorKind::kUnavailable && wary_entries == 0 &&
          get.limit > etcd::kSafePageEntries) {
        wary_entries = std::exchange(get.limit, etcd::kSafePageEntries);
        continue;
      }
      etcd::Outcome page = TRY(std::move(read));
      if (!first) first = page.revision;
      if (!etcd::AreOfOneEra(*first, page.revision)) {
        return Fail(ErrorKind::kUnavailable, "etcd has just gone back to an earlier state; try again");
      }
      is_last = page.entries.size() < get.limit;
      if (std::exchange(is_sample, false) && !is_last) {
        get.limit = EntriesPerPage(page.entries);
        continue;
      }
      // A damaged entry's key may be wrong, so the next page starts after a sound one.
      while (!is_last && !page.entries.empty() && page.entries.back().damaged) page.entries.pop_back();
      if (page.entries.empty()) {
        stuck_entries = get.limit *= 2;
      } else if (!is_last) {
        get.from = page.entries.back().key.substr(prefix.size()) + '\0';
        wary_entries -= std::min(wary_entries, page.entries.size());
        get.limit = std::min<std::size_t>(EntriesPerPage(page.entries),
                                          wary_entries > 0 ? etcd::kSafePageEntries : 2 * get.limit);
      }
      for (etcd::Entry& entry : page.entries) visit(std::move(entry));
      visited += page.entries.size();
      if (!is_last && visited >= stretch.count) return StretchEnd{*first, get.from};
    }
  }
  return StretchEnd{first.value_or(0)};
}

etcd::Transaction CompareAndSet(const RunEntry& entry, etcd::Revision basis) {
  const std::string value(AsText(EncodeEntry(entry)));
  const std::string key = Key(kAll, entry.id);
  etcd::Operation listing = etcd::Delete{Key(kUnsettled, entry.id)};
  if (entry.stage < RunStage::kSettled) listing = etcd::Put{Key(kUnsettled, entry.id), value};
  return etcd::Transaction{
      .conditions = {{key, basis}}, .then = {etcd::Put{key, value}, listing}, .otherwise = {etcd::Get{key}}};
}

void RecordChanges(std::span<const RunId> runs, etcd::Transaction& write) {
  std::map<unsigned, std::vector<RunId>> by_shard;
  for (const RunId run : runs) by_shard[RunTable::ShardOf(run)].push_back(run);
  for (const auto& [shard, some] : by_shard) write.then.emplace_back(ChangeLog::RecordOf(shard, some));
}

}  // namespace

Result<StoredEntry> RunTable::Parse(const etcd::Entry& found, std::optional<RunId> run) {
  Result<RunEntry> entry = DecodeEntry(AsBytes(found.value));
  if (entry) return StoredEntry::Checked(*std::move(entry), found.modified);

  std::set<RunId> suspects = SuspectsOf(found);
  if (run) suspects.insert(*run);
  ++unreadable_count_;
  const MutexLock lock(mutex_);
  unreadable_.merge(suspects);
  if (!found.damaged) return Fail(ErrorKind::kUnavailable, "{}", entry.error().message);
  return Fail(ErrorKind::kUnavailable,
              "the run's entry in etcd is damaged; it is mended once one of its holders is up");
}

Result<StoredEntry> RunTable::Read(RunId run) {
  const std::optional<etcd::Entry> found = TRY(store_.Read(Key(kAll, run)));
  if (found) {
    Result<StoredEntry> entry = Parse(*found, run);
    if (const auto second = TRY(ReadSecondKey(store_, run, found))) entry = *second;
    return entry;
  }
  // A member that restarts with a wrong byte in a key hides it. A run that is unsettled still has its second one.
  if (!Sound(TRY(store_.Read(Key(kUnsettled, run))))) return StoredEntry{{.id = run}};
  if (const std::optional<etcd::Entry> submitted = TRY(store_.Read(Key(kAll, run)))) return Parse(*submitted, run);
  TRY(Mend(run));
  return Fail(ErrorKind::kUnavailable, "the run's entry in etcd was damaged; try again");
}

Result<std::vector<StoredEntry>> RunTable::Read(std::span<const RunId> runs) {
  std::vector<StoredEntry> entries;
  while (!runs.empty()) {
    const auto batch = runs.first(std::min(kReadsPerTransaction, runs.size()));
    runs = runs.subspan(batch.size());
    etcd::Transaction reads;
    for (const RunId run : batch) reads.then.emplace_back(etcd::Get{Key(kAll, run)});
    const etcd::Outcome outcome = TRY(store_.Commit(reads));
    const bool any_damaged =
        std::ranges::any_of(outcome.entries, [](const auto& one) { return one.damaged.has_value(); });
    const bool any_hidden = TRY(IsAnyHidden(store_, batch, outcome.entries));
    for (const RunId run : batch) {
      const auto listed = std::ranges::find(outcome.entries, Key(kAll, run), &etcd::Entry::key);
      std::optional<etcd::Entry> found = listed == outcome.entries.end() ? std::nullopt : std::optional(*listed);
      // A damaged key does not say which of the reads found it.
      if (any_damaged && (!found || found->damaged)) found = TRY(store_.Read(Key(kAll, run)));
      Result<StoredEntry> entry = found ? Parse(*found, run) : any_hidden ? Read(run) : StoredEntry{{.id = run}};
      if (const auto second = TRY(ReadSecondKey(store_, run, found))) entry = *second;
      if (entry) entries.push_back(*std::move(entry));
    }
  }
  return entries;
}

Result<> RunTable::ReadEach(std::span<const RunId> runs, const std::function<Result<bool>(const StoredEntry&)>& visit) {
  for (std::size_t first = 0; first < runs.size(); first += kReadsPerTransaction) {
    for (const StoredEntry& stored :
         TRY(Read(runs.subspan(first, std::min(kReadsPerTransaction, runs.size() - first))))) {
      if (!TRY(visit(stored))) return {};
    }
  }
  return {};
}

Result<std::vector<StoredEntry>> RunTable::List(std::span<const unsigned> shards, Scope scope,
                                                std::set<RunId>* left_out, const Filter& filter) {
  std::vector<std::string> prefixes;
  for (const unsigned shard : shards) prefixes.push_back(ShardPrefix(scope, shard));
  return ListUnder(prefixes, left_out, filter);
}

Result<std::vector<StoredEntry>> RunTable::ListAll(Scope scope, std::set<RunId>* left_out, const Filter& filter) {
  return ListUnder(std::array{ScopePrefix(scope)}, left_out, filter);
}

Result<std::vector<StoredEntry>> RunTable::ListUnder(std::span<const std::string> prefixes, std::set<RunId>* left_out,
                                                     const Filter& filter) {
  std::vector<StoredEntry> entries;
  std::vector<std::pair<RunId, std::uint64_t>> sound;
  std::vector<etcd::Entry> damaged;
  const auto take = [&](const etcd::Entry& found) {
    Result<StoredEntry> stored = Parse(found);
    if (!stored && left_out != nullptr) left_out->merge(SuspectsOf(found));
    if (stored) sound.emplace_back(stored->entry.id, stored->entry.version);
    if (stored && (!filter || filter(stored->entry))) entries.push_back(*std::move(stored));
  };
  TRY(ReadInPages(store_, prefixes,
                  [&](etcd::Entry found) { found.damaged ? damaged.push_back(std::move(found)) : take(found); }));
  for (const etcd::Entry& found : damaged) {
    if (!IsStray(found, sound)) take(found);
  }
  return entries;
}

Result<RunTable::Page> RunTable::ListPage(unsigned shard, const std::string& from, std::size_t count) {
  std::vector<etcd::Entry> listed;
  const auto keep = [&](etcd::Entry found) { listed.push_back(std::move(found)); };
  auto [revision, next] = TRY(ReadInPages(store_, std::array{ShardPrefix(kAll, shard)}, keep, {from, count}));
  Page page{.next = std::move(next), .revision = revision};
  for (const etcd::Entry& found : listed) {
    // The sound entry of which it is a stray may be on any page.
    if (const Result<RunEntry> unchecked = DecodeEntry(AsBytes(found.damaged.value_or("")))) {
      const std::optional<RunEntry> sound = Sound(TRY(store_.Read(Key(kAll, unchecked->id))));
      if (sound && IsStray(found, std::array{std::pair(sound->id, sound->version)})) continue;
    }
    Result<StoredEntry> stored = Parse(found);
    stored ? page.entries.push_back(*std::move(stored)) : page.left_out.merge(SuspectsOf(found));
  }
  return page;
}

Result<bool> RunTable::FenceUnlessListed(RunId run) {
  return TRY(store_.Commit({{{Key(kAll, run), 0}}, {etcd::Put{kFenceKey, ""}}})).succeeded;
}

Result<StoredEntry> RunTable::Update(StoredEntry known, const Change& change, const Guard& guard) {
  // It may have come from another node, or lain in memory for hours, and etcd would compare only its revision.
  if (known.IsDamaged()) return Fail(ErrorKind::kUnavailable, "this node's copy of the run's entry is damaged");
  while (true) {
    RunEntry next = known.entry;
    ++next.version;
    const etcd::Revision fence = fence_;  // From before `change` asks any holder.
    if (!TRY(change(next))) return known;
    etcd::Transaction write = CompareAndSet(next, known.revision);
    RecordChanges({&next.id, 1}, write);
    if (known.revision == 0) write.conditions.push_back({kFenceKey, fence});
    if (guard) write.conditions.push_back(TRY(guard(store_)));
    const etcd::Outcome outcome = TRY(store_.Commit(write));
    if (outcome.succeeded) return StoredEntry::Checked(std::move(next), outcome.revision);
    if (guard && TRY(guard(store_)).modified != write.conditions.back().modified) continue;
    if (known.revision == 0 && outcome.entries.empty()) {
      const etcd::Revision later = TRY(store_.Read(kFenceKey)).value_or(etcd::Entry()).modified;
      fence_ = later;
      if (later != fence) continue;
    }
    const std::uint64_t version_before = known.entry.version;
    known = outcome.entries.empty() ? StoredEntry() : TRY(Parse(outcome.entries.front(), next.id));
    if (known.entry.version < version_before) {
      TRY(Mend(next.id));
      known = TRY(Read(next.id));
    }
    if (known.revision == 0) return NoSuchRun(ToString(next.id));
  }
}

Result<std::size_t> RunTable::UpdateAll(std::vector<RunId> runs, const Next& next, const std::stop_token& stop) {
  constexpr std::size_t kRunsAtOnce = 128;
  std::size_t count = 0;
  while (!runs.empty() && !stop.stop_requested()) {
    const std::size_t taken = std::min(runs.size(), kRunsAtOnce);
    const std::vector<StoredEntry> current = TRY(Read(std::span(runs).last(taken)));
    runs.resize(runs.size() - taken);
    std::vector<StoredEntry> writes;
    std::vector<RunId> owed;
    std::size_t bytes = 0;
    for (const StoredEntry& read : current) {
      std::optional<RunEntry> entry = TRY(next(read));
      if (!entry) continue;
      owed.push_back(entry->id);
      bytes += EncodeEntry(*entry).size();
      if (writes.empty() || bytes <= kMaxEntryBytes) writes.push_back({*std::move(entry), read.revision});
    }
    const std::set<RunId> written = TRY(Replace(std::move(writes)));
    std::ranges::copy_if(owed, std::back_inserter(runs), [&](RunId run) { return !written.contains(run); });
    count += written.size();
  }
  return count;
}

Result<std::set<RunId>> RunTable::Replace(std::vector<StoredEntry> entries) {
  std::set<RunId> written;
  while (entries.size() > kEntriesPerWrite) {
    written.merge(TRY(Replace({entries.end() - kEntriesPerWrite, entries.end()})));
    entries.resize(entries.size() - kEntriesPerWrite);
  }
  while (!entries.empty()) {
    etcd::Transaction all;
    std::vector<RunId> runs;
    for (const auto& [entry, basis, checksum] : entries) {
      runs.push_back(entry.id);
      etcd::Transaction one = CompareAndSet(entry, basis);
      std::ranges::move(one.conditions, std::back_inserter(all.conditions));
      std::ranges::move(one.then, std::back_inserter(all.then));
      std::ranges::move(one.otherwise, std::back_inserter(all.otherwise));
    }
    RecordChanges(runs, all);
    const etcd::Outcome outcome = TRY(store_.Commit(all));
    if (outcome.succeeded) break;
    std::erase_if(entries, [&](const StoredEntry& stored) {
      const auto found = std::ranges::find(outcome.entries, Key(kAll, stored.entry.id), &etcd::Entry::key);
      return found == outcome.entries.end() || found->modified != stored.revision;
    });
  }
  for (const StoredEntry& stored : entries) written.insert(stored.entry.id);
  return written;
}

std::set<RunId> RunTable::TakeUnreadable() {
  const MutexLock lock(mutex_);
  return std::exchange(unreadable_, {});
}

Result<etcd::Correction> RunTable::Correct(RunId run) {
  const etcd::Correction correction = TRY(store_.Correct(Key(kAll, run), etcd::KeyValueStore::Strays::kSeek));
  // If this fails, an audit finds the change.
  if (correction == etcd::Correction::kMade)
    std::ignore = store_.Commit({.then = {ChangeLog::RecordOf(ShardOf(run), {&run, 1})}});
  return correction;
}

Result<std::optional<etcd::Revision>> RunTable::Mend(RunId run) {
  // In this order, so that a write between the two reads makes the one below fail.
  const std::optional<etcd::Entry> main = TRY(store_.Read(Key(kAll, run)));
  const std::optional<etcd::Entry> listing = TRY(store_.Read(Key(kUnsettled, run)));
  // With its checksum right, it is another version's, and not ours to replace.
  if (main && !main->damaged) TRY(DecodeEntry(AsBytes(main->value)));
  std::optional<RunEntry> sound = Sound(main);
  std::optional<RunEntry> listed = Sound(listing);
  // Where a key is wrong, etcd shows the value before its last, or none.
  const bool is_behind = listed && (!sound || sound->version < listed->version);
  if (!is_behind && !(main && main->damaged) && !(listing && listing->damaged)) return std::nullopt;

  if (is_behind) sound = std::move(listed);
  if (sound) {
    ++sound->version;
    TRY(Replace({{*std::move(sound), main ? main->modified : 0}}));
  } else if (main) {
    return main->modified;
  } else {
    // There is no such run: this is another's listing, with a wrong byte in its key.
    TRY(store_.Commit({{{Key(kUnsettled, run), listing->modified}}, {etcd::Delete{Key(kUnsettled, run)}}}));
  }
  return std::nullopt;
}

}  // namespace tine
