#include "cluster/node/log_folder.h"

#include <fcntl.h>
#include <unistd.h>

#include <cinttypes>

#include "base/disk_call.h"
#include "base/fd.h"
#include "base/small_file.h"
#include "runs/run/run_id.h"
#include "runs/vault/disk_alarm.h"
#include "runs/vault/uncached_file.h"

namespace tine {
namespace {

namespace fs = std::filesystem;

// The last digit is the format's version.
std::string FileName(const LogName& name) {
  return fmt::format("{}-{}-{}.log3", ToString(name.run), std::to_underlying(name.generation.epoch),
                     name.generation.number);
}

std::optional<LogName> ParseFileName(const std::string& text) {
  std::uint64_t run = 0;
  std::uint64_t epoch = 0;
  std::uint32_t number = 0;
  std::sscanf(text.c_str(), "%" SCNx64 "-%" SCNu64 "-%" SCNu32, &run, &epoch, &number);
  const LogName name{RunId{run}, {Epoch{epoch}, number}};
  return FileName(name) == text ? std::optional(name) : std::nullopt;
}

Result<> WriteAndSync(const fs::path& path, std::uint64_t offset, ByteView bytes) {
  const Fd file = TRY(Fd::Open(path, O_WRONLY | (offset == 0 ? O_CREAT | O_EXCL : 0)));
  TRY(file.WriteAt(offset, bytes));
  if (!file.SyncData()) return FailWithErrno(path.native());
  return offset == 0 ? SyncFolder(path.parent_path()) : Result<>();
}

}  // namespace

Result<> LogFolder::Write(const LogName& name, std::uint64_t offset, ByteView bytes) {
  Result<> written = WriteAndSync(folder_ / FileName(name), offset, bytes);
  if (written || IsDiskFault(errno)) return written;
  if (errno == ENOSPC)
    written.error().message += "; free some space, or remove runs with `tine rm` and `tine bin purge`";
  written.error().kind = ErrorKind::kAbort;
  return written;
}

Result<Bytes> LogFolder::Read(const LogName& name, std::uint64_t offset, std::size_t size) {
  const DiskCall call;
  const fs::path path = folder_ / FileName(name);
  std::error_code error;
  const std::uint64_t file_size = fs::file_size(path, error);
  if (error) {
    const bool absent = error == std::errc::no_such_file_or_directory;
    return Fail(absent ? ErrorKind::kNotFound : ErrorKind::kUnavailable, "{}: {}", path.native(), error.message());
  }
  Bytes buffer;
  const UncachedFile file = TRY(UncachedFile::Open(path));
  return ToBytes(TRY(file.Read(offset, std::min(size, file_size - std::min(offset, file_size)), buffer)));
}

void LogFolder::Remove(const LogName& name) {
  const DiskCall call;
  std::error_code ignored;  // It is tried again at the next review.
  fs::remove(folder_ / FileName(name), ignored);
}

std::vector<LogName> LogFolder::List() {
  std::vector<LogName> names;
  std::error_code error;
  for (fs::directory_iterator file(folder_, error); !error && file != fs::directory_iterator(); file.increment(error)) {
    if (const std::optional<LogName> name = ParseFileName(file->path().filename())) names.push_back(*name);
  }
  return names;
}

}  // namespace tine
