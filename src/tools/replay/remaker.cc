#include "tools/replay/remaker.h"

#include <set>
#include <shared_mutex>

#include "base/affinity.h"
#include "base/mutex.h"
#include "tools/replay/past_run.h"

namespace tine {
namespace {

constexpr std::size_t kTasksAheadForEachCore = 16;

class Remaker : public BlobSource {
 public:
  Remaker(std::unique_ptr<RunService> service, std::unique_ptr<SavedRun> saved, std::unique_ptr<PastRun> past)
      : service_(std::move(service)), saved_(std::move(saved)), past_(std::move(past)) {}

  Result<Blob> Get(const Ref& ref) override {
    while (true) {
      std::shared_lock using_past(past_mutex_);
      if (!past_) return Fail(ErrorKind::kUnavailable, "the run could not be opened again");
      Result<Blob> blob = Remake(ref);
      if (blob || !past_->context().cache.IsCramped()) return blob;
      const unsigned restarts = restarts_;
      using_past.unlock();
      const std::unique_lock alone(past_mutex_);
      if (restarts == restarts_ && !TRY(Restart())) return blob;
    }
  }

  void Prefetch(std::span<const Ref> refs) override {
    const MutexLock lock(order_mutex_);
    for (const Ref& ref : refs) {
      if (!ref.origin.empty() && place_of_.try_emplace(ref.origin, hinted_.size()).second) hinted_.push_back(ref);
    }
  }

 private:
  Result<Blob> Remake(const Ref& ref) {
    for (const Ref& soon : WantedWith(ref.origin)) {
      // A task cannot be started before its fork is known.
      if (past_->Reach(soon.origin)) past_->blobs().Prefetch({&soon, 1});
    }
    const Blob blob = TRY(past_->blobs().Get(ref.origin.empty() ? Ref{ref.hash, TRY(FindOrigin(ref.hash))} : ref));
    return Blob(ToBytes(blob.bytes()));  // It may outlive the cache.
  }

  // The hints that closely follow that of `maker`, each only once.
  std::vector<Ref> WantedWith(const TaskId& maker) {
    const MutexLock lock(order_mutex_);
    if (!asked_.insert(maker).second || !place_of_.contains(maker)) return {};
    std::vector<Ref> wanted;
    const std::size_t first = place_of_.at(maker);
    for (std::size_t place = first; place < std::min(first + tasks_ahead_, hinted_.size()); ++place) {
      if (begun_.insert(place).second) wanted.push_back(hinted_[place]);
    }
    return wanted;
  }

  // A PastRun keeps all that it has made, so one that has filled the disk gives way to another. False if that cannot
  // help. Nobody else may be using it.
  Result<bool> Restart() {
    const MutexLock lock(order_mutex_);
    const std::size_t known_makers = ever_asked_.size();
    ever_asked_.merge(std::exchange(asked_, {}));
    const std::size_t new_makers = ever_asked_.size() - known_makers;
    if (new_makers == 0 && tasks_ahead_ == 0) return false;
    if (new_makers <= tasks_ahead_) tasks_ahead_ /= 4;
    begun_.clear();
    ++restarts_;
    past_.reset();
    past_ = TRY(PastRun::Open(*saved_));
    return true;
  }

  // A record of release 0.2.0 names no makers. The root's result does.
  Result<TaskId> FindOrigin(const Hash& hash) {
    const MutexLock lock(mutex_);
    if (by_root_.empty()) {
      const std::shared_ptr<const TaskResult> root = TRY(past_->Execute(TaskId::Root()));
      for (const auto& [name, file] : root->files) by_root_.emplace(file.contents.root, file);
    }
    for (auto [found, end] = by_root_.equal_range(hash); found != end; ++found) {
      OutputFile& file = found->second;
      for (const Hash& each : TRY(FileReader(past_->blobs(), file.contents, file.maker).ListBlobs()))
        origins_[each] = file.maker;
      file.contents = {};  // So that it is listed once.
    }
    if (!origins_.contains(hash)) return Fail(ErrorKind::kAbort, "the replay makes no such file");
    return origins_.at(hash);
  }

  const std::unique_ptr<RunService> service_;
  const std::unique_ptr<SavedRun> saved_;

  std::shared_mutex past_mutex_;  // Held alone only to change these two.
  std::unique_ptr<PastRun> past_;
  unsigned restarts_ = 0;

  Mutex order_mutex_;
  std::vector<Ref> hinted_ GUARDED_BY(order_mutex_);  // One for each maker.
  std::map<TaskId, std::size_t> place_of_ GUARDED_BY(order_mutex_);
  std::size_t tasks_ahead_ GUARDED_BY(order_mutex_) = kTasksAheadForEachCore * CoresOfThisThread().size();
  std::set<std::size_t> begun_ GUARDED_BY(order_mutex_);  // These two are since the last restart.
  std::set<TaskId> asked_ GUARDED_BY(order_mutex_);
  std::set<TaskId> ever_asked_ GUARDED_BY(order_mutex_);  // Until then.

  Mutex mutex_;
  std::unordered_multimap<Hash, OutputFile> by_root_ GUARDED_BY(mutex_);
  std::unordered_map<Hash, TaskId> origins_ GUARDED_BY(mutex_);
};

}  // namespace

Result<std::shared_ptr<BlobSource>> OpenRemakerOnThisHost(std::unique_ptr<RunService> service, RunId run) {
  std::unique_ptr<SavedRun> saved = TRY(SavedRun::Open(*service, run));
  std::unique_ptr<PastRun> past = TRY(PastRun::Open(*saved));
  return std::make_shared<Remaker>(std::move(service), std::move(saved), std::move(past));
}

}  // namespace tine
