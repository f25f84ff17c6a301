#include "tools/client/expired_files.h"

#include <set>

#include "base/quoted.h"
#include "runs/run/run_id.h"

namespace tine {
namespace {

class ExpiredFiles : public BlobSource {
 public:
  ExpiredFiles(const Manifest& manifest, std::shared_ptr<BlobSource> kept, OpenRemaker open_remaker)
      : run_(manifest.id), kept_(std::move(kept)), open_remaker_(std::move(open_remaker)) {
    const RunRecord& record = manifest.record;
    const std::vector<FileRef> stored = manifest.Files();
    const std::set<FileRef> at_hand(stored.begin(), stored.end());
    std::vector<FileRef> kept_with_index;
    for (std::size_t next = 0; const auto& [name, contents] : record.files) {
      const std::size_t place = next++;
      const std::uint32_t number = record.PackNumberAt(place);
      if (number == 0 || !IsOfPassedTasks(record.packs[number - 1].group) || at_hand.contains(contents)) {
        if (contents.chunk_count() > 1) kept_with_index.push_back(contents);
        continue;
      }
      // One file's contents may be another's index. The larger has all the blobs of both.
      File& file = by_root_[contents.root];
      if (contents.size > file.contents.size)
        file = {name, contents, record.makers.empty() ? TaskId() : record.makers[place]};
    }
    for (const FileRef& file : kept_with_index) {
      const auto twin = by_root_.find(file.root);
      if (twin != by_root_.end() && twin->second.contents.size <= file.size) by_root_.erase(twin);
    }
  }

  Result<Blob> Get(const Ref& ref) override {
    File* file = FileWith(ref.hash);
    if (file == nullptr) return kept_->Get(ref);
    Result<Blob> blob = Remake(*file, ref.hash);
    if (blob || blob.error().kind == ErrorKind::kCancelled) return blob;
    return Fail(blob.error().kind == ErrorKind::kUnavailable ? ErrorKind::kUnavailable : ErrorKind::kAbort,
                "output {} has expired, and cannot be made again: {}", Quoted(file->name), blob.error().message);
  }

  void Prefetch(std::span<const Ref> refs) override {
    std::vector<Ref> kept;
    for (const Ref& ref : refs) {
      const File* file = FileWith(ref.hash);
      file != nullptr ? wanted_.push_back({ref.hash, file->maker}) : kept.push_back(ref);
    }
    if (!kept.empty()) kept_->Prefetch(kept);
  }

 private:
  struct File {
    std::string name;
    FileRef contents;
    TaskId maker;
    bool is_listed = false;
  };

  File* FileWith(const Hash& hash) {
    if (const auto found = by_root_.find(hash); found != by_root_.end()) return &found->second;
    const auto found = by_blob_.find(hash);
    return found == by_blob_.end() ? nullptr : found->second;
  }

  // It is asked for by the hash that the record has, so it is either the same as it was or an error.
  Result<Blob> Remake(File& file, const Hash& hash) {
    if (!remaker_) remaker_ = TRY(open_remaker_(run_));
    remaker_->Prefetch(std::exchange(wanted_, {}));
    if (!file.is_listed) {
      for (const Hash& each : TRY(FileReader(*remaker_, file.contents, file.maker).ListBlobs())) by_blob_[each] = &file;
      file.is_listed = true;
    }
    return remaker_->Get({hash, file.maker});
  }

  const RunId run_;
  const std::shared_ptr<BlobSource> kept_;
  const OpenRemaker open_remaker_;
  std::shared_ptr<BlobSource> remaker_;
  std::unordered_map<Hash, File> by_root_;
  std::unordered_map<Hash, File*> by_blob_;  // Of those that are listed.
  std::vector<Ref> wanted_;                  // A hint alone opens no remaker.
};

class ExpiringFiles : public BlobSource {
 public:
  ExpiringFiles(const RunRecord& record, std::shared_ptr<BlobSource> first, ReopenIfExpired reopen)
      : source_(std::move(first)), reopen_(std::move(reopen)) {
    for (const auto& [name, file] : record.files) {
      if (file.chunk_count() > 1) indexes_.insert(file.root);
    }
  }

  Result<Blob> Get(const Ref& ref) override {
    if (indexes_.contains(ref.hash)) last_index_ = ref;
    Result<Blob> blob = source_->Get(ref);
    if (blob || blob.error().kind != ErrorKind::kAbort || !reopen_) return blob;
    std::shared_ptr<BlobSource> reopened = reopen_().value_or(nullptr);
    if (!reopened) return blob;
    source_ = std::move(reopened);
    reopen_ = {};
    if (last_index_) TRY(source_->Get(*last_index_));  // That file may be half read.
    // Only files are made again, and not their packs. For one of those, the first error says why it has gone.
    Result<Blob> again = source_->Get(ref);
    return again || again.error().kind != ErrorKind::kAbort ? again : blob;
  }
  void Prefetch(std::span<const Ref> refs) override { source_->Prefetch(refs); }

 private:
  std::shared_ptr<BlobSource> source_;
  ReopenIfExpired reopen_;
  std::unordered_set<Hash> indexes_;  // The roots of the files that have other blobs.
  std::optional<Ref> last_index_;
};

}  // namespace

Result<std::shared_ptr<BlobSource>> RefuseToRemake(RunId run) {
  return Fail(ErrorKind::kAbort, "a node does not do that; use `tine logs {0}` or `tine wait {0} --out DIR`",
              ToString(run));
}

std::shared_ptr<BlobSource> WithExpiredFiles(const Manifest& manifest, std::shared_ptr<BlobSource> kept,
                                             OpenRemaker open_remaker) {
  return std::make_shared<ExpiredFiles>(manifest, std::move(kept), std::move(open_remaker));
}

std::shared_ptr<BlobSource> AcrossExpiry(const RunRecord& record, std::shared_ptr<BlobSource> first,
                                         ReopenIfExpired reopen) {
  if (std::ranges::none_of(record.packs, IsOfPassedTasks, &Pack::group)) return first;
  return std::make_shared<ExpiringFiles>(record, std::move(first), std::move(reopen));
}

}  // namespace tine
