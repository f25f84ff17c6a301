#include "data/store/arena_pool.h"

#include <algorithm>

namespace tine {
namespace {

constexpr std::uint64_t kShareOfBudget = 4;
// A host has this much among the pages that were freed a moment ago.
constexpr std::uint64_t kLeastBytesWorthKeeping = 16 << 20;
constexpr int kLooksPerKeepingTime = 8;

}  // namespace

ArenaPool::~ArenaPool() {
  stop_.request_stop();
  keeper_.Stop();
}

Result<std::shared_ptr<Arena>> ArenaPool::Open() {
  if (keeping_time_.count() == 0) return Arena::Create(budget_);
  const Account::Scope nobody(nullptr);
  const std::lock_guard lock(mutex_);
  auto entry = std::ranges::max_element(entries_, {}, [](const Entry& other) {
    return std::pair(other.stage == Stage::kIdle, other.arena->kept_bytes());
  });
  if (entry == entries_.end() || entry->stage != Stage::kIdle) {
    entry = entries_.insert(entries_.end(), {TRY(Arena::Create(budget_))});
  }
  entry->stage = Stage::kInUse;
  return std::shared_ptr<Arena>(entry->arena.get(), [this, entry](Arena*) { OnEnded(entry); });
}

bool ArenaPool::GiveBack() {
  if (!is_keeping_) return false;
  const std::shared_ptr<Arena> fullest = FindFullest();
  if (fullest) fullest->GiveBackKept();
  return fullest != nullptr;
}

std::uint64_t ArenaPool::idle_bytes() const {
  const std::lock_guard lock(mutex_);
  std::uint64_t bytes = 0;
  for (const Entry& entry : entries_) bytes += entry.stage == Stage::kIdle ? entry.arena->kept_bytes() : 0;
  return bytes;
}

void ArenaPool::OnEnded(Entries::iterator entry) {
  const Account::Scope nobody(nullptr);
  const bool is_worth_keeping = entry->arena->resident_bytes() >= kLeastBytesWorthKeeping;
  Entries dropped;  // It outlives the lock.
  const std::lock_guard lock(mutex_);
  if (!is_worth_keeping) return dropped.splice(dropped.end(), entries_, entry);
  entry->stage = Stage::kEnded;
  is_keeping_.exchange(true) ? wakeup_.Ring() : void(keeper_.Post([this] { Keep(); }));
}

void ArenaPool::Keep() {
  do {
    ClearEnded();
  } while (Expire() && wakeup_.Sleep(keeping_time_ / kLooksPerKeepingTime, stop_.get_token()));
}

void ArenaPool::ClearEnded() {
  while (!stop_.stop_requested()) {
    Entries dropped;
    std::unique_lock lock(mutex_);
    const auto entry = std::ranges::find(entries_, Stage::kEnded, &Entry::stage);
    if (entry == entries_.end()) return;
    std::uint64_t room_bytes = budget_.limit_bytes() / kShareOfBudget;
    for (const Entry& other : entries_) {
      if (&other != &*entry) room_bytes -= std::min(room_bytes, other.arena->kept_bytes());
    }
    lock.unlock();
    const bool is_clear = entry->arena->Clear(room_bytes, stop_.get_token());
    lock.lock();
    is_clear ? void(entry->stage = Stage::kIdle) : dropped.splice(dropped.end(), entries_, entry);
  }
}

bool ArenaPool::Expire() {
  std::vector<std::shared_ptr<Arena>> arenas;
  Entries dropped;
  std::unique_lock lock(mutex_);
  for (const Entry& entry : entries_) {
    if (entry.arena->kept_bytes() > 0) arenas.push_back(entry.arena);
  }
  lock.unlock();
  const auto cleared_before = std::chrono::steady_clock::now() - keeping_time_;
  for (const std::shared_ptr<Arena>& arena : arenas) {
    while (arena->GiveBackKept(cleared_before)) continue;
  }
  lock.lock();
  bool has_work = false;
  for (auto next = entries_.begin(); next != entries_.end();) {
    const auto entry = next++;
    if (entry->stage == Stage::kEnded || entry->arena->kept_bytes() > 0) {
      has_work = true;
    } else if (entry->stage == Stage::kIdle) {
      dropped.splice(dropped.end(), entries_, entry);
    }
  }
  return is_keeping_ = has_work;
}

std::shared_ptr<Arena> ArenaPool::FindFullest() const {
  const std::lock_guard lock(mutex_);
  const auto entry =
      std::ranges::max_element(entries_, {}, [](const Entry& other) { return other.arena->kept_bytes(); });
  return entry != entries_.end() && entry->arena->kept_bytes() > 0 ? entry->arena : nullptr;
}

}  // namespace tine
