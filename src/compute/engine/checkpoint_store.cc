#include "compute/engine/checkpoint_store.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <ranges>

#include "runs/run/run_id.h"

namespace tine::engine {
namespace {

namespace fs = std::filesystem;

constexpr std::uint64_t kFreeBytesPerByte = 3;
constexpr std::uint64_t kBytesBetweenLooksAtRoom = 1 << 20;
constexpr std::size_t kMostExtentsAtOnce = 4096;

fs::path FreshPath(fs::path path) { return path += "-fresh"; }

std::string FileNameOf(const CheckpointStore::Name& name) {
  std::string text = ToString(name.first);
  for (std::size_t depth = 0; depth <= name.second.depth(); ++depth) {
    text += fmt::format(".{}", name.second.AncestorAt(depth).number());
  }
  return text;
}

std::optional<CheckpointStore::Name> ParseFileName(const std::string& text) {
  const std::size_t dot = std::min(text.find('.'), text.size());
  CheckpointStore::Name name{ParseRunId(text.substr(0, dot)).value_or(RunId()), TaskId()};
  for (std::size_t at = dot; at < text.size(); at = text.find('.', at + 1)) {
    name.second = name.second.Child(std::strtoul(text.c_str() + at + 1, nullptr, 10));
  }
  if (name.second.empty() || !name.second.Valid() || FileNameOf(name) != text) return std::nullopt;
  return name;
}

}  // namespace

CheckpointStore::CheckpointStore(fs::path folder) : folder_(std::move(folder)) {
  std::error_code error;
  for (fs::directory_iterator file(folder_, error); file != fs::directory_iterator(); file.increment(error)) {
    const std::optional<Name> name = ParseFileName(file->path().filename());
    const Result<CheckpointContents> contents = name ? ReadContents(*name) : DamagedCheckpoint();
    const std::uint64_t size_bytes = file->file_size(error);
    if (name && contents && !error) {
      SetEntry(*name, Entry{contents->head.work, size_bytes});
    } else {
      fs::remove(file->path(), error);
    }
  }
}

std::map<TaskId, CheckpointStore::Work> CheckpointStore::List(RunId run) const {
  const MutexLock lock(mutex_);
  std::map<TaskId, Work> works;
  for (auto it = entries_.lower_bound({run, {}}); it != entries_.end() && it->first.first == run; ++it) {
    works[it->first.second] = it->second.work;
  }
  return works;
}

std::vector<RunId> CheckpointStore::RunsUntouchedFor(std::chrono::nanoseconds time) const {
  const auto limit = std::chrono::steady_clock::now() - time;
  std::map<RunId, bool> is_touched;
  const MutexLock lock(mutex_);
  for (const auto& [name, entry] : entries_) is_touched[name.first] |= entry.written > limit;
  std::vector<RunId> runs;
  for (const auto& [run, touched] : is_touched) {
    if (!touched) runs.push_back(run);
  }
  return runs;
}

Result<ReadExtents> CheckpointStore::Open(const Name& name) const {
  return [file = std::make_shared<Fd>(TRY(Fd::Open(PathOf(name), O_RDONLY)))](
             std::span<const Extent> extents) -> Result<Bytes> {
    std::uint64_t size_bytes = 0;
    for (const Extent& extent : extents) size_bytes += extent.size_bytes;
    if (size_bytes > kMostExtentBytesAtOnce) return DamagedCheckpoint();
    Bytes bytes(size_bytes);
    MutableByteView rest = bytes;
    for (const Extent& extent : extents) {
      TRY(file->ReadAt(extent.offset, rest.first(extent.size_bytes)));
      rest = rest.subspan(extent.size_bytes);
    }
    return bytes;
  };
}

std::unique_ptr<CheckpointStore::Writer> CheckpointStore::BeginWriting(const Name& name) {
  if (const MutexLock lock(mutex_); !busy_.insert(name).second) return nullptr;
  return std::make_unique<Writer>(*this, name);
}

void CheckpointStore::Remove(const Name& name, Work most_work) {
  {
    const MutexLock lock(mutex_);
    const auto entry = entries_.find(name);
    if (entry == entries_.end() || entry->second.work > most_work || !busy_.insert(name).second) return;
  }
  SetEntry(name, std::nullopt);
  std::error_code ignored;
  fs::remove(PathOf(name), ignored);
  const MutexLock lock(mutex_);
  busy_.erase(name);
}

void CheckpointStore::RemoveRun(RunId run) {
  for (const auto& [task, work] : List(run)) Remove({run, task});
}

fs::path CheckpointStore::PathOf(const Name& name) const { return folder_ / FileNameOf(name); }

void CheckpointStore::SetEntry(const Name& name, std::optional<Entry> entry) {
  const MutexLock lock(mutex_);
  if (const auto old = entries_.extract(name)) size_bytes_ -= old.mapped().size_bytes;
  if (entry) size_bytes_ += (entries_[name] = *entry).size_bytes;
}

// It appends to the last one's file, unless a third of that is dead already.
CheckpointStore::Writer::Writer(CheckpointStore& store, Name name) : store_(store), name_(std::move(name)) {
  const fs::path path = store_.PathOf(name_);
  Result<CheckpointContents> last = store_.ReadContents(name_);
  Result<Fd> file = Fd::Open(path, O_RDWR);
  std::error_code error;
  const std::uint64_t size_bytes = fs::file_size(path, error);
  if (!last || !file || error) return;
  last_ = std::move(last->blobs);
  std::uint64_t live_bytes = 0;
  for (const Extent& extent : std::views::values(last_)) live_bytes += extent.size_bytes;
  is_fresh_ = 3 * live_bytes <= 2 * size_bytes;
  (is_fresh_ ? last_file_ : file_) = *std::move(file);
  if (!is_fresh_) begin_ = end_ = size_bytes;
}

CheckpointStore::Writer::~Writer() {
  if (end_ > begin_) {
    std::error_code ignored;
    if (is_fresh_) fs::remove(FreshPath(store_.PathOf(name_)), ignored);
    std::ignore = ftruncate(file_.get(), static_cast<off_t>(begin_));
    store_.size_bytes_ -= end_ - begin_;
  }
  const MutexLock lock(store_.mutex_);
  store_.busy_.erase(name_);
}

bool CheckpointStore::Writer::Retain(const Hash& hash) {
  if (blobs_.contains(hash)) return true;
  const auto last = last_.find(hash);
  if (last == last_.end()) return false;
  if (!is_fresh_) return blobs_.insert(*last).second;
  Bytes bytes(last->second.size_bytes);
  return last_file_.ReadAt(last->second.offset, bytes) && HashBytes(bytes) == hash && Add(hash, bytes);
}

Result<> CheckpointStore::Writer::Add(const Hash& hash, ByteView bytes) {
  const Extent extent = TRY(Append(bytes));
  blobs_[hash] = extent;
  return {};
}

Result<> CheckpointStore::Writer::Finish(const Hash& spec, const Checkpoint& head) {
  const Bytes contents = Encode(CheckpointContents{spec, head, std::exchange(blobs_, {})});
  const Extent extent = TRY(Append(contents));
  TRY(file_.WriteAt(0, CheckpointContents::HeaderFor(contents, extent.offset)));
  if (is_fresh_) {
    const fs::path path = store_.PathOf(name_);
    std::error_code error;
    // ext4 writes a file out at once if it is renamed over another. Most of these are gone before they need be.
    fs::remove(path, error);
    fs::rename(FreshPath(path), path, error);
    if (error) {
      store_.SetEntry(name_, std::nullopt);
      return Fail(ErrorKind::kUnavailable, "cannot write {}: {}", path.native(), error.message());
    }
  }
  store_.SetEntry(name_, Entry{head.work, end_});
  store_.size_bytes_ -= end_ - std::exchange(begin_, end_);
  return {};
}

Result<Checkpoint> CheckpointStore::Writer::Copy(const ReadExtents& read) {
  const CheckpointContents contents = TRY(CheckpointContents::Read(read));
  std::vector<std::pair<Hash, Extent>> lacking;
  std::ranges::copy_if(contents.blobs, std::back_inserter(lacking),
                       [&](const auto& blob) { return !Retain(blob.first); });
  std::ranges::sort(lacking, {}, [](const auto& blob) { return blob.second.offset; });
  for (std::span rest = lacking; !rest.empty();) {
    std::vector<Extent> extents;
    std::uint64_t size_bytes = 0;
    for (const auto& [hash, extent] : rest | std::views::take(kMostExtentsAtOnce)) {
      if (size_bytes + extent.size_bytes > kMaxBlobBytes) break;
      size_bytes += extents.emplace_back(extent).size_bytes;
    }
    const Bytes bytes = TRY(read(extents));
    if (bytes.size() != size_bytes) return DamagedCheckpoint();
    ByteView unread = bytes;
    for (const auto& [hash, extent] : rest.first(extents.size())) {
      const ByteView blob = unread.first(extent.size_bytes);
      if (HashBytes(blob) != hash) return DamagedCheckpoint();
      TRY(Add(hash, blob));
      unread = unread.subspan(blob.size());
    }
    rest = rest.subspan(extents.size());
  }
  TRY(Finish(contents.spec, contents.head));
  return contents.head;
}

Result<Extent> CheckpointStore::Writer::Append(ByteView bytes) {
  if (!file_) TRY(BeginFreshFile());
  if (end_ + bytes.size() > room_until_) {
    const std::uint64_t wanted_bytes = bytes.size() + kBytesBetweenLooksAtRoom;
    std::error_code ignored;
    if (store_.size_bytes_ + wanted_bytes > fs::space(store_.folder_, ignored).available / kFreeBytesPerByte) {
      return Fail(ErrorKind::kUnavailable, "the disk of {} has no room for more checkpoints", store_.folder_.native());
    }
    room_until_ = end_ + wanted_bytes;
  }
  const Extent extent{std::exchange(end_, end_ + bytes.size()), static_cast<std::uint32_t>(bytes.size())};
  store_.size_bytes_ += bytes.size();
  TRY(file_.WriteAt(extent.offset, bytes));
  return extent;
}

Result<> CheckpointStore::Writer::BeginFreshFile() {
  std::error_code ignored;
  fs::create_directory(store_.folder_, ignored);  // Never its parent: a data folder that has vanished must be noticed.
  file_ = TRY(Fd::Open(FreshPath(store_.PathOf(name_)), O_RDWR | O_CREAT | O_TRUNC, 0600));
  store_.size_bytes_ += end_ = CheckpointContents::kHeaderBytes;
  return {};
}

}  // namespace tine::engine
