#include "store/cache.h"

#include <algorithm>
#include <boost/intrusive/list.hpp>
#include <unordered_map>

#include "store/body.h"
#include "store/spill_file.h"

namespace tine {
namespace {

// Eviction gives up after passing this many blobs that are in use, and the next caller goes on from there.
constexpr int kMostSkipped = 256;
// What RetireInTime keeps, for each byte of the budget. Their entries then take a thirtieth of it.
constexpr std::uint64_t kMostPastBytesPerBudgetByte = 16;

// The latest to be retired are not reused, for the sake of readers that lag.
constexpr std::size_t kRetiredBlobsSpared = 1024;

constexpr std::uint64_t kMostDropsNoted = 1 << 22;

std::uint16_t MarkOf(const Hash& hash) { return hash.bytes[8] << 8 | hash.bytes[9] | 1; }

Frame FrameOf(const std::shared_ptr<Body>& body) { return {Blob(body->bytes(), body), body->arena_offset()}; }

// Keeps a derived frame apart from the blob that it came from.
Hash DerivedKey(Hash key) {
  key.bytes[0] ^= 0xff;
  return key;
}

enum class Worth : std::uint8_t {
  kNone,  // It can be had again, or will not be wanted.
  kMadeOnce,
  kMadeAgain,
};

struct Shelf;

// It is linked into the eviction order while it is in memory, unless it is on its way out.
struct Entry : boost::intrusive::list_base_hook<> {
  static constexpr std::uint64_t kNotSpilled = UINT64_MAX;

  const Hash* hash = nullptr;
  Shelf* shelf = nullptr;
  std::shared_ptr<Body> body;  // Null if it is only on disk.
  std::uint64_t spill_offset = kNotSpilled;
  std::uint32_t size = 0;
  Worth worth = Worth::kNone;
  bool is_passing = false;  // Which queue it is in.

  bool is_spilled() const { return spill_offset != kNotSpilled; }
};

// One run's blobs. The containers are guarded by the Order's mutex.
struct Shelf : std::enable_shared_from_this<Shelf> {
  std::shared_ptr<Arena> arena;
  std::unique_ptr<SpillFile> spill;
  std::unordered_map<Hash, Entry> entries;
  std::deque<Hash> past;     // To be retired. Both have the oldest first.
  std::deque<Hash> retired;  // Perhaps still in memory.

  Entry* Find(const Hash& hash) {
    const auto found = entries.find(hash);
    return found == entries.end() ? nullptr : &found->second;
  }
};

// Blobs in memory, least recently used first.
struct Queue {
  boost::intrusive::list<Entry> entries;
  std::int64_t bytes = 0;

  // The first that is not in use.
  Entry* FindVictim() {
    for (int skipped = 0; skipped < kMostSkipped && !entries.empty(); ++skipped) {
      if (entries.front().body.use_count() == 1) return &entries.front();
      entries.splice(entries.end(), entries, entries.begin());
    }
    return nullptr;
  }
};

// The order in which a node's blobs leave its memory. No I/O is done under the mutex.
//
// Most copies are read once, and must not push what was made here to the disk. So they are only *passing*, and go
// first; unless one has been dropped lately and was wanted again.
struct Order {
  explicit Order(std::uint64_t budget_bytes) : budget(budget_bytes) {}

  MemoryBudget budget;
  std::mutex mutex;
  Queue passing;
  Queue staying;
  std::vector<std::uint16_t> dropped;  // A few bits of hashes, each in a place that its other bits choose.

  // These need the mutex.
  Queue& QueueOf(const Entry& entry) { return entry.is_passing ? passing : staying; }
  void Touch(Entry& entry) {
    Unlink(entry);
    QueueOf(entry).entries.push_back(entry);
    QueueOf(entry).bytes += entry.size;
  }
  void Unlink(Entry& entry) {
    if (!entry.is_linked()) return;
    QueueOf(entry).entries.erase(QueueOf(entry).entries.iterator_to(entry));
    QueueOf(entry).bytes -= entry.size;
  }
  // For one that will not be wanted.
  void PutFirst(Entry& entry) {
    if (!entry.is_linked()) return;
    Unlink(entry);
    entry.is_passing = true;
    passing.entries.push_front(entry);
    passing.bytes += entry.size;
  }
  void CountMaking(Entry& entry) {
    entry.worth = entry.worth == Worth::kNone ? Worth::kMadeOnce : Worth::kMadeAgain;
    const bool was_linked = entry.is_linked();
    Unlink(entry);
    entry.is_passing = false;
    if (was_linked) Touch(entry);
  }
  void NoteDropped(const Hash& hash) {
    dropped.resize(std::min(kMostDropsNoted, 4 * budget.limit_bytes() / kFrameBytes));
    dropped[std::hash<Hash>()(hash) % dropped.size()] = MarkOf(hash);
  }
  bool WasDropped(const Hash& hash) const {
    return !dropped.empty() && dropped[std::hash<Hash>()(hash) % dropped.size()] == MarkOf(hash);
  }
  Entry* PickVictim() {
    const std::int64_t least_bytes = budget.LeastCachedBytes();
    if (passing.bytes + staying.bytes <= least_bytes) return nullptr;
    // What has been fetched ahead needs some room.
    const bool passing_first = std::cmp_greater(passing.bytes - least_bytes, budget.limit_bytes() / 16);
    Entry* victim = (passing_first ? passing : staying).FindVictim();
    return victim != nullptr ? victim : (passing_first ? staying : passing).FindVictim();
  }

  Result<> Trim(std::uint64_t wanted_bytes = 0) {
    while (budget.Excess(wanted_bytes) > 0 && TRY(EvictOne())) {
    }
    return {};
  }

  Result<bool> EvictOne() {
    std::shared_ptr<Shelf> shelf;  // These outlive the lock, since freeing them takes system calls.
    std::shared_ptr<Body> body;
    std::unique_lock lock(mutex);
    Entry* entry = PickVictim();
    if (entry == nullptr) return false;
    shelf = entry->shelf->shared_from_this();
    body = entry->body;
    const Hash hash = *entry->hash;
    Unlink(*entry);
    if (entry->worth != Worth::kNone && !entry->is_spilled()) {
      lock.unlock();
      const Result<std::uint64_t> offset = shelf->spill->Add(body->bytes());
      lock.lock();
      entry = shelf->Find(hash);
      if (entry == nullptr || entry->body != body) return true;  // Its run ended meanwhile.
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
    shelf->entries.erase(hash);
    return true;
  }
};

}  // namespace

struct Cache::State : Order {
  using Order::Order;
  std::filesystem::path spill_folder;
};

struct RunCache::State {
  Order& order;
  std::shared_ptr<Shelf> shelf;
  Account account{order.budget};

  Result<Hash> Put(ByteView bytes, bool made) const {
    if (bytes.size() > kMaxBlobBytes) {
      return Fail(ErrorKind::kBadInput, "a blob of {} bytes is too large", bytes.size());
    }
    const Hash hash = HashBytes(bytes);
    bool is_in_doubt = false;
    if (const std::lock_guard lock(order.mutex); Entry* entry = shelf->Find(hash)) {
      is_in_doubt = IsInDoubt(*entry);
      if (made && !is_in_doubt) order.CountMaking(*entry);
      if (!is_in_doubt) return hash;
    }
    const std::shared_ptr<Body> held_in_memory = TRY(Add(hash, bytes, made));
    if (is_in_doubt) DropSpilledCopy(hash);
    return hash;
  }

  bool IsInDoubt(const Entry& entry) const { return entry.is_spilled() && shelf->spill->IsInDoubt(entry.spill_offset); }

  // So that a task that is run again for one damaged blob mends all of its own.
  void DropSpilledCopy(const Hash& hash) const {
    std::unique_lock lock(order.mutex);
    Entry* entry = shelf->Find(hash);
    if (entry == nullptr || !entry->body || !IsInDoubt(*entry)) return;
    const std::uint64_t offset = std::exchange(entry->spill_offset, Entry::kNotSpilled);
    const std::size_t size = entry->size;
    lock.unlock();
    shelf->spill->Remove(offset, size);
  }

  Result<std::shared_ptr<Body>> Add(const Hash& hash, ByteView bytes, bool made) const {
    DropRetired(bytes.size());
    const std::shared_ptr<Body> fresh = TRY(Body::Create(bytes.size(), shelf->arena));
    std::ranges::copy(bytes, fresh->bytes().begin());
    std::shared_ptr<Body> body = Admit(hash, fresh, made);
    TRY(order.Trim());
    return body;
  }

  // The body in memory under this hash, which is the one given unless another thread was quicker.
  std::shared_ptr<Body> Admit(const Hash& hash, const std::shared_ptr<Body>& body, bool made) const {
    const std::lock_guard lock(order.mutex);
    const auto [found, is_new] = shelf->entries.try_emplace(hash);
    auto& [key, entry] = *found;
    if (!entry.body) {
      entry.hash = &key;
      entry.shelf = shelf.get();
      entry.body = body;
      entry.size = static_cast<std::uint32_t>(body->bytes().size());
    }
    if (is_new) entry.is_passing = !order.WasDropped(hash);
    if (made) order.CountMaking(entry);
    order.Touch(entry);
    return entry.body;
  }

  std::shared_ptr<Body> Find(const Hash& hash) const {
    std::unique_lock lock(order.mutex);
    Entry* entry = shelf->Find(hash);
    if (entry == nullptr) return nullptr;
    if (entry->body) {
      order.Touch(*entry);
      return entry->body;
    }
    const std::uint64_t offset = entry->spill_offset;
    const std::size_t size = entry->size;
    lock.unlock();
    return Reload(hash, offset, size);
  }

  std::shared_ptr<Body> Reload(const Hash& hash, std::uint64_t offset, std::size_t size) const {
    const std::shared_ptr<Body> fresh = Body::Create(size, shelf->arena).value_or(nullptr);
    if (!fresh) return nullptr;
    if (!shelf->spill->Read(offset, fresh->bytes()) || HashBytes(fresh->bytes()) != hash) {
      const std::lock_guard lock(order.mutex);
      const Entry* entry = shelf->Find(hash);
      if (entry == nullptr) return nullptr;
      if (entry->body || entry->spill_offset != offset) return entry->body;  // It was put again meanwhile.
      shelf->spill->NoteDamage(offset);
      shelf->entries.erase(hash);
      return nullptr;
    }
    std::shared_ptr<Body> body = Admit(hash, fresh, /*made=*/false);
    std::ignore = order.Trim();  // A full disk is reported by the next Put.
    return body;
  }

  // Memory that the run has used before is much cheaper than fresh.
  void DropRetired(std::int64_t size_bytes) const {
    std::vector<std::shared_ptr<Body>> dropped;
    const std::lock_guard lock(order.mutex);
    for (; size_bytes > 0 && shelf->retired.size() > kRetiredBlobsSpared; shelf->retired.pop_front()) {
      Entry* entry = shelf->Find(shelf->retired.front());
      if (entry == nullptr || entry->worth != Worth::kNone || entry->is_spilled() || entry->body.use_count() != 1) {
        continue;
      }
      size_bytes -= entry->size;
      order.Unlink(*entry);
      dropped.push_back(std::move(entry->body));
      shelf->entries.erase(shelf->retired.front());
    }
  }

  void Retire(const Hash& hash, Worth most) const {
    std::unique_lock lock(order.mutex);
    Entry* entry = shelf->Find(hash);
    if (entry == nullptr || entry->worth > most) return;
    entry->worth = Worth::kNone;
    order.PutFirst(*entry);
    if (entry->body) shelf->retired.push_back(hash);
    if (!entry->is_spilled()) return;
    const std::uint64_t offset = std::exchange(entry->spill_offset, Entry::kNotSpilled);
    const std::size_t size = entry->size;
    if (!entry->body) shelf->entries.erase(hash);
    lock.unlock();
    shelf->spill->Remove(offset, size);
  }

  void TrimPast() const {
    const std::size_t most = order.budget.limit_bytes() / kFrameBytes * kMostPastBytesPerBudgetByte;
    for (std::unique_lock lock(order.mutex); !shelf->past.empty(); lock.lock()) {
      const bool too_many = shelf->past.size() > most;
      lock.unlock();
      if (!too_many && !shelf->spill->IsCramped()) return;
      lock.lock();
      if (shelf->past.empty()) return;
      const Hash oldest = shelf->past.front();
      shelf->past.pop_front();
      lock.unlock();
      Retire(oldest, Worth::kMadeOnce);
    }
  }
};

Cache::Cache(std::uint64_t budget_bytes, std::filesystem::path spill_folder)
    : state_(std::make_unique<State>(budget_bytes)) {
  state_->spill_folder = std::move(spill_folder);
  // A full disk is reported by the next Put.
  state_->budget.set_evict([this](std::uint64_t wanted_bytes) { std::ignore = state_->Trim(wanted_bytes); });
}

Cache::~Cache() { state_->budget.Stop(); }

Result<std::unique_ptr<RunCache>> Cache::OpenRun() {
  auto shelf = std::make_shared<Shelf>();
  shelf->arena = TRY(Arena::Create(state_->budget));
  shelf->spill = TRY(SpillFile::Create(state_->spill_folder));
  return std::unique_ptr<RunCache>(new RunCache(std::make_unique<RunCache::State>(*state_, std::move(shelf))));
}

MemoryBudget& Cache::budget() const { return state_->budget; }

std::uint64_t Cache::resident_bytes() const {
  const std::lock_guard lock(state_->mutex);
  return state_->passing.bytes + state_->staying.bytes;
}

RunCache::RunCache(std::unique_ptr<State> state) : state_(std::move(state)) {}

RunCache::~RunCache() {
  std::unordered_map<Hash, Entry> entries;
  state_->shelf->arena->Close();
  const std::lock_guard lock(state_->order.mutex);
  entries.swap(state_->shelf->entries);
  for (auto& [hash, entry] : entries) state_->order.Unlink(entry);
}

Result<Hash> RunCache::Put(ByteView bytes) {
  // The blame falls on the run that adds blobs, not on the one whose turn it is to evict.
  if (!state_->shelf->spill->CheckRoom()) {
    state_->TrimPast();
    TRY(state_->shelf->spill->CheckRoom());
  }
  return state_->Put(bytes, /*made=*/true);
}

Result<Hash> RunCache::PutCopy(ByteView bytes) { return state_->Put(bytes, /*made=*/false); }

bool RunCache::Contains(const Hash& hash) const {
  const std::lock_guard lock(state_->order.mutex);
  return state_->shelf->entries.contains(hash);
}

bool RunCache::IsInMemory(const Hash& hash) const {
  const std::lock_guard lock(state_->order.mutex);
  const Entry* entry = state_->shelf->Find(hash);
  return entry != nullptr && entry->body;
}

std::optional<Blob> RunCache::Find(const Hash& hash) {
  const std::shared_ptr<Body> body = state_->Find(hash);
  if (!body) return std::nullopt;
  return Blob(body->bytes(), body);
}

std::optional<Frame> RunCache::FindFrame(const Hash& hash) {
  const std::shared_ptr<Body> body = state_->Find(hash);
  if (!body || !body->is_frame()) return std::nullopt;
  return FrameOf(body);
}

Result<Frame> RunCache::DeriveFrame(const Hash& key, ByteView bytes) {
  if (bytes.size() != kFrameBytes) return Fail(ErrorKind::kBadInput, "a block has {} bytes", bytes.size());
  return FrameOf(TRY(state_->Add(DerivedKey(key), bytes, /*made=*/false)));
}

std::optional<Frame> RunCache::FindDerivedFrame(const Hash& key) { return FindFrame(DerivedKey(key)); }

void RunCache::Retire(std::span<const Hash> hashes) {
  for (const Hash& hash : hashes) state_->Retire(hash, Worth::kMadeOnce);
}

void RunCache::RetireCopies(std::span<const Hash> hashes) {
  for (const Hash& hash : hashes) {
    state_->Retire(hash, Worth::kNone);
    state_->Retire(DerivedKey(hash), Worth::kNone);
  }
}

void RunCache::RetireInTime(std::span<const Hash> hashes) {
  {
    const std::lock_guard lock(state_->order.mutex);
    state_->shelf->past.insert(state_->shelf->past.end(), hashes.begin(), hashes.end());
  }
  state_->TrimPast();
}

std::uint32_t RunCache::spill_faults() const { return state_->shelf->spill->faults(); }

bool RunCache::IsCramped() const { return state_->shelf->spill->IsCramped(); }

const Fd& RunCache::arena() const { return state_->shelf->arena->read_only_file(); }

Account& RunCache::account() const { return state_->account; }

}  // namespace tine
