#include "tools/client/host_file.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <thread>

#include "runs/run/run_id.h"

namespace tine {
namespace {

// The first byte is not zero once someone wants the run cancelled. An encoded RunProgress follows, padded with zeros.
constexpr std::uint64_t kCancelOffset = 0;
constexpr std::uint64_t kProgressOffset = 1;
constexpr std::size_t kProgressBytes = 63;
// Then come three slots. Each has the size of an encoded value, its hash, and the value itself.
constexpr std::uint64_t kLogsRequestOffset = kProgressOffset + kProgressBytes;
constexpr std::uint64_t kLogsReplyOffset = 128;
constexpr std::uint64_t kChildrenOffset = 1024;
constexpr std::size_t kMostErrorBytes = 512;
struct SlotHeader {
  std::uint32_t size = 0;
  Hash hash;
};

Result<> WriteSlot(const Fd& file, std::uint64_t offset, const Bytes& encoded) {
  const SlotHeader header{static_cast<std::uint32_t>(encoded.size()), HashBytes(encoded)};
  Bytes bytes = ToBytes(BytesOf(header));
  Append(bytes, encoded);
  return file.WriteAt(offset, bytes);
}

// One that has not been written has the default value.
template <class T>
T ReadSlot(const Fd& file, std::uint64_t offset) {
  constexpr unsigned kMostTries = 20;  // Somebody may be writing it.
  for (unsigned tries = 0; tries < kMostTries; ++tries, std::this_thread::sleep_for(std::chrono::milliseconds(5))) {
    std::array<std::uint8_t, sizeof(SlotHeader)> start{};
    if (!file.ReadAt(offset, start)) break;
    const auto header = std::bit_cast<SlotHeader>(start);
    if (header.size == 0) break;
    Bytes bytes(header.size);
    if (!file.ReadAt(offset + sizeof header, bytes) || HashBytes(bytes) != header.hash) continue;
    return Decode<T>(bytes, "a host file").value_or(T());
  }
  return {};
}

std::filesystem::path PathOf(const Home& home, RunId run) { return home.scratch_folder() / (ToString(run) + ".host"); }

}  // namespace

Result<HostFile> HostFile::Create(const Home& home, RunId run) {
  const std::filesystem::path path = PathOf(home, run);
  Fd file = TRY(Fd::Open(path, O_RDWR | O_CREAT | O_TRUNC));
  if (flock(file.get(), LOCK_EX) != 0) return FailWithErrno("cannot lock " + path.native());
  HostFile host_file(path, std::move(file));
  host_file.SetProgress({});
  return host_file;
}

Result<std::optional<HostFile>> HostFile::Find(const Home& home, RunId run) {
  const std::filesystem::path path = PathOf(home, run);
  Result<Fd> file = Fd::Open(path, O_RDWR);
  if (!file && file.error().kind != ErrorKind::kNotFound) return std::unexpected(file.error());
  if (!file) return std::nullopt;
  HostFile host_file(path, *std::move(file));
  if (!host_file.host_is_alive()) return std::nullopt;
  return host_file;
}

std::optional<std::chrono::milliseconds> HostFile::LastSignOfLife(const Home& home, RunId run) {
  struct stat status = {};
  if (stat(PathOf(home, run).c_str(), &status) != 0) return std::nullopt;
  return std::chrono::floor<std::chrono::milliseconds>(std::chrono::seconds(status.st_mtim.tv_sec) +
                                                       std::chrono::nanoseconds(status.st_mtim.tv_nsec));
}

void HostFile::ShowLife() const { futimens(file_.get(), nullptr); }

bool HostFile::cancel_requested() const {
  std::array<std::uint8_t, 1> flag{};
  return file_.ReadAt(kCancelOffset, flag) && flag[0] != 0;
}

void HostFile::SetProgress(const RunProgress& progress) const {
  Bytes bytes = Encode(progress);
  bytes.resize(kProgressBytes);
  std::ignore = file_.WriteAt(kProgressOffset, bytes);
}

void HostFile::SetChildren(const Activity& activity) const {
  std::ignore =
      WriteSlot(file_, kChildrenOffset, Encode(Activity{.children = activity.children, .unsaved = activity.unsaved}));
}

HostFile::LogsRequest HostFile::logs_request() const { return ReadSlot<LogsRequest>(file_, kLogsRequestOffset); }

void HostFile::SetLogsReply(LogsReply reply) const {
  reply.error.resize(std::min(reply.error.size(), kMostErrorBytes));
  std::ignore = WriteSlot(file_, kLogsReplyOffset, Encode(reply));
}

void HostFile::Remove() && {
  unlink(path_.c_str());
  flock(file_.get(), LOCK_UN);
}

bool HostFile::host_is_alive() const { return flock(file_.get(), LOCK_SH | LOCK_NB) != 0; }

Result<> HostFile::RequestCancel() const { return file_.WriteAt(kCancelOffset, Encode(true)); }

RunProgress HostFile::progress() const {
  std::array<std::uint8_t, kProgressBytes> bytes{};
  RunProgress progress;
  return file_.ReadAt(kProgressOffset, bytes) && Decoder(bytes).Get(progress) ? progress : RunProgress();
}

Activity HostFile::children() const {
  Activity activity = ReadSlot<Activity>(file_, kChildrenOffset);
  // As an earlier release writes them.
  if (activity.children.empty()) activity.children = ReadSlot<std::vector<ChildState>>(file_, kChildrenOffset);
  return activity;
}

Result<> HostFile::RequestLogs(const LogsRequest& request) const {
  return WriteSlot(file_, kLogsRequestOffset, Encode(request));
}

HostFile::LogsReply HostFile::logs_reply() const { return ReadSlot<LogsReply>(file_, kLogsReplyOffset); }

}  // namespace tine
