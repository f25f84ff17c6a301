#include "compute/engine/program_cache.h"

#include "base/memory/account.h"

namespace tine::engine {
namespace {

// Each run has its own sources, so one that is cut off from them must not hold up the others.
constexpr std::chrono::seconds kLongestStall{10};

Result<std::shared_ptr<const Program>> Load(const FileReader& file, const std::stop_token& stop) {
  const auto checked = Program::Load(TRY(file.ReadAll()), stop);
  TRY(MakeRoom());  // A run that is stopped for its memory is aborted.
  // One that was built for other rules is refused, like any other that this node cannot take.
  if (!checked && checked.error().kind == ErrorKind::kAbort)
    return Fail(ErrorKind::kBadInput, "{}", checked.error().message);
  return checked;
}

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
                                                         const std::stop_token& stop) {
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
  const auto program = Load(FileReader(watched, file), stop);
  const MutexLock lock(mutex_);
  stalls_at.reset();
  load_ended_.notify_all();
  known_[file].program = TRY(program);
  return keep(*program);
}

void ProgramCache::ForgetUnused() {
  std::list<std::shared_ptr<const Program>> unused;
  const MutexLock lock(mutex_);
  unused.swap(kept_);
}

}  // namespace tine::engine
