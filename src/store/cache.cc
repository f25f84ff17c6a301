#include "store/cache.h"

#include <fcntl.h>
#include <sys/statvfs.h>

#include <atomic>
#include <list>
#include <mutex>
#include <unordered_map>

#include "store/arena.h"

namespace tine {
namespace {

// Frames that sandboxes have mapped cannot be evicted, so an arena needs room beyond the budget. It is only addresses.
constexpr std::uint64_t kArenaSlackBytes = 16ULL << 30;
// Eviction gives up after passing this many blobs that are in use, and the next caller goes on from there.
constexpr int kMostSkipped = 256;
constexpr std::uint64_t kMostSpilledPerFreeByte = 3;

// A blob's bytes in memory: in the arena if they are a whole frame.
class Body {
 public:
  static Result<std::shared_ptr<Body>> Of(ByteView bytes, const std::shared_ptr<Arena>& arena) {
    auto body = std::make_shared<Body>();
    if (bytes.size() != kFrameBytes) {
      body->small_ = ToBytes(bytes);
      return body;
    }
    body->offset_ = TRY(arena->Add(bytes));
    body->arena_ = arena;
    return body;
  }
  ~Body() {
    if (arena_) arena_->Remove(offset_);
  }

  ByteView bytes() const { return arena_ ? arena_->At(offset_) : ByteView(small_); }
  bool is_frame() const { return arena_ != nullptr; }
  std::uint64_t offset() const { return offset_; }

 private:
  Bytes small_;
  std::shared_ptr<Arena> arena_;
  std::uint64_t offset_ = 0;
};

Frame FrameOf(const std::shared_ptr<Body>& body) { return {Blob(body->bytes(), body), body->offset()}; }

// Keeps a derived frame apart from the blob that it came from.
Hash DerivedKey(Hash key) {
  key.bytes[0] ^= 0xff;
  return key;
}

struct Shelf;

struct Resident {
  std::shared_ptr<Shelf> shelf;
  Hash hash;
};

struct Entry {
  std::shared_ptr<Body> body;                         // Null if it is only on disk.
  std::optional<std::list<Resident>::iterator> turn;  // Its place in the eviction order, unless it is on its way out.
  std::optional<std::uint64_t> spill_offset;
  std::uint32_t size = 0;
  bool derived = false;
};

// One run's blobs. `entries` is guarded by the Budget's mutex.
struct Shelf {
  std::shared_ptr<Arena> arena;
  std::unordered_map<Hash, Entry> entries;
  Fd spill_file;
  std::atomic<std::uint64_t> spill_bytes = 0;
};

// The node's memory, and the order in which blobs leave it. No I/O is done under the mutex.
struct Budget {
  std::uint64_t limit_bytes = 0;
  std::filesystem::path spill_folder;
  std::mutex mutex;
  std::list<Resident> order;  // Least recently used first.
  std::uint64_t resident_bytes = 0;
  std::uint64_t lent_bytes = 0;

  // With the mutex held.
  void Touch(const std::shared_ptr<Shelf>& shelf, const Hash& hash, Entry& entry) {
    if (entry.turn) return order.splice(order.end(), order, *entry.turn);
    entry.turn = order.insert(order.end(), {shelf, hash});
    resident_bytes += entry.size;
  }
  void Dequeue(Entry& entry) {
    if (!entry.turn) return;
    order.erase(*std::exchange(entry.turn, std::nullopt));
    resident_bytes -= entry.size;
  }

  // With the mutex held: the next blob to evict, if one must go and one can.
  std::optional<Resident> PickVictim() {
    for (int skipped = 0; skipped < kMostSkipped && !order.empty(); ++skipped) {
      if (resident_bytes + lent_bytes <= limit_bytes) break;
      const Resident& oldest = order.front();
      if (oldest.shelf->entries.at(oldest.hash).body.use_count() == 1) return oldest;
      order.splice(order.end(), order, order.begin());
    }
    return std::nullopt;
  }

  Result<> Trim() {
    while (TRY(EvictOne())) {
    }
    return {};
  }

  Result<bool> EvictOne() {
    std::shared_ptr<Body> body;  // Outlives the lock, since freeing a frame is a system call.
    std::unique_lock lock(mutex);
    const std::optional<Resident> victim = PickVictim();
    if (!victim) return false;
    Shelf& shelf = *victim->shelf;
    auto entry = shelf.entries.find(victim->hash);
    body = entry->second.body;
    Dequeue(entry->second);
    if (entry->second.derived) {
      shelf.entries.erase(entry);
      return true;
    }
    if (!entry->second.spill_offset) {
      lock.unlock();
      const std::uint64_t offset = shelf.spill_bytes.fetch_add(body->bytes().size());
      const Result<> written = shelf.spill_file.WriteAt(offset, body->bytes());
      lock.lock();
      entry = shelf.entries.find(victim->hash);
      if (entry == shelf.entries.end()) return true;  // Its run ended meanwhile.
      if (!written) {
        Touch(victim->shelf, victim->hash, entry->second);
        return Fail(ErrorKind::kUnavailable, "cannot spill to {} ({}); free some disk space there, or raise --memory",
                    spill_folder.native(), written.error().message);
      }
      entry->second.spill_offset = offset;
    }
    if (!entry->second.turn) entry->second.body.reset();  // Unless it was used meanwhile.
    return true;
  }
};

}  // namespace

struct Cache::State : Budget {};

struct RunCache::State {
  Budget& budget;
  std::shared_ptr<Shelf> shelf;

  // The blame falls on the run that adds blobs, not on the one whose turn it is to evict.
  Result<> CheckSpill() const {
    const std::uint64_t spilled = shelf->spill_bytes;
    struct statvfs disk{};
    if (spilled == 0 || fstatvfs(shelf->spill_file.get(), &disk) != 0) return {};
    if (spilled / kMostSpilledPerFreeByte <= disk.f_bavail * disk.f_frsize) return {};
    return Fail(ErrorKind::kUnavailable,
                "the run has spilled {} MiB to {}, and the disk is too full for more; free some, or raise --memory",
                spilled >> 20, budget.spill_folder.native());
  }

  // The body in memory under this hash, which is `bytes` unless another thread was quicker.
  Result<std::shared_ptr<Body>> Admit(const Hash& hash, ByteView bytes, bool derived) const {
    const std::shared_ptr<Body> body = TRY(Body::Of(bytes, shelf->arena));
    const std::scoped_lock lock(budget.mutex);
    Entry& entry = shelf->entries[hash];
    if (!entry.body) entry.body = body;
    entry.size = static_cast<std::uint32_t>(bytes.size());
    entry.derived = derived;
    budget.Touch(shelf, hash, entry);
    return entry.body;
  }

  std::shared_ptr<Body> Find(const Hash& hash) const {
    std::unique_lock lock(budget.mutex);
    const auto found = shelf->entries.find(hash);
    if (found == shelf->entries.end()) return nullptr;
    Entry& entry = found->second;
    if (entry.body) {
      budget.Touch(shelf, hash, entry);
      return entry.body;
    }
    const std::uint64_t offset = *entry.spill_offset;
    const std::size_t size = entry.size;
    lock.unlock();
    return Reload(hash, offset, size);
  }

  std::shared_ptr<Body> Reload(const Hash& hash, std::uint64_t offset, std::size_t size) const {
    Bytes bytes(size);
    if (!shelf->spill_file.ReadAt(offset, bytes) || HashBytes(bytes) != hash) {
      const std::scoped_lock lock(budget.mutex);
      const auto found = shelf->entries.find(hash);
      if (found != shelf->entries.end() && !found->second.body) shelf->entries.erase(found);
      return nullptr;
    }
    std::shared_ptr<Body> body = Admit(hash, bytes, /*derived=*/false).value_or(nullptr);
    std::ignore = budget.Trim();  // A full disk is reported by the next Put.
    return body;
  }
};

Cache::Cache(std::uint64_t budget_bytes, std::filesystem::path spill_folder) : state_(std::make_unique<State>()) {
  state_->limit_bytes = budget_bytes;
  state_->spill_folder = std::move(spill_folder);
}

Cache::~Cache() = default;

Result<std::unique_ptr<RunCache>> Cache::OpenRun() {
  auto shelf = std::make_shared<Shelf>();
  shelf->arena = TRY(Arena::Create(state_->limit_bytes + kArenaSlackBytes));
  std::error_code ignored;
  std::filesystem::create_directories(state_->spill_folder, ignored);
  std::string name = state_->spill_folder / "spill-XXXXXX";  // Not O_TMPFILE, which NFS lacks.
  shelf->spill_file = Fd(mkostemp(name.data(), O_CLOEXEC));
  if (!shelf->spill_file) return FailWithErrno("cannot make a spill file in " + state_->spill_folder.native());
  std::filesystem::remove(name, ignored);
  return std::unique_ptr<RunCache>(new RunCache(std::make_unique<RunCache::State>(*state_, std::move(shelf))));
}

std::uint64_t Cache::resident_bytes() const {
  const std::scoped_lock lock(state_->mutex);
  return state_->resident_bytes + state_->lent_bytes;
}

RunCache::RunCache(std::unique_ptr<State> state) : state_(std::move(state)) {}

RunCache::~RunCache() {
  std::unordered_map<Hash, Entry> entries;
  state_->shelf->arena->Close();
  const std::scoped_lock lock(state_->budget.mutex);
  entries.swap(state_->shelf->entries);
  for (auto& [hash, entry] : entries) state_->budget.Dequeue(entry);
}

Result<Hash> RunCache::Put(ByteView bytes) {
  if (bytes.size() > kMaxBlobBytes) return Fail(ErrorKind::kBadInput, "a blob of {} bytes is too large", bytes.size());
  TRY(state_->CheckSpill());
  const Hash hash = HashBytes(bytes);
  if (Contains(hash)) return hash;
  TRY(state_->Admit(hash, bytes, /*derived=*/false));
  TRY(state_->budget.Trim());
  return hash;
}

bool RunCache::Contains(const Hash& hash) const {
  const std::scoped_lock lock(state_->budget.mutex);
  return state_->shelf->entries.contains(hash);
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
  const std::shared_ptr<Body> body = TRY(state_->Admit(DerivedKey(key), bytes, /*derived=*/true));
  TRY(state_->budget.Trim());
  return FrameOf(body);
}

std::optional<Frame> RunCache::FindDerivedFrame(const Hash& key) { return FindFrame(DerivedKey(key)); }

const Fd& RunCache::arena() const { return state_->shelf->arena->read_only_file(); }

std::uint64_t RunCache::node_budget_bytes() const { return state_->budget.limit_bytes; }

bool RunCache::Borrow(std::uint64_t size_bytes) {
  Budget& budget = state_->budget;
  {
    const std::scoped_lock lock(budget.mutex);
    if (budget.lent_bytes + size_bytes > budget.limit_bytes / 2) return false;
    budget.lent_bytes += size_bytes;
  }
  std::ignore = budget.Trim();  // A full disk is reported by the next Put.
  return true;
}

void RunCache::GiveBack(std::uint64_t size_bytes) {
  const std::scoped_lock lock(state_->budget.mutex);
  state_->budget.lent_bytes -= size_bytes;
}

}  // namespace tine
