#include "compute/engine/kept_program.h"

#include "base/small_file.h"
#include "execute/task/checkpoint.h"

namespace tine::engine {
namespace {

namespace fs = std::filesystem;

constexpr const char* kScanName = "scan";
constexpr const char* kRunName = "run";
constexpr std::size_t kMostRecentBlobs = 4;
constexpr std::uint64_t kMostBytes = 16ULL << 30;
constexpr std::uint64_t kShareOfFreeSpace = 16;
constexpr std::chrono::days kLongestUnused{7};

Hash SealOf(const FileRef& file, const Program::Scan& scan) { return HashValues("kept scan", OwnBuild(), file, scan); }

std::vector<fs::path> List(const fs::path& folder) {
  std::vector<fs::path> paths;
  std::error_code error;
  for (fs::directory_iterator entry(folder, error); entry != end(entry); entry.increment(error))
    paths.push_back(*entry);
  return paths;
}

RunId RunOf(const fs::path& folder) {
  return Decode<RunId>(AsBytes(ReadSmallFile(folder / kRunName).value_or("")), "run").value_or(RunId{});
}

}  // namespace

KeptProgram::KeptProgram(const fs::path& cache_folder, const FileRef& file, BlobSource& source, RunId run)
    : file_(file),
      folder_(cache_folder.empty() || file.size < kLeastBytes ? fs::path() : cache_folder / file.root.Hex()),
      source_(source),
      room_bytes_(folder_.empty() ? 0 : MostBytesIn(cache_folder)) {
  if (folder_.empty()) return;
  if (run != RunId{} && RunOf(folder_) == RunId{}) Keep(kRunName, Encode(run));
  std::error_code absent;
  fs::last_write_time(folder_, fs::file_time_type::clock::now(), absent);
}

Result<Blob> KeptProgram::Get(const Ref& ref) {
  if (folder_.empty()) return source_.Get(ref);
  if (const auto found = std::ranges::find(recent_, ref.hash, &std::pair<Hash, Blob>::first); found != recent_.end()) {
    recent_.splice(recent_.begin(), recent_, found);
  } else {
    recent_.emplace_front(ref.hash, TRY(Read(ref)));
    if (recent_.size() > kMostRecentBlobs) recent_.pop_back();
  }
  return recent_.front().second;
}

Result<Blob> KeptProgram::Read(const Ref& ref) {
  const Result<std::string> kept = ReadSmallFile(folder_ / ref.hash.Hex());
  if (kept && HashBytes(AsBytes(*kept)) == ref.hash) return Blob(ToBytes(AsBytes(*kept)));
  Blob blob = TRY(source_.Get(ref));
  Keep(ref.hash.Hex(), blob.bytes());
  return blob;
}

void KeptProgram::Prefetch(std::span<const Ref> refs) {
  std::vector<Ref> absent;
  std::error_code unknown;
  std::ranges::copy_if(refs, std::back_inserter(absent), [&](const Ref& ref) {
    return folder_.empty() || !fs::exists(folder_ / ref.hash.Hex(), unknown);
  });
  if (!absent.empty()) source_.Prefetch(absent);
}

void KeptProgram::Keep(const std::string& name, ByteView bytes) {
  const bool is_kept = bytes.size() < room_bytes_ && WriteSmallFile(folder_ / name, AsText(bytes), 0600);
  room_bytes_ = is_kept ? room_bytes_ - bytes.size() : 0;
}

std::optional<Program::Scan> KeptProgram::FindScan() const {
  if (folder_.empty()) return std::nullopt;
  const auto kept =
      Decode<std::pair<Hash, Program::Scan>>(AsBytes(ReadSmallFile(folder_ / kScanName).value_or("")), "scan");
  return kept && kept->first == SealOf(file_, kept->second) ? std::optional(kept->second) : std::nullopt;
}

void KeptProgram::KeepScan(const Program::Scan& scan) { Keep(kScanName, Encode(SealOf(file_, scan), scan)); }

void KeptProgram::Trim(const fs::path& cache_folder, std::uint64_t most_bytes) {
  std::error_code error;
  std::vector<std::pair<fs::file_time_type, fs::path>> programs;
  for (const fs::path& folder : List(cache_folder)) programs.emplace_back(fs::last_write_time(folder, error), folder);
  std::ranges::sort(programs, std::greater());
  for (std::uint64_t bytes = 0; const auto& [used, folder] : programs) {
    bytes += List(folder).size() * kChunkBytes;
    if (bytes > most_bytes || used < fs::file_time_type::clock::now() - kLongestUnused) fs::remove_all(folder, error);
  }
}

std::uint64_t KeptProgram::MostBytesIn(const fs::path& cache_folder) {
  std::error_code unknown;
  const std::uint64_t free_bytes = fs::space(cache_folder, unknown).available;
  return unknown ? 0 : std::min(free_bytes / kShareOfFreeSpace, kMostBytes);
}

std::set<RunId> KeptProgram::ListRuns(const fs::path& cache_folder) {
  std::set<RunId> runs;
  for (const fs::path& folder : List(cache_folder)) runs.insert(RunOf(folder));
  return runs;
}

void KeptProgram::RemoveRuns(const fs::path& cache_folder, const std::set<RunId>& runs) {
  std::error_code error;  // What is left will be listed again.
  for (const fs::path& folder : List(cache_folder)) {
    if (runs.contains(RunOf(folder))) fs::remove_all(folder, error);
  }
}

}  // namespace tine::engine
