#include "data/store/cache.h"

#include <algorithm>
#include <deque>
#include <unordered_map>

#include "data/store/arena_pool.h"
#include "data/store/eviction_order.h"
#include "data/store/spool.h"
#include "data/store/streaming.h"

namespace tine {
namespace {

using cache::Entry;
using cache::Standing;
using cache::Worth;

// What RetireInTime keeps, for each byte of the budget. Their entries then take a thirtieth of it.
constexpr std::uint64_t kMostPastBytesPerBudgetByte = 16;

// The latest to be retired are not reused, for the sake of readers that lag.
constexpr std::size_t kRetiredBlobsSpared = 1024;

Frame FrameOf(const std::shared_ptr<Body>& body, const Hash& key) {
  return {Blob(body->bytes(), std::make_shared<const Body::Pin>(body)), body->arena_offset(), key};
}

// Hashes, oldest first. Thread-safe.
class HashQueue {
 public:
  void Push(std::span<const Hash> hashes) {
    const std::lock_guard lock(mutex_);
    hashes_.insert(hashes_.end(), hashes.begin(), hashes.end());
    size_ = hashes_.size();
  }
  std::optional<Hash> PopBeyond(std::size_t kept) {
    if (size_ <= kept) return std::nullopt;
    const std::lock_guard lock(mutex_);
    if (hashes_.size() <= kept) return std::nullopt;
    const Hash oldest = hashes_.front();
    hashes_.pop_front();
    size_ = hashes_.size();
    return oldest;
  }
  std::size_t size() const { return size_; }

 private:
  std::mutex mutex_;
  std::deque<Hash> hashes_;
  std::atomic<std::size_t> size_ = 0;
};

// The same, where a hash has only its latest place, and can leave before its turn. That is cheap while this is empty,
// as it nearly always is.
class RevocableHashQueue {
 public:
  void Push(std::span<const Hash> hashes) {
    const std::lock_guard lock(mutex_);
    for (const Hash& hash : hashes) places_[hash] = pushed_++;
    order_.Push(hashes);
  }
  void Erase(const Hash& hash) {
    if (order_.size() == 0) return;
    const std::lock_guard lock(mutex_);
    places_.erase(hash);
  }
  std::optional<Hash> Pop() {
    const std::lock_guard lock(mutex_);
    while (const std::optional<Hash> oldest = order_.PopBeyond(0)) {
      const auto place = places_.find(*oldest);
      if (place == places_.end() || place->second != pushed_ - order_.size() - 1) continue;
      places_.erase(place);
      return oldest;
    }
    return std::nullopt;
  }

 private:
  std::mutex mutex_;
  HashQueue order_;
  std::unordered_map<Hash, std::uint64_t> places_;
  std::uint64_t pushed_ = 0;
};

}  // namespace

struct Cache::State {
  explicit State(std::uint64_t budget_bytes) : budget(budget_bytes) {}

  MemoryBudget budget;
  cache::EvictionOrder order{budget};
  ArenaPool arenas{budget, order.spares()};
  std::filesystem::path spill_folder;
};

struct RunCache::State {
  State(cache::EvictionOrder& node_order, std::shared_ptr<cache::Shelf> own_shelf, RunId run)
      : order(node_order), shelf(std::move(own_shelf)), account(shelf->arena->budget(), run) {}

  cache::EvictionOrder& order;
  std::shared_ptr<cache::Shelf> shelf;
  Account account;
  HashQueue past;                 // To be retired.
  HashQueue retired;              // Perhaps still in memory.
  RevocableHashQueue expendable;  // See RetireIfFull.

  std::mutex gathered_mutex;
  std::unordered_map<Hash, std::weak_ptr<const Slab>> gathered;
  std::size_t most_gathered = 0;  // Before those that have expired are next forgotten.

  Result<Hash> Put(ByteView bytes, bool made, Position position) {
    if (bytes.size() > kMaxBlobBytes) {
      return Fail(ErrorKind::kBadInput, "a blob of {} bytes is too large", bytes.size());
    }
    const Hash hash = HashBytes(bytes);
    bool is_in_doubt = false;
    if (const auto lock = order.Lock(hash); Entry* entry = shelf->Find(hash)) {
      is_in_doubt = IsInDoubt(*entry);
      if (made && !is_in_doubt) order.CountMaking(*entry);
      if (!is_in_doubt) return hash;
    }
    const std::shared_ptr<Body> held_in_memory =
        TRY(Add(hash, bytes, made ? Standing::kKept : Standing::kAwaited, position));
    if (is_in_doubt) DropSpilledCopy(hash);
    return hash;
  }

  bool IsInDoubt(const Entry& entry) const { return entry.is_spilled() && shelf->spill->IsInDoubt(entry.spill_offset); }

  // So that a task that is run again for one damaged blob mends all of its own.
  void DropSpilledCopy(const Hash& hash) const {
    auto lock = order.Lock(hash);
    Entry* entry = shelf->Find(hash);
    if (entry == nullptr || !entry->body || !IsInDoubt(*entry)) return;
    const std::uint64_t offset = std::exchange(entry->spill_offset, Entry::kNotSpilled);
    const std::size_t size = entry->size;
    lock.unlock();
    shelf->spill->Remove(offset, size);
  }

  Result<std::shared_ptr<Body>> Add(const Hash& hash, ByteView bytes, Standing standing, Position position) {
    DropRetired(bytes.size());
    const std::shared_ptr<Body> fresh = TRY(Body::Create(bytes.size(), shelf->arena, position));
    fresh->is_frame() ? StreamInto(fresh->bytes(), bytes) : void(std::ranges::copy(bytes, fresh->bytes().begin()));
    std::shared_ptr<Body> body = Admit(hash, fresh, standing);
    TRY(order.Trim());
    return body;
  }

  // The body in memory under this hash, which is the one given unless another thread was quicker. kKept says
  // that it has been made here.
  std::shared_ptr<Body> Admit(const Hash& hash, const std::shared_ptr<Body>& body, Standing standing) const {
    const auto lock = order.Lock(hash);
    auto& [key, entry] = *shelf->entries[cache::ShardOf(hash)].try_emplace(hash).first;
    if (!entry.body) {
      entry.hash = &key;
      entry.shelf = shelf.get();
      entry.body = body;
      entry.size = static_cast<std::uint32_t>(body->bytes().size());
      entry.standing = order.WasDropped(hash) ? Standing::kKept : standing;
    }
    standing == Standing::kKept ? order.CountMaking(entry) : order.Touch(entry);
    return entry.body;
  }

  std::shared_ptr<Body> Find(const Hash& hash) const {
    auto lock = order.Lock(hash);
    Entry* entry = shelf->Find(hash);
    if (entry == nullptr) return nullptr;
    if (entry->body) {
      order.NoteRead(*entry);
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
      const auto lock = order.Lock(hash);
      const Entry* entry = shelf->Find(hash);
      if (entry == nullptr) return nullptr;
      if (entry->body || entry->spill_offset != offset) return entry->body;  // It was put again meanwhile.
      shelf->spill->NoteDamage(offset);
      shelf->Erase(hash);
      return nullptr;
    }
    std::shared_ptr<Body> body = Admit(hash, fresh, Standing::kPassing);
    std::ignore = order.Trim();  // A full disk is reported by the next Put.
    return body;
  }

  // Memory that the run has used before is much cheaper than fresh. Frames go many at a time, so that neighbours do.
  void DropRetired(std::int64_t size_bytes) {
    if (size_bytes == kFrameBytes && shelf->arena->HasSpare()) return;
    if (size_bytes == kFrameBytes) size_bytes = kSlabBytes;
    while (size_bytes > 0) {
      const std::optional<Hash> hash = retired.PopBeyond(kRetiredBlobsSpared);
      if (!hash) return;
      std::shared_ptr<Body> dropped;  // It outlives the lock.
      const auto lock = order.Lock(*hash);
      Entry* entry = shelf->Find(*hash);
      if (entry == nullptr || entry->worth() != Worth::kNone || entry->is_spilled() || entry->body.use_count() != 1) {
        continue;
      }
      size_bytes -= entry->size;
      order.Unlink(*entry);
      dropped = std::move(entry->body);
      shelf->Erase(*hash);
    }
  }

  void Retire(const Hash& hash, Worth most) {
    auto lock = order.Lock(hash);
    Entry* entry = shelf->Find(hash);
    if (entry == nullptr || entry->worth() > most) return;
    entry->makings = 0;
    entry->maker = 0;
    entry->is_remade = false;
    order.PutFirst(*entry);
    if (entry->body) retired.Push({&hash, 1});
    if (!entry->is_spilled()) return;
    const std::uint64_t offset = std::exchange(entry->spill_offset, Entry::kNotSpilled);
    const std::size_t size = entry->size;
    if (!entry->body) shelf->Erase(hash);
    lock.unlock();
    shelf->spill->Remove(offset, size);
  }

  void VisitEntries(const auto& visit) const {
    for (std::size_t shard = 0; shard < cache::kShards; ++shard) {
      const auto lock = order.Lock(shard);
      for (const auto& [hash, entry] : shelf->entries[shard]) visit(entry);
    }
  }

  void TrimPast() {
    const std::size_t most = account.budget().limit_bytes() / kFrameBytes * kMostPastBytesPerBudgetByte;
    while (past.size() > most || (past.size() > 0 && shelf->spill->IsCramped())) {
      if (const std::optional<Hash> oldest = past.PopBeyond(0)) Retire(*oldest, Worth::kMadeOnce);
    }
  }

  Result<> MakeRoomOnDisk() {
    if (shelf->spill->CheckRoom()) return {};
    TrimPast();
    while (true) {
      Result<> room = shelf->spill->CheckRoom();
      const std::optional<Hash> oldest = room ? std::nullopt : expendable.Pop();
      if (!oldest) return room;
      Retire(*oldest, Worth::kRemade);
    }
  }

  // The entry that has the same bytes as `body` gets that instead of its own, which is freed once nobody holds it.
  void Move(const Hash& hash, std::shared_ptr<Body> body) const {
    const auto lock = order.Lock(hash);
    Entry* entry = shelf->Find(hash);
    if (entry != nullptr && entry->is_linked()) entry->body.swap(body);
  }

  // The slab that is in use under this key, which is the one given unless another thread was quicker.
  std::shared_ptr<const Slab> ShareGathered(const Hash& key, std::shared_ptr<const Slab> slab) {
    const std::lock_guard lock(gathered_mutex);
    if (gathered.size() > most_gathered) {
      std::erase_if(gathered, [](const auto& entry) { return entry.second.expired(); });
      most_gathered = 2 * gathered.size();
    }
    std::weak_ptr<const Slab>& shared = gathered[key];
    if (std::shared_ptr<const Slab> earlier = shared.lock()) return earlier;
    shared = slab;
    return slab;
  }
};

Cache::Cache(std::uint64_t budget_bytes, std::filesystem::path spill_folder)
    : state_(std::make_unique<State>(budget_bytes)) {
  state_->spill_folder = std::move(spill_folder);
  // A full disk is reported by the next Put.
  state_->budget.set_evict([this](std::uint64_t wanted_bytes) { std::ignore = state_->order.Trim(wanted_bytes); });
}

Cache::~Cache() { state_->budget.Stop(); }

void Cache::KeepMemoryFor(std::chrono::milliseconds time) { state_->arenas.set_keeping_time(time); }

Result<std::unique_ptr<RunCache>> Cache::OpenRun(RunId run) {
  auto shelf = std::make_shared<cache::Shelf>();
  shelf->arena = TRY(state_->arenas.Open());
  shelf->spill = TRY(SpillFile::Create(state_->spill_folder));
  return std::unique_ptr<RunCache>(
      new RunCache(std::make_unique<RunCache::State>(state_->order, std::move(shelf), run)));
}

MemoryBudget& Cache::budget() const { return state_->budget; }

std::uint64_t Cache::resident_bytes() const { return state_->order.resident_bytes(); }

RunCache::RunCache(std::unique_ptr<State> state) : state_(std::move(state)) {}

RunCache::~RunCache() {
  state_->shelf->arena->Close();
  for (std::size_t shard = 0; shard < cache::kShards; ++shard) {
    cache::Shelf::Entries entries;
    const auto lock = state_->order.Lock(shard);
    entries.swap(state_->shelf->entries[shard]);
    for (auto& [hash, entry] : entries) state_->order.Unlink(entry);
  }
}

Result<Hash> RunCache::Put(ByteView bytes, Position position) {
  // The blame falls on the run that adds blobs, not on the one whose turn it is to evict.
  for (Result<> room; !(room = state_->MakeRoomOnDisk());) {
    if (!relieve_ || !relieve_(room.error())) return std::unexpected(room.error());
  }
  return state_->Put(bytes, /*made=*/true, position);
}

Result<Hash> RunCache::PutEvenIfFull(ByteView bytes) { return state_->Put(bytes, /*made=*/true, /*position=*/{}); }

Result<Hash> RunCache::PutCopy(ByteView bytes) { return state_->Put(bytes, /*made=*/false, /*position=*/{}); }

void RunCache::KeepCopies(std::span<const Hash> hashes) {
  for (const Hash& hash : hashes) {
    const auto lock = state_->order.Lock(hash);
    if (Entry* entry = state_->shelf->Find(hash)) state_->order.Keep(*entry);
  }
}

bool RunCache::Contains(const Hash& hash) const {
  if (spool_ != nullptr && spool_->Contains(hash)) return true;
  const auto lock = state_->order.Lock(hash);
  return state_->shelf->Find(hash) != nullptr;
}

bool RunCache::IsInMemory(const Hash& hash) const {
  const auto lock = state_->order.Lock(hash);
  const Entry* entry = state_->shelf->Find(hash);
  return entry != nullptr && entry->body;
}

std::optional<Blob> RunCache::Find(const Hash& hash) {
  const std::shared_ptr<Body> body = state_->Find(hash);
  if (!body) return spool_ != nullptr ? spool_->Find(hash) : std::nullopt;
  return Blob(body->bytes(), body);
}

std::optional<Frame> RunCache::FindFrame(const Hash& hash) {
  const std::shared_ptr<Body> body = state_->Find(hash);
  if (!body || !body->is_frame()) return std::nullopt;
  return FrameOf(body, hash);
}

Hash RunCache::DerivedKey(Hash key) {
  key.bytes[0] ^= 0xff;
  return key;
}

Result<Frame> RunCache::DeriveFrame(const Hash& key, ByteView bytes, Position position) {
  if (bytes.size() != kFrameBytes) return Fail(ErrorKind::kBadInput, "a block has {} bytes", bytes.size());
  return FrameOf(TRY(state_->Add(DerivedKey(key), bytes, Standing::kPassing, position)), DerivedKey(key));
}

std::optional<Frame> RunCache::FindDerivedFrame(const Hash& key) { return FindFrame(DerivedKey(key)); }

std::optional<Frame> RunCache::FindFrameInMemory(const Hash& hash, bool only_if_pinned) {
  const auto lock = state_->order.Lock(hash);
  Entry* entry = state_->shelf->Find(hash);
  if (entry == nullptr || !entry->body || !entry->body->is_frame()) return std::nullopt;
  if (only_if_pinned && !entry->body->is_pinned()) return std::nullopt;
  state_->order.NoteRead(*entry);
  return FrameOf(entry->body, hash);
}

Result<RunCache::Slab> RunCache::Gather(const Slab& frames) {
  std::array<Hash, kFramesPerSlab> keys;
  std::ranges::transform(frames, keys.begin(), &Frame::key);
  const Hash key = HashBytes(BytesOf(keys));
  std::shared_ptr<const Slab> slab = state_->ShareGathered(key, nullptr);
  if (!slab) {
    const std::vector<std::shared_ptr<Body>> bodies = TRY(Body::CreateSlab(state_->shelf->arena));
    const auto fresh = std::make_shared<Slab>();
    for (std::size_t i = 0; i < kFramesPerSlab; ++i) {
      const ByteView bytes = frames[i].blob.bytes();
      std::ranges::fill(std::ranges::copy(bytes, bodies[i]->bytes().begin()).out, bodies[i]->bytes().end(), 0);
      (*fresh)[i] = FrameOf(bodies[i], keys[i]);
    }
    slab = state_->ShareGathered(key, fresh);
    for (std::size_t i = 0; i < kFramesPerSlab && slab == fresh; ++i) state_->Move(keys[i], bodies[i]);
    TRY(state_->order.Trim());
  }
  Slab shared;
  std::ranges::transform(*slab, shared.begin(), [&](const Frame& frame) {
    return Frame{Blob(frame.blob.bytes(), slab), frame.arena_offset, frame.key};
  });
  return shared;
}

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
  state_->past.Push(hashes);
  state_->TrimPast();
}

void RunCache::RetireIfFull(std::span<const Hash> hashes) {
  for (const Hash& hash : hashes) {
    const auto lock = state_->order.Lock(hash);
    Entry* entry = state_->shelf->Find(hash);
    if (entry == nullptr || entry->makings == 0 || entry->makings == UINT8_MAX) continue;
    --entry->makings;
    entry->is_remade = true;
  }
  state_->expendable.Push(hashes);
}

void RunCache::KeepEvenIfFull(const Hash& hash) { state_->expendable.Erase(hash); }

std::uint32_t RunCache::spill_faults() const { return state_->shelf->spill->faults(); }

bool RunCache::has_spilled() const { return !state_->shelf->spill->empty(); }

bool RunCache::IsCramped() const { return state_->shelf->spill->IsCramped(); }

std::uint64_t RunCache::fresh_bytes() const { return state_->shelf->arena->fresh_bytes(); }

Result<> RunCache::CheckRoomOnDisk() const { return state_->shelf->spill->CheckRoom(); }

void RunCache::NoteMaker(const Hash& hash, Maker maker) {
  const auto lock = state_->order.Lock(hash);
  Entry* entry = state_->shelf->Find(hash);
  if (entry == nullptr || Maker{entry->maker} == maker) return;
  const bool is_first = Maker{entry->maker} == Maker::kNobody && entry->makings == 1;
  entry->maker = std::to_underlying(is_first ? maker : Maker::kSeveral);
}

std::map<RunCache::Maker, std::uint64_t> RunCache::SpilledBytesByMaker() const {
  std::map<Maker, std::uint64_t> bytes;
  state_->VisitEntries([&](const Entry& entry) {
    if (entry.is_spilled()) bytes[Maker{entry.maker}] += entry.size;
  });
  return bytes;
}

void RunCache::RetireAllOf(Maker maker) {
  std::vector<Hash> hashes;
  state_->VisitEntries([&](const Entry& entry) {
    if (Maker{entry.maker} == maker) hashes.push_back(*entry.hash);
  });
  for (const Hash& hash : hashes) state_->Retire(hash, Worth::kMadeAgain);
}

bool RunCache::ChargeForStrays() { return state_->shelf->arena->ChargeForStrays(); }

const Fd& RunCache::arena() const { return state_->shelf->arena->read_only_file(); }

Account& RunCache::account() const { return state_->account; }

Spares& RunCache::spares() const { return state_->order.spares(); }

}  // namespace tine
