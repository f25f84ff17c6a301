#include "compute/engine/histories.h"

#include <fstream>

#include "base/small_file.h"

namespace tine::engine {
namespace {

namespace fs = std::filesystem;

constexpr std::uint64_t kMostFolderBytes = 256 << 20;
constexpr std::uint64_t kLeastFileBytes = 32 << 10;  // So that their number is bounded too.
constexpr std::uint64_t kSavesBetweenSweeps = 64;

struct Stored {
  JobHistory history;
  Hash checksum;
  TINE_FIELDS(history, checksum)
};

Hash ChecksumOf(const JobHistory& history) { return HashWithAddedFields("history 1", history); }

}  // namespace

std::optional<AgedHistory> Histories::Read(const Hash& job) const {
  if (folder_.empty()) return std::nullopt;
  const std::string contents = ReadSmallFile(folder_ / job.Hex()).value_or("");
  std::error_code error;
  const fs::file_time_type written = fs::last_write_time(folder_ / job.Hex(), error);
  if (error || !Parse(AsBytes(contents))) return std::nullopt;
  return AgedHistory{.contents = ToBytes(AsBytes(contents)),
                     .age = std::chrono::abs(fs::file_time_type::clock::now() - written)};
}

std::optional<JobHistory> Histories::Parse(ByteView contents) {
  Result<Stored> stored = Decode<Stored>(contents, "history");
  if (!stored || stored->checksum != ChecksumOf(stored->history)) return std::nullopt;
  return std::move(stored->history);
}

HistoryFile Histories::FileOf(const RunTicket& ticket, const JobHistory& history) {
  return {.job = JobOf(ticket), .contents = Encode(Stored{.history = history, .checksum = ChecksumOf(history)})};
}

// Not synced: a file that is torn fails its checksum.
void Histories::Save(const HistoryFile& file) {
  if (folder_.empty()) return;
  std::error_code ignored;
  if (fs::create_directory(folder_, ignored)) fs::permissions(folder_, fs::perms::owner_all, ignored);
  std::ofstream(folder_ / file.job.Hex(), std::ios::binary) << AsText(file.contents);
  if (saves_++ % kSavesBetweenSweeps == 0) RemoveOldest();
}

void Histories::SaveLater(HistoryFile file) {
  writer_.Post([this, file = std::move(file)] { Save(file); });
}

void Histories::RemoveOldest() const {
  std::vector<std::tuple<fs::file_time_type, std::uint64_t, fs::path>> files;
  std::error_code error;
  for (fs::directory_iterator file(folder_, error); !error && file != fs::directory_iterator(); file.increment(error)) {
    const std::uint64_t size_bytes = file->file_size(error);
    if (!error) files.emplace_back(file->last_write_time(error), size_bytes, file->path());
  }
  std::ranges::sort(files, std::greater());
  std::uint64_t total_bytes = 0;
  for (const auto& [time, size_bytes, path] : files) {
    total_bytes += std::max(size_bytes, kLeastFileBytes);
    if (total_bytes > kMostFolderBytes) fs::remove(path, error);
  }
}

schedule::Forecast RunHistory::Foresee(const std::function<JobHistory()>& load, const ForkSpec& fork,
                                       std::span<const ChildHint> hints) {
  const MutexLock lock(mutex_);
  if (!past_) past_ = load();
  for (std::uint32_t index = 0; index < hints.size(); ++index) {
    const std::uint32_t number = fork.first_child + index;
    if (!hints[index].name.empty()) named_[number] = KeyOfChild(hints[index].name, number);
  }
  return past_->Foresee(fork, hints);
}

std::optional<HistoryFile> RunHistory::Finish(const RunTicket& ticket, const schedule::Efforts& efforts) {
  const MutexLock lock(mutex_);
  if (!past_ || !past_->IsNews(efforts)) return std::nullopt;
  past_->Add(efforts, named_);
  return Histories::FileOf(ticket, *past_);
}

}  // namespace tine::engine
