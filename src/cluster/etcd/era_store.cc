#include "cluster/etcd/era_store.h"

#include <spdlog/spdlog.h>

#include <random>

#include "base/codec.h"
#include "base/hash.h"
#include "base/small_file.h"
#include "net/deadline.h"

namespace tine::etcd {
namespace {

constexpr const char* kRecordKey = "/tine/era";
constexpr const char* kLastWriteKey = "/tine/last-write";
constexpr std::uint8_t kVersion = 2;
constexpr int kMostTries = 5;  // To mend a key, to open an era, to read its record, to act; and one to spare.

// The low bits of the era go above etcd's own revision.
constexpr int kRevisionBits = 40;
Revision TagOf(Era era) { return Revision{std::to_underlying(era) % (1 << 23)} << kRevisionBits; }

Revision Tagged(Revision revision, Era era) { return revision == 0 ? 0 : revision + TagOf(era); }

// One of another era becomes one that no key has.
Revision Untagged(Revision revision, Era era) {
  if (revision == 0) return 0;
  return revision >> kRevisionBits << kRevisionBits == TagOf(era) ? revision - TagOf(era) : INT64_MAX;
}

// No key is older than a revision of another era.
void UntagGets(std::vector<Operation>& operations, Era era) {
  for (Operation& operation : operations) {
    auto* get = std::get_if<Get>(&operation);
    if (get == nullptr) continue;
    const Revision untagged = Untagged(get->modified_after, era);
    get->modified_after = untagged == INT64_MAX ? 0 : untagged;
  }
}

bool Writes(const std::vector<Operation>& operations) {
  return std::ranges::any_of(operations, [](const Operation& one) { return !std::holds_alternative<Get>(one); });
}

template <class T>
struct Sealed {
  std::uint8_t version = 0;
  T value;
  Hash checksum;
  TINE_FIELDS(version, value, checksum)
  bool Valid() const { return version == kVersion && checksum == HashWithAddedFields("era", value); }
};

template <class T>
std::string Seal(const T& value) {
  return std::string(AsText(Encode(Sealed<T>{kVersion, value, HashWithAddedFields("era", value)})));
}

template <class T>
std::optional<T> Unseal(const std::optional<Entry>& found) {
  const auto sealed = Decode<Sealed<T>>(AsBytes(found ? found->value : ""), "era");
  return sealed ? std::optional(sealed->value) : std::nullopt;
}

std::optional<Entry> TakeFront(std::vector<Entry>& entries, std::string_view key) {
  if (entries.empty() || entries.front().key != key) return std::nullopt;
  Entry entry = std::move(entries.front());
  entries.erase(entries.begin());
  return entry;
}

}  // namespace

bool AreOfOneEra(Revision a, Revision b) { return a >> kRevisionBits == b >> kRevisionBits; }

EraStore::EraStore(KeyValueStore& store, std::filesystem::path file, std::function<void()> on_open, MayJoin may_join)
    : store_(store), file_(std::move(file)), on_open_(std::move(on_open)), may_join_(std::move(may_join)) {
  const auto sealed = Decode<Sealed<Memory>>(AsBytes(ReadSmallFile(file_).value_or("")), "era");
  if (sealed) known_.memory = saved_ = sealed->value;
}

Result<Outcome> EraStore::Commit(const Transaction& transaction) {
  const bool writes = Writes(transaction.then) || Writes(transaction.otherwise);
  for (int tries = 0; tries < kMostTries; ++tries) {
    // Taken first: whatever had been seen by now, the answer must show too.
    const Known before = known();
    const Era era = before.memory.era;
    const bool acts = before.recorded_at != 0;
    Transaction checked = acts ? transaction : Transaction();
    for (Unchanged& condition : checked.conditions) condition.modified = Untagged(condition.modified, era);
    UntagGets(checked.then, era);
    UntagGets(checked.otherwise, era);
    if (Writes(checked.then)) checked.then.emplace_back(Put{kLastWriteKey, Seal(before.record)});
    checked.then.insert(checked.then.begin(), {Get{kRecordKey}, Get{kLastWriteKey}});
    if (!checked.conditions.empty()) {
      checked.conditions.push_back({kRecordKey, before.recorded_at});
      checked.otherwise.insert(checked.otherwise.begin(), {Get{kRecordKey}, Get{kLastWriteKey}});
    }

    Outcome outcome = TRY(store_.Commit(checked));
    if (!TRY(Check(before, outcome))) {
      if (acts && writes) break;
      continue;
    }
    if (outcome.succeeded && Writes(transaction.then)) {
      const MutexLock lock(mutex_);
      if (known_.memory.era == era) known_.memory.last_write = std::max(known_.memory.last_write, outcome.revision);
    }
    outcome.revision = Tagged(outcome.revision, era);
    for (Entry& entry : outcome.entries) {
      entry.created = Tagged(entry.created, era);
      entry.modified = Tagged(entry.modified, era);
    }
    return outcome;
  }
  return Fail(ErrorKind::kUnavailable, "etcd has just gone back to an earlier state; try again");
}

Result<bool> EraStore::Check(const Known& known, Outcome& outcome) {
  const std::optional<Entry> found = TakeFront(outcome.entries, kRecordKey);
  const std::optional<Entry> twin = TakeFront(outcome.entries, kLastWriteKey);
  const Revision last_write = twin ? twin->modified : 0;
  const Record record = Unseal<Record>(found).value_or(Record());
  // A wrong byte in one of our keys must not pass for a step back, which would abort every run that is under way.
  const bool has_wrong_key = (!found || !twin) && !outcome.entries.empty() && outcome.entries.front().damaged;
  if (has_wrong_key || (found && record.era == Era::kUnknown) ||
      record.era < Unseal<Record>(twin).value_or(Record()).era) {
    TRY(Mend());
    return false;
  }

  const Memory& memory = known.memory;
  const bool is_behind = std::tie(record.era, last_write) < std::tie(memory.era, memory.last_write);
  const bool was_emptied = record.first && memory.era != Era::kUnknown && memory.era != record.era;
  const bool is_namesake = record.era == memory.era && memory.nonce != 0 && record.nonce != memory.nonce;
  if (was_emptied && !is_behind && record.cluster == outcome.cluster && may_join_ && TRY(may_join_(record.era))) {
    Record later = record;
    later.first = false;
    const Transaction write{{{kRecordKey, found->modified}},
                            {Put{kRecordKey, Seal(later)}, Put{kLastWriteKey, Seal(later)}}};
    if (TRY(store_.Commit(write)).succeeded) {
      spdlog::warn("etcd has gone back to an earlier state, and is not new; every node will put back its runs");
    }
    return false;
  }
  if (!found || record.cluster != outcome.cluster || is_behind || was_emptied || is_namesake) {
    TRY(Open(known, record, found ? found->modified : 0, outcome.cluster));
    return false;
  }
  const MutexLock lock(mutex_);
  // Another thread may have heard of something later meanwhile.
  if (std::tie(record.era, last_write) >= std::tie(known_.memory.era, known_.memory.last_write)) {
    known_ = {{record.era, last_write, record.nonce}, found->modified, record};
  }
  return record.era == memory.era && found->modified == known.recorded_at;
}

// Writes one of our keys again, from the other.
Result<> EraStore::Mend() {
  const std::optional<Entry> main = TRY(store_.Read(kRecordKey)), twin = TRY(store_.Read(kLastWriteKey));
  const std::optional<Record> record = Unseal<Record>(main), spare = Unseal<Record>(twin);
  const bool mends_main = spare && (!record || record->era < spare->era);
  if (!mends_main && !record) {
    return Fail(ErrorKind::kUnavailable, "etcd's keys {} and {} are both damaged; if that lasts, delete them",
                kRecordKey, kLastWriteKey);
  }
  if (!mends_main && spare) return {};
  const char* key = mends_main ? kRecordKey : kLastWriteKey;
  spdlog::error("etcd's key {} is damaged; writing it again", key);
  const Revision basis = (mends_main ? main : twin).value_or(Entry()).modified;
  TRY(store_.Commit({{{key, basis}}, {Put{key, Seal(mends_main ? *spare : *record)}}}));
  return {};
}

// If another node opens one first, that will do as well.
Result<> EraStore::Open(const Known& known, const Record& found, Revision found_at, std::uint64_t cluster) {
  const Era latest = std::max(known.memory.era, found.era);
  const auto now = static_cast<std::uint32_t>(std::chrono::floor<std::chrono::seconds>(WallClock()).count());
  // If the clock is no help, the number after `latest` may be that of an era which this node and etcd have forgotten.
  constexpr std::uint32_t kLongestJump = 4096;
  const std::uint32_t number =
      Era{now} > latest ? now : std::to_underlying(latest) + 1 + std::random_device()() % kLongestJump;
  std::random_device entropy;
  const Record next{Era{number}, cluster, latest == Era::kUnknown,
                    std::uniform_int_distribution<std::uint64_t>(1)(entropy)};
  const Outcome outcome =
      TRY(store_.Commit({{{kRecordKey, found_at}}, {Put{kRecordKey, Seal(next)}, Put{kLastWriteKey, Seal(next)}}}));
  if (outcome.succeeded && !next.first) {
    spdlog::warn("etcd has gone back to an earlier state; era {} begins, and every node will put back its runs",
                 std::to_underlying(next.era));
    if (on_open_) on_open_();
  }
  return {};
}

EraStore::Known EraStore::known() const {
  const MutexLock lock(mutex_);
  return known_;
}

Era EraStore::era() const { return known().memory.era; }
bool EraStore::is_first_era() const { return known().record.first; }
std::uint64_t EraStore::cluster() const { return known().record.cluster; }

void EraStore::End(Era era) {
  const MutexLock lock(mutex_);
  if (known_.memory.era != era) return;
  known_.memory.last_write = INT64_MAX;
  known_.recorded_at = 0;
}

void EraStore::Remember(Era era) {
  const MutexLock lock(mutex_);
  if (known_.memory.era >= era) return;
  known_.memory = {era};
  known_.recorded_at = 0;
}

Result<> EraStore::Save() {
  const MutexLock saving(saving_);
  const Memory memory = known().memory;
  {
    const MutexLock lock(mutex_);
    if (memory == saved_) return {};
  }
  TRY(WriteSyncedFile(file_, Seal(memory)));
  const MutexLock lock(mutex_);
  saved_ = memory;
  return {};
}

}  // namespace tine::etcd
