#include "cluster/etcd/memory_store.h"

#include <algorithm>
#include <thread>

namespace tine::etcd {
namespace {

struct ThreadWatch final : Watch {
  std::jthread thread;
};

Changes Difference(const std::vector<Entry>& before, const std::vector<Entry>& after) {
  Changes changes;
  for (const Entry& entry : after) {
    const auto old = std::ranges::lower_bound(before, entry.key, {}, &Entry::key);
    if (old == before.end() || *old != entry) changes.written.push_back(entry);
  }
  for (const Entry& entry : before) {
    if (!std::ranges::binary_search(after, entry.key, {}, &Entry::key)) changes.deleted.push_back(entry.key);
  }
  return changes;
}

}  // namespace

Result<Outcome> MemoryStore::Commit(const Transaction& transaction) {
  const std::lock_guard lock(mutex_);
  TRY(CheckLocked(LeaseId::kNone));
  if (std::max({transaction.conditions.size(), transaction.then.size(), transaction.otherwise.size()}) >
      Transaction::kMaxOperations) {
    return Fail(ErrorKind::kBadInput, "too many operations in one transaction");
  }
  Outcome outcome{.revision = revision_};
  outcome.succeeded = std::ranges::all_of(transaction.conditions, [&](const Unchanged& condition) {
    const auto found = keys_.find(condition.key);
    return condition.modified == (found == keys_.end() ? 0 : found->second.entry.modified);
  });
  const std::vector<Operation>& operations = outcome.succeeded ? transaction.then : transaction.otherwise;
  for (const Operation& operation : operations) {
    if (const auto* put = std::get_if<Put>(&operation)) TRY(CheckLocked(put->lease));
  }
  for (const Operation& operation : operations) {
    if (const auto* get = std::get_if<Get>(&operation)) {
      std::ranges::move(FindLocked(*get), std::back_inserter(outcome.entries));
    } else if (const auto* put = std::get_if<Put>(&operation)) {
      outcome.revision = revision_ + 1;
      const Revision created = keys_.contains(put->key) ? keys_.at(put->key).entry.created : outcome.revision;
      keys_[put->key] = {{put->key, put->value, created, outcome.revision}, put->lease};
    } else {
      const auto& [key, prefix] = std::get<Delete>(operation);
      for (const Entry& entry : FindLocked({key, prefix})) {
        keys_.erase(entry.key);
        outcome.revision = revision_ + 1;
      }
    }
  }
  if (std::exchange(revision_, outcome.revision) != outcome.revision) changed_.notify_all();
  return outcome;
}

Result<LeaseId> MemoryStore::GrantLease(std::chrono::seconds /*time_to_live*/) {
  const std::lock_guard lock(mutex_);
  TRY(CheckLocked(LeaseId::kNone));
  return *leases_.insert(LeaseId{++leases_granted_}).first;
}

Result<> MemoryStore::RenewLease(LeaseId lease) {
  const std::lock_guard lock(mutex_);
  return CheckLocked(lease);
}

std::unique_ptr<Watch> MemoryStore::WatchPrefix(std::string prefix, std::function<void(const Changes&)> handler) {
  auto watch = std::make_unique<ThreadWatch>();
  watch->thread = std::jthread([=, this](const std::stop_token& stop) { Follow(stop, prefix, handler); });
  return watch;
}

void MemoryStore::ExpireLease(LeaseId lease) {
  const std::lock_guard lock(mutex_);
  leases_.erase(lease);
  if (std::erase_if(keys_, [&](const auto& key) { return key.second.lease == lease; }) != 0) ++revision_;
  changed_.notify_all();
}

void MemoryStore::SetQuorum(bool quorum) {
  const std::lock_guard lock(mutex_);
  quorum_ = quorum;
  changed_.notify_all();
}

Result<> MemoryStore::CheckLocked(LeaseId lease) const {
  if (!quorum_) return Fail(ErrorKind::kUnavailable, "etcd has no quorum");
  if (lease != LeaseId::kNone && !leases_.contains(lease)) return Fail(ErrorKind::kNotFound, "the lease has expired");
  return {};
}

std::vector<Entry> MemoryStore::FindLocked(const Get& get) const {
  std::vector<Entry> entries;
  for (auto it = keys_.lower_bound(get.key + get.from); it != keys_.end(); ++it) {
    if (get.prefix ? !it->first.starts_with(get.key) : it->first != get.key) break;
    if (it->second.entry.modified <= get.modified_after) continue;
    entries.push_back(it->second.entry);
    if (entries.size() == get.limit) break;
  }
  return entries;
}

void MemoryStore::Follow(const std::stop_token& stop, const std::string& prefix,
                         const std::function<void(const Changes&)>& handler) {
  std::vector<Entry> known;
  Revision seen = 0;
  std::unique_lock lock(mutex_);
  while (changed_.wait(lock, stop, [&] { return quorum_ && revision_ != seen; }) && !stop.stop_requested()) {
    std::vector<Entry> current = FindLocked({prefix, true});
    Changes changes = Difference(known, current);
    changes.reset = seen == 0;
    changes.revision = seen = revision_;
    known = std::move(current);
    lock.unlock();
    if (changes.reset || !changes.written.empty() || !changes.deleted.empty()) handler(changes);
    lock.lock();
  }
}

}  // namespace tine::etcd
