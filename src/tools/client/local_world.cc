#include "tools/client/local_world.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <mutex>

#include "base/fd.h"

namespace tine {
namespace {

constexpr std::uint64_t kPieceBytes = 256 << 10;
constexpr std::uint64_t kPipeBytes = 64 << 10;

class LocalWorld : public World {
 public:
  LocalWorld(std::map<std::string, std::filesystem::path> live_files, Fd closed)
      : live_files_(std::move(live_files)), closed_(std::move(closed)) {}

  Result<LogValue> Sample(const LogRequest& request) override {
    if (request.kind == LogRequest::Kind::kNow) {
      return LogValue{.time = std::chrono::system_clock::now().time_since_epoch()};
    }
    if (request.kind == LogRequest::Kind::kReadStdin) {
      return LogValue{.bytes = TRY(ReadStdin(request.offset, request.size))};
    }
    if (request.kind == LogRequest::Kind::kPollStdin) {
      return LogValue{.time = std::chrono::nanoseconds(TRY(PollStdin(request.offset, request.size)))};
    }
    const auto file = live_files_.find(request.name);
    if (file == live_files_.end()) return LogValue();
    return LogValue{.bytes = TRY(ReadLiveFile(file->second, request.offset, request.size))};
  }

  void Close() override { eventfd_write(closed_.get(), 1); }

 private:
  Result<Bytes> ReadStdin(std::uint64_t offset, std::uint64_t size) {
    const std::lock_guard lock(stdin_mutex_);
    while (size > 0 && offset >= stdin_so_far_.size() && !stdin_ended_) TRY(ReadMoreStdin(size));
    const ByteView rest = ByteView(stdin_so_far_).subspan(std::min(offset, stdin_so_far_.size()));
    return ToBytes(rest.first(std::min(size, rest.size())));
  }

  Result<std::uint64_t> PollStdin(std::uint64_t offset, std::uint64_t patience_ms) {
    const std::lock_guard lock(stdin_mutex_);
    if (offset >= stdin_so_far_.size() && !stdin_ended_) TRY(ReadMoreStdin(kPipeBytes, static_cast<int>(patience_ms)));
    return offset < stdin_so_far_.size() ? 1 + stdin_so_far_.size() - offset : stdin_ended_ ? 1 : 0;
  }

  Result<> ReadMoreStdin(std::uint64_t size, int patience_ms = -1) {
    std::array<pollfd, 2> events = {{{STDIN_FILENO, POLLIN}, {closed_.get(), POLLIN}}};
    if (poll(events.data(), events.size(), patience_ms) < 0) return errno == EINTR ? Result<>() : FailWithErrno("poll");
    if (events[1].revents != 0) return Fail(ErrorKind::kCancelled, "the run is over");
    if (events[0].revents == 0) return {};
    Bytes piece(std::min(size, kPieceBytes));
    const ssize_t count = read(STDIN_FILENO, piece.data(), piece.size());
    if (count > 0) {
      Append(stdin_so_far_, ByteView(piece).first(count));
    } else if (count == 0 || errno == EBADF) {
      stdin_ended_ = true;
    } else if (errno != EINTR && errno != EAGAIN) {
      return FailWithErrno("cannot read stdin", ErrorKind::kAbort);
    }
    return {};
  }

  const std::map<std::string, std::filesystem::path> live_files_;
  const Fd closed_;  // Readable once Close has been called.

  std::mutex stdin_mutex_;
  Bytes stdin_so_far_;  // Kept for the root's next attempt.
  bool stdin_ended_ = false;
};

}  // namespace

Result<Bytes> ReadLiveFile(const std::filesystem::path& path, std::uint64_t offset, std::uint64_t size) {
  const Result<Fd> file = Fd::Open(path, O_RDONLY | O_NONBLOCK);
  if (!file) return Fail(ErrorKind::kAbort, "cannot read a --live file: {}", file.error().message);
  return ReadPartOfFile(*file, "the --live file " + path.native(), offset, size);
}

Result<Bytes> ReadPartOfFile(const Fd& file, const std::string& name, std::uint64_t offset, std::uint64_t size) {
  Bytes bytes;
  while (bytes.size() < size && offset < INT64_MAX / 2) {
    const std::size_t filled = bytes.size();
    bytes.resize(filled + std::min(size - filled, kPieceBytes));
    const ssize_t count = pread(file.get(), &bytes[filled], bytes.size() - filled, static_cast<off_t>(offset + filled));
    if (count < 0) return FailWithErrno("cannot read " + name, ErrorKind::kAbort);
    bytes.resize(filled + count);
    if (count == 0) break;
  }
  return bytes;
}

Result<std::shared_ptr<World>> OpenLocalWorld(std::map<std::string, std::filesystem::path> live_files) {
  for (const auto& [name, path] : live_files) {
    if (const Result<Bytes> first = ReadLiveFile(path, 0, 1); !first) {
      return Fail(ErrorKind::kBadInput, "{}; check the path", first.error().message);
    }
  }
  Fd closed(eventfd(0, EFD_CLOEXEC));
  if (!closed) return FailWithErrno("cannot make an eventfd");
  return std::make_shared<LocalWorld>(std::move(live_files), std::move(closed));
}

}  // namespace tine
