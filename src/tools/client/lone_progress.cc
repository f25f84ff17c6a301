#include "tools/client/lone_progress.h"

#include "base/memory/account.h"
#include "compute/engine/answer.h"
#include "data/store/spool.h"

namespace tine {
namespace {

bool IsLong(const FileRef& file) { return file.size > Spool::kMostBytesOfShortFile; }

class InterruptibleRun final : public LocalRun {
 public:
  InterruptibleRun(std::shared_ptr<LocalRun> run, const std::function<bool()>& may_go_on)
      : run_(std::move(run)), may_go_on_(may_go_on) {}

  Result<Blob> Get(const Ref& ref) override {
    if (!may_go_on_()) return Fail(ErrorKind::kCancelled, "the run is ending");
    return run_->Get(ref);
  }
  std::optional<NodeId> lead() const override { return run_->lead(); }

 private:
  const std::shared_ptr<LocalRun> run_;
  const std::function<bool()>& may_go_on_;
};

}  // namespace

void LoneProgress::Add(EndedTask task) {
  const Account::Scope unowned(nullptr);  // The queue outlives the run.
  const MutexLock lock(mutex_);
  if (!is_closed_) unsaved_.push_back(std::move(task));
}

bool LoneProgress::has_unsaved() const {
  const std::uint64_t free_bytes = without_room_.empty() ? 0 : vault_.FreeBytes();
  if (std::ranges::any_of(without_room_, [&](const EndedTask& task) { return Fits(task, free_bytes); })) return true;
  const MutexLock lock(mutex_);
  return !unsaved_.empty();
}

void LoneProgress::Close() {
  without_room_.clear();
  std::deque<EndedTask> dropped;
  const MutexLock lock(mutex_);
  is_closed_ = true;
  dropped.swap(unsaved_);
}

Result<std::optional<Unfinished>> LoneProgress::Save(const Published& published,
                                                     std::span<const schedule::Finished> quick_answers, bool is_list,
                                                     const std::function<bool()>& may_go_on) {
  is_list_ = is_list;
  CountDropped(published.dropped);
  for (EndedTask& task : std::exchange(without_room_, {})) Add(std::move(task));
  mutex_.lock();
  std::size_t left = unsaved_.size();
  mutex_.unlock();
  while (left > 0) {
    const std::uint64_t free_bytes = vault_.FreeBytes();
    std::vector<EndedTask> batch;
    for (std::uint64_t bytes = 0; EndedTask & task : TakeBatch(left)) {
      --left;
      const bool fits = Fits(task, free_bytes - std::min(2 * bytes, free_bytes));
      if (fits) bytes += BytesToPack(task);
      (fits ? batch : without_room_).push_back(std::move(task));
    }
    if (const Result<> saved = SaveBatch(batch, may_go_on); !saved) {
      for (EndedTask& task : batch) Add(std::move(task));
      return std::unexpected(saved.error());
    }
  }
  if (published.forked == 0 && packs_.empty()) return std::nullopt;
  std::vector<FileRef> files = TRY(writer_.Write(published, quick_answers, /*holders=*/{}, vault_));
  const FileRef progress = files.back();
  std::ranges::copy(SavedFiles(), std::back_inserter(files));
  saved_children_ = writer_.WholeChildren(quick_answers);
  return Unfinished{progress, std::move(files)};
}

std::set<FileRef> LoneProgress::SavedFiles() const {
  std::set<FileRef> files = long_files_;
  for (const auto& [pack, contents] : packs_) files.insert(pack.file);
  return files;
}

// What may be on the disk twice takes at most half of the room. A list's answer takes over all of its packs.
bool LoneProgress::Fits(const EndedTask& task, std::uint64_t free_bytes) const {
  const std::uint64_t bytes = BytesToPack(task);
  const bool is_extra = !is_list_ || std::ranges::any_of(task.files, IsLong);
  return (is_extra ? extra_bytes_ / 4 : 0) + bytes <= free_bytes / 4;
}

// All of it is extra, but for the share of the files that its tasks made. A later file of one name replaces an earlier.
void LoneProgress::CountPack(std::span<const EndedTask> tasks, std::uint64_t pack_bytes) {
  extra_bytes_ += pack_bytes;
  std::uint64_t raw_bytes = 1;
  for (const EndedTask& task : tasks) raw_bytes += BytesToPack(task);
  const double ratio = std::min(1.0, static_cast<double>(pack_bytes) / static_cast<double>(raw_bytes));
  for (const EndedTask& task : tasks) {
    const TaskId& id = task.finished.task;
    if (id.empty() || id.is_root() || task.files.empty()) continue;
    const auto result = engine::UnpackResult(std::get<schedule::Answer>(task.finished.ending), id, *task.local);
    if (!result) continue;
    std::set<FileRef> packed(task.files.begin(), task.files.end());
    for (const auto& [name, file] : result->files) {
      if (packed.erase(file.contents) == 0) continue;
      const auto bytes = static_cast<std::uint64_t>(ratio * static_cast<double>(file.contents.size));
      extra_bytes_ += std::exchange(shares_[name], {id.AncestorAt(1).number(), bytes}).bytes;
      extra_bytes_ -= std::min(extra_bytes_, bytes);
    }
  }
}

void LoneProgress::CountDropped(std::span<const ChildRange> dropped) {
  if (dropped.empty()) return;
  for (auto& [name, share] : shares_) {
    const auto range = std::ranges::upper_bound(dropped, share.child, {}, &ChildRange::end);
    if (range != dropped.end() && range->first <= share.child) extra_bytes_ += std::exchange(share.bytes, 0);
  }
}

std::vector<EndedTask> LoneProgress::TakeBatch(std::size_t most) {
  std::vector<EndedTask> batch;
  const MutexLock lock(mutex_);
  for (std::uint64_t bytes = 0; batch.size() < most && bytes < Pack::kFullBytes; unsaved_.pop_front()) {
    bytes += BytesToPack(batch.emplace_back(std::move(unsaved_.front())));
  }
  return batch;
}

// A long file is stored as it is, as it will be at the end. Until then the spool has it too.
Result<> LoneProgress::SaveBatch(std::vector<EndedTask> tasks, const std::function<bool()>& may_go_on) {
  if (tasks.empty()) return {};
  for (EndedTask& task : tasks) {
    task.local = std::make_shared<InterruptibleRun>(std::move(task.local), may_go_on);
    for (const FileRef& file : task.files) {
      if (!IsLong(file) || long_files_.contains(file)) continue;
      const Result<> copied = vault_.CopyFile(file, *task.local);
      if (!copied && copied.error().kind == ErrorKind::kNotFound) continue;  // The cache has lost some.
      TRY(copied);
      long_files_.insert(file);
      extra_bytes_ += file.size;
    }
    std::erase_if(task.files, IsLong);
  }
  PackContents contents = TRY(WritePack(tasks, vault_));
  writer_.Add(contents);
  if (!is_list_) CountPack(tasks, contents.pack.file.size);
  packs_.emplace_back(contents.pack, std::move(contents.files));
  return {};
}

void LoneProgress::AddPacksTo(PackedFiles& packed) const {
  std::set<FileRef> distinct;
  for (const auto& [pack, files] : packs_) {
    if (distinct.size() <= kMostUnpackedFiles) distinct.insert(files.begin(), files.end());
  }
  if (distinct.size() <= kMostUnpackedFiles) return;
  for (const auto& [pack, files] : packs_) {
    if (vault_.HasFile(pack.file).value_or(false)) packed.Add(pack, files);
  }
}

void LoneProgress::AddLongFilesTo(PackedFiles& packed) const {
  for (const FileRef& file : long_files_) {
    if (vault_.HasFile(file).value_or(false)) packed.unpacked.insert(file);
  }
}

}  // namespace tine
