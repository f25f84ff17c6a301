#include "tools/replay/remaker.h"

#include "base/mutex.h"
#include "tools/replay/past_run.h"

namespace tine {
namespace {

class Remaker : public BlobSource {
 public:
  Remaker(std::unique_ptr<RunService> service, std::unique_ptr<SavedRun> saved, std::unique_ptr<PastRun> past)
      : service_(std::move(service)), saved_(std::move(saved)), past_(std::move(past)) {}

  Result<Blob> Get(const Ref& ref) override {
    const Blob blob = TRY(past_->blobs().Get(ref.origin.empty() ? Ref{ref.hash, TRY(FindOrigin(ref.hash))} : ref));
    return Blob(ToBytes(blob.bytes()));  // It may outlive the cache.
  }

  void Prefetch(std::span<const Ref> refs) override {
    for (const Ref& ref : refs) {
      // A task cannot be started before its fork is known.
      if (!ref.origin.empty() && past_->Reach(ref.origin)) past_->blobs().Prefetch({&ref, 1});
    }
  }

 private:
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
  const std::unique_ptr<PastRun> past_;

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
