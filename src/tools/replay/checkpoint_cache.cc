#include "tools/replay/checkpoint_cache.h"

#include <fcntl.h>

#include <algorithm>

#include "base/small_file.h"
#include "runs/run/run_id.h"
#include "tools/client/home.h"

namespace tine {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kMostFiles = 1024;
constexpr std::size_t kMostFilesOfTask = 16;
constexpr std::uint64_t kMostTrailerBytes = 16 << 20;

// The pack's blobs, end to end; then an encoded Trailer; then the size of that, in eight bytes.
class PackFile final : public BlobSource, public BlobSink {
 public:
  explicit PackFile(Fd file) : file_(std::move(file)) {}

  Result<Hash> Put(ByteView bytes) override {
    const Hash hash = HashBytes(bytes);
    trailer_.extents[hash] = {end_, bytes.size()};
    TRY(Append(bytes));
    return hash;
  }
  Result<> WriteTrailer(const CheckpointPack& contents) {
    trailer_.contents = contents;
    const Bytes trailer = Encode(trailer_);
    TRY(Append(trailer));
    return Append(BytesOf(trailer.size()));
  }

  Result<CheckpointPack> ReadTrailer(std::uint64_t file_bytes) {
    std::array<std::uint8_t, sizeof(std::uint64_t)> last{};
    TRY(file_.ReadAt(file_bytes - last.size(), last));
    Bytes trailer(std::min(std::bit_cast<std::uint64_t>(last), kMostTrailerBytes));
    TRY(file_.ReadAt(file_bytes - last.size() - trailer.size(), trailer));
    trailer_ = TRY(Decode<Trailer>(trailer, "cached checkpoints"));
    return trailer_.contents;
  }
  Result<Blob> Get(const Ref& ref) override {
    const auto found = trailer_.extents.find(ref.hash);
    if (found == trailer_.extents.end()) return Fail(ErrorKind::kNotFound, "cached checkpoints lack a blob");
    Bytes bytes(std::min<std::uint64_t>(found->second.second, kMaxBlobBytes));
    TRY(file_.ReadAt(found->second.first, bytes));
    return Blob(std::move(bytes));
  }

 private:
  struct Trailer {
    CheckpointPack contents;
    std::map<Hash, std::pair<std::uint64_t, std::uint64_t>> extents;  // Offsets and sizes.
    TINE_FIELDS(contents, extents)
  };

  Result<> Append(ByteView bytes) { return file_.WriteAt(std::exchange(end_, end_ + bytes.size()), bytes); }

  Fd file_;
  Trailer trailer_;
  std::uint64_t end_ = 0;
};

std::string PrefixOf(RunId run) { return ToString(run) + "-"; }
// A task's own name may be too long.
std::string PrefixOf(RunId run, const TaskId& task) { return PrefixOf(run) + HashValues("task", task).Hex() + "-"; }

}  // namespace

CheckpointCache::CheckpointCache() {
  if (const Result<fs::path> home = Home::DefaultFolder()) folder_ = *home / "checkpoints";
}

std::vector<CheckpointCache::Found> CheckpointCache::Find(RunId run, const TaskId& task) const {
  std::vector<Found> found;
  for (const fs::path& path : List(PrefixOf(run, task))) {
    Result<Fd> file = Fd::Open(path, O_RDONLY);
    if (!file) continue;
    const auto source = std::make_shared<PackFile>(*std::move(file));
    std::error_code ignored;
    if (const Result<CheckpointPack> contents = source->ReadTrailer(fs::file_size(path, ignored))) {
      found.emplace_back(*contents, source);
    }
  }
  return found;
}

void CheckpointCache::Add(RunId run, const CheckpointsToKeep& offered) const {
  if (folder_.empty() || !Write(run, offered)) return;
  Trim(PrefixOf(run, offered.task), kMostFilesOfTask);
  Trim("", kMostFiles);
}

void CheckpointCache::Remove(RunId run) const { Trim(PrefixOf(run), 0); }

Result<> CheckpointCache::Write(RunId run, const CheckpointsToKeep& offered) const {
  TRY(MakePrivateFolder(folder_));
  std::error_code ignored;
  if (fs::space(folder_, ignored).available < 2 * kMostBytes) return Fail(ErrorKind::kUnavailable, "there is no room");
  const fs::path path = folder_ / (PrefixOf(run, offered.task) + ToString(NewRunId()));
  PackFile file(TRY(Fd::Open(path, O_WRONLY | O_CREAT | O_EXCL, 0600)));
  const auto write = [&]() -> Result<> { return file.WriteTrailer(TRY(WriteCheckpointPack(offered, file))); };
  Result<> written = write();
  if (!written) fs::remove(path, ignored);
  return written;
}

std::vector<fs::path> CheckpointCache::List(std::string_view prefix) const {
  std::multimap<fs::file_time_type, fs::path, std::greater<>> by_time;
  std::error_code error;
  for (fs::directory_iterator file(folder_, error); file != fs::directory_iterator(); file.increment(error)) {
    if (file->path().filename().native().starts_with(prefix)) by_time.emplace(file->last_write_time(error), *file);
  }
  std::vector<fs::path> paths;
  for (auto& [time, path] : by_time) paths.push_back(std::move(path));
  return paths;
}

void CheckpointCache::Trim(std::string_view prefix, std::size_t most_files) const {
  std::size_t files = 0;
  std::uint64_t size_bytes = 0;
  for (const fs::path& path : List(prefix)) {
    std::error_code error;
    if (const std::uint64_t file_bytes = fs::file_size(path, error); !error) size_bytes += file_bytes;
    if (++files > most_files || size_bytes > kMostBytes) fs::remove(path, error);
  }
}

}  // namespace tine
