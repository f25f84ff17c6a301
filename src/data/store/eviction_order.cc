#include "data/store/eviction_order.h"

#include <algorithm>
#include <chrono>

namespace tine::cache {
namespace {

// Eviction gives up after passing this many blobs that are in use, and the next caller goes on from there.
constexpr int kMostSkipped = 256;
constexpr std::uint64_t kMostDropsNoted = 1 << 22;

// Copies that have been fetched ahead may take this share of the budget, for so long.
constexpr std::int64_t kShareForAwaited = 8;
constexpr std::chrono::nanoseconds kLongestAwaited = std::chrono::seconds(10);
// Those that have been read keep this much, for a neighbouring task's sake.
constexpr std::int64_t kShareForPassing = 32;
constexpr std::int64_t kUsefulPassingBytes = 16 << 20;

std::int64_t Now() { return std::chrono::nanoseconds(std::chrono::steady_clock::now().time_since_epoch()).count(); }

std::uint16_t MarkOf(const Hash& hash) { return hash.bytes[8] << 8 | hash.bytes[9] | 1; }

}  // namespace

Entry* Shelf::Find(const Hash& hash) {
  Entries& shard = entries[ShardOf(hash)];
  const auto found = shard.find(hash);
  return found == shard.end() ? nullptr : &found->second;
}

void EvictionOrder::Queue::NoteOldest() {
  oldest.store(entries.empty() ? kNever : entries.front().last_used, std::memory_order_relaxed);
}

void EvictionOrder::Touch(Entry& entry) {
  Queue& queue = QueueOf(entry);
  const bool changes_oldest = queue.entries.empty() || &queue.entries.front() == &entry;
  if (entry.is_linked()) {
    queue.entries.erase(queue.entries.iterator_to(entry));
  } else {
    BytesOf(entry.standing) += entry.size;
  }
  entry.last_used = Now();
  queue.entries.push_back(entry);
  if (changes_oldest) queue.NoteOldest();
}

void EvictionOrder::Unlink(Entry& entry) {
  if (!entry.is_linked()) return;
  Queue& queue = QueueOf(entry);
  queue.entries.erase(queue.entries.iterator_to(entry));
  queue.NoteOldest();
  BytesOf(entry.standing) -= entry.size;
}

void EvictionOrder::PutFirst(Entry& entry) {
  if (!entry.is_linked()) return;
  Unlink(entry);
  entry.standing = Standing::kPassing;
  entry.last_used = 0;
  QueueOf(entry).entries.push_front(entry);
  QueueOf(entry).NoteOldest();
  BytesOf(entry.standing) += entry.size;
}

void EvictionOrder::Move(Entry& entry, Standing standing) {
  if (entry.standing != standing) Unlink(entry);
  entry.standing = standing;
  if (entry.body) Touch(entry);
}

void EvictionOrder::NoteRead(Entry& entry) {
  Move(entry, entry.standing == Standing::kAwaited ? Standing::kPassing : entry.standing);
}

void EvictionOrder::Keep(Entry& entry) { Move(entry, Standing::kKept); }

void EvictionOrder::CountMaking(Entry& entry) {
  if (entry.makings < UINT8_MAX) ++entry.makings;
  Keep(entry);
}

void EvictionOrder::NoteDropped(const Hash& hash) {
  std::vector<Marks>& dropped = shards_[ShardOf(hash)].dropped;
  dropped.resize(std::min(kMostDropsNoted, 4 * budget_.limit_bytes() / kFrameBytes) / kShards / Marks().size() + 1);
  Marks& marks = dropped[std::hash<Hash>()(hash) % dropped.size()];
  std::shift_right(marks.begin(), marks.end(), 1);
  marks.front() = MarkOf(hash);
}

bool EvictionOrder::WasDropped(const Hash& hash) const {
  const std::vector<Marks>& dropped = shards_[ShardOf(hash)].dropped;
  return !dropped.empty() && std::ranges::count(dropped[std::hash<Hash>()(hash) % dropped.size()], MarkOf(hash)) > 0;
}

Result<> EvictionOrder::Trim(std::uint64_t wanted_bytes) {
  while (budget_.Excess(wanted_bytes) > 0 && (spares_.GiveBack() || TRY(EvictOne()) || budget_.AwaitLeaving())) {
  }
  return {};
}

EvictionOrder::Shard& EvictionOrder::ShardWithOldest(Standing standing) {
  return *std::ranges::min_element(
      shards_, {}, [&](const Shard& shard) { return shard.queues[std::to_underlying(standing)].oldest.load(); });
}

Entry* EvictionOrder::FindVictim(Standing standing, std::unique_lock<std::mutex>& lock) {
  for (int skipped = 0; skipped < kMostSkipped && BytesOf(standing) > 0; ++skipped) {
    Shard& shard = ShardWithOldest(standing);
    lock = std::unique_lock(shard.mutex);
    if (auto& entries = shard.queues[std::to_underlying(standing)].entries; !entries.empty()) {
      if (entries.front().body.use_count() == 1) return &entries.front();
      Touch(entries.front());
    }
    lock.unlock();
  }
  return nullptr;
}

Standing EvictionOrder::FirstToGo() {
  const auto limit_bytes = static_cast<std::int64_t>(budget_.limit_bytes());
  const auto oldest = [&](Standing standing) -> std::int64_t {
    return ShardWithOldest(standing).queues[std::to_underlying(standing)].oldest;
  };
  const std::int64_t room_bytes =
      std::max(limit_bytes / kShareForPassing, std::min(limit_bytes / kShareForAwaited, kUsefulPassingBytes));
  const std::int64_t pinned_bytes = budget_.LeastCachedBytes() - (limit_bytes / 16);
  if (BytesOf(Standing::kPassing) - pinned_bytes > room_bytes || oldest(Standing::kPassing) == 0) {
    return Standing::kPassing;
  }
  const bool are_in_vain = BytesOf(Standing::kAwaited) > limit_bytes / kShareForAwaited ||
                           oldest(Standing::kAwaited) < Now() - kLongestAwaited.count();
  if (!are_in_vain) return Standing::kKept;
  return oldest(Standing::kPassing) < oldest(Standing::kAwaited) ? Standing::kPassing : Standing::kAwaited;
}

Entry* EvictionOrder::PickVictim(std::unique_lock<std::mutex>& lock) {
  if (resident_bytes() <= budget_.LeastCachedBytes()) return nullptr;
  const Standing first = FirstToGo();
  Entry* victim = FindVictim(first, lock);
  for (const Standing next : {Standing::kKept, Standing::kPassing, Standing::kAwaited}) {
    if (victim == nullptr && next != first) victim = FindVictim(next, lock);
  }
  return victim;
}

Result<bool> EvictionOrder::EvictOne() {
  std::shared_ptr<Shelf> shelf;  // These outlive the lock, since freeing them takes system calls.
  std::shared_ptr<Body> body;
  std::unique_lock<std::mutex> lock;
  Entry* entry = PickVictim(lock);
  if (entry == nullptr) return false;
  shelf = entry->shelf->shared_from_this();
  body = entry->body;
  const Hash hash = *entry->hash;
  Unlink(*entry);
  const bool had_other_source = entry->worth() == Worth::kNone || entry->is_spilled();
  if (!had_other_source) {
    lock.unlock();
    const Result<std::uint64_t> offset = shelf->spill->Add(body->bytes());
    lock.lock();
    entry = shelf->Find(hash);
    if (entry == nullptr || entry->body != body) return true;  // Its run ended meanwhile, or it was moved.
    if (!offset) {
      Touch(*entry);
      return std::unexpected(offset.error());
    }
    entry->spill_offset = *offset;
  }
  if (entry->is_linked()) return true;  // It was used meanwhile.
  entry->body.reset();
  // Each blob that was made here leaves once in its turn, and a copy may have been fetched too soon.
  if (entry->standing == Standing::kPassing || (entry->standing == Standing::kKept && had_other_source)) {
    NoteDropped(hash);
  }
  if (!entry->is_spilled()) shelf->Erase(hash);
  return true;
}

}  // namespace tine::cache
