#include "compute/engine/program_cache.h"

#include "base/error_code.h"
#include "base/memory/account.h"
#include "compute/engine/kept_program.h"

namespace tine::engine {
namespace {

// Each run has its own sources, so one that is cut off from them must not hold up the others.
constexpr std::chrono::seconds kLongestStall{10};
// A root that has been refused counts as waiting for this long.
constexpr std::chrono::seconds kLongestBetweenClaims{2};

}  // namespace

// While it waits for a blob, `stalls_at` says when that will have been too long.
class ProgramCache::WatchedSource : public BlobSource {
 public:
  WatchedSource(BlobSource& source, std::atomic<Clock::time_point>& stalls_at)
      : source_(source), stalls_at_(stalls_at) {}

  Result<Blob> Get(const Ref& ref) override {
    stalls_at_ = Clock::now() + kLongestStall;
    Result<Blob> blob = source_.Get(ref);
    stalls_at_ = Clock::time_point::max();
    return blob;
  }
  void Prefetch(std::span<const Ref> refs) override { source_.Prefetch(refs); }

 private:
  BlobSource& source_;
  std::atomic<Clock::time_point>& stalls_at_;
};

Result<std::shared_ptr<const Program>> ProgramCache::Get(const FileRef& file, BlobSource& source, std::size_t most_kept,
                                                         const std::stop_token& stop, Claim claim, RunId run) {
  std::list<std::shared_ptr<const Program>> evicted;  // Destroyed without the lock.
  const auto keep = [&](const std::shared_ptr<const Program>& program) REQUIRES(mutex_) {
    kept_.remove(program);
    kept_.push_front(program);
    while (kept_.size() > most_kept) evicted.splice(evicted.end(), kept_, std::prev(kept_.end()));
    return program;
  };
  auto stalls_at = std::make_shared<std::atomic<Clock::time_point>>(Clock::time_point::max());
  for (const MutexLock lock(mutex_);; load_ended_.wait_for(mutex_, std::chrono::milliseconds(100))) {
    if (stop.stop_requested()) return Fail(ErrorKind::kCancelled, "the run has been stopped");
    std::erase_if(known_, [](const auto& one) { return one.second.program.expired() && one.second.loading.expired(); });
    Known& known = known_[file];
    if (const auto program = known.program.lock()) return keep(program);
    if (const auto other = known.loading.lock(); other && Clock::now() < other->load()) continue;
    known.loading = stalls_at;
    break;
  }
  WatchedSource watched(source, *stalls_at);
  const auto program = Load(file, watched, claim, run, stop);
  const MutexLock lock(mutex_);
  stalls_at.reset();
  load_ended_.notify_all();
  known_[file].program = TRY(program);
  return keep(*program);
}

Result<std::shared_ptr<const Program>> ProgramCache::Load(const FileRef& file, BlobSource& source, Claim claim,
                                                          RunId run, const std::stop_token& stop) {
  if (file.size > kMostBytesReadAtOnce) {
    return Fail(ErrorKind::kAbort, "a file of {} bytes is too large to be held in memory", file.size);
  }
  KeptProgram kept(folder_, file, source, run);
  const auto loaded = std::make_shared<std::pair<Room, std::shared_ptr<const Program>>>();
  Result<> last_read;
  const auto read = [&](std::uint64_t offset, std::uint64_t size) {
    const Result<> room = MakeRoom(size);
    Result<Bytes> bytes = room ? FileReader(kept, file).ReadRange(offset, size) : std::unexpected(room.error());
    if (!bytes) last_read = std::unexpected(bytes.error());
    return bytes;
  };
  const auto admit = [&](std::uint64_t bytes) -> Result<> {
    Result<Room> room = Admit(bytes, Claim::kWorker);
    if (!room) ForgetUnused(), room = Admit(bytes, claim);
    loaded->first = TRY(room);
    return {};
  };
  Program::Source from{file.size, read, admit, kept.FindScan()};
  const auto checked = Program::LoadToRun(from, stop);
  if (loaded->first && !folder_.empty()) KeptProgram::Trim(folder_, KeptProgram::MostBytesIn(folder_));
  TRY(last_read);
  TRY(MakeRoom());  // A run that is stopped for its memory is aborted.
  // One that was built for other rules is refused, like any other that this node cannot take.
  if (!checked && checked.error().kind == ErrorKind::kAbort)
    return Fail(ErrorKind::kBadInput, "{}", checked.error().message);
  loaded->second = TRY(checked);
  if (from.scan) kept.KeepScan(*from.scan);
  return std::shared_ptr<const Program>(loaded, loaded->second.get());
}

Result<ProgramCache::Room> ProgramCache::Admit(std::uint64_t bytes, Claim claim) {
  const MutexLock lock(mutex_);
  std::erase_if(rooms_, std::mem_fn(&Room::weak_type::expired));
  std::uint64_t total = bytes;
  for (const Room::weak_type& other : rooms_) {
    if (const Room taken = other.lock()) total += *taken;
  }
  const bool is_small = bytes <= memory_bytes_ / 16;
  const bool fits = total == bytes || total <= memory_bytes_ / 4 * (is_small ? 3 : 2);
  const bool gives_way = claim == Claim::kWorker && !is_small && Clock::now() < root_waits_until_;
  if (claim != Claim::kInsisting && (!fits || gives_way)) {
    if (claim == Claim::kRoot) root_waits_until_ = Clock::now() + kLongestBetweenClaims;
    return Fail(ErrorKind::kUnavailable, ErrorCode::kNoRoomForProgram,
                "its program needs {} MiB, and those of other jobs have {} of this node's {}", bytes >> 20,
                (total - bytes) >> 20, memory_bytes_ >> 20);
  }
  Room room = std::make_shared<const std::uint64_t>(bytes);
  rooms_.push_back(room);
  return room;
}

void ProgramCache::ForgetUnused() {
  std::list<std::shared_ptr<const Program>> unused;
  const MutexLock lock(mutex_);
  unused.swap(kept_);
}

}  // namespace tine::engine
