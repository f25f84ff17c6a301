#include "data/store/eviction_order.h"

#include <algorithm>
#include <chrono>

namespace tine::cache {
namespace {

// Eviction gives up after passing this many blobs that are in use, and the next caller goes on from there.
constexpr int kMostSkipped = 256;
constexpr std::uint64_t kMostDropsNoted = 1 << 22;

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
    bytes_[entry.is_passing] += entry.size;
  }
  entry.last_used = std::chrono::steady_clock::now().time_since_epoch().count();
  queue.entries.push_back(entry);
  if (changes_oldest) queue.NoteOldest();
}

void EvictionOrder::Unlink(Entry& entry) {
  if (!entry.is_linked()) return;
  Queue& queue = QueueOf(entry);
  queue.entries.erase(queue.entries.iterator_to(entry));
  queue.NoteOldest();
  bytes_[entry.is_passing] -= entry.size;
}

void EvictionOrder::PutFirst(Entry& entry) {
  if (!entry.is_linked()) return;
  Unlink(entry);
  entry.is_passing = true;
  entry.last_used = 0;
  QueueOf(entry).entries.push_front(entry);
  QueueOf(entry).NoteOldest();
  bytes_[entry.is_passing] += entry.size;
}

void EvictionOrder::CountMaking(Entry& entry) {
  if (entry.makings < UINT8_MAX) ++entry.makings;
  const bool was_linked = entry.is_linked();
  if (entry.is_passing) Unlink(entry);
  entry.is_passing = false;
  if (was_linked) Touch(entry);
}

void EvictionOrder::NoteDropped(const Hash& hash) {
  std::vector<std::uint16_t>& dropped = shards_[ShardOf(hash)].dropped;
  dropped.resize(std::min(kMostDropsNoted, 4 * budget_.limit_bytes() / kFrameBytes) / kShards + 1);
  dropped[std::hash<Hash>()(hash) % dropped.size()] = MarkOf(hash);
}

bool EvictionOrder::WasDropped(const Hash& hash) const {
  const std::vector<std::uint16_t>& dropped = shards_[ShardOf(hash)].dropped;
  return !dropped.empty() && dropped[std::hash<Hash>()(hash) % dropped.size()] == MarkOf(hash);
}

Result<> EvictionOrder::Trim(std::uint64_t wanted_bytes) {
  while (budget_.Excess(wanted_bytes) > 0 && (spares_.GiveBack() || TRY(EvictOne()) || budget_.AwaitLeaving())) {
  }
  return {};
}

Entry* EvictionOrder::FindVictim(bool is_passing, std::unique_lock<std::mutex>& lock) {
  const auto oldest = [&](const Shard& shard) { return shard.queues[is_passing].oldest.load(); };
  for (int skipped = 0; skipped < kMostSkipped; ++skipped) {
    Shard& shard = *std::ranges::min_element(shards_, {}, oldest);
    if (oldest(shard) == kNever && bytes_[is_passing] == 0) break;
    lock = std::unique_lock(shard.mutex);
    if (auto& entries = shard.queues[is_passing].entries; !entries.empty()) {
      if (entries.front().body.use_count() == 1) return &entries.front();
      Touch(entries.front());
    }
    lock.unlock();
  }
  return nullptr;
}

Entry* EvictionOrder::PickVictim(std::unique_lock<std::mutex>& lock) {
  const std::int64_t least_bytes = budget_.LeastCachedBytes();
  if (resident_bytes() <= least_bytes) return nullptr;
  // What has been fetched ahead needs some room.
  const bool passing_first = std::cmp_greater(bytes_[true] - least_bytes, budget_.limit_bytes() / 16);
  Entry* victim = FindVictim(passing_first, lock);
  return victim != nullptr ? victim : FindVictim(!passing_first, lock);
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
  if (entry->worth() != Worth::kNone && !entry->is_spilled()) {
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
  if (entry->is_spilled()) return true;
  NoteDropped(hash);
  shelf->Erase(hash);
  return true;
}

}  // namespace tine::cache
