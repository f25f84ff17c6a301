#include "tools/debug/command/copied_files.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>

#include "base/fd.h"

namespace tine {
namespace {

constexpr std::uint64_t kMostCopiedBytes = std::uint64_t{16} << 30;

}  // namespace

Result<CopiedFiles> CopiedFiles::Make(std::chrono::milliseconds submit_time) {
  std::error_code error;
  const std::filesystem::path parent = std::filesystem::temp_directory_path(error);
  return CopiedFiles(TRY(ScratchFolder::In(error ? "/tmp" : std::filesystem::canonical(parent, error))),
                     std::chrono::ceil<std::chrono::seconds>(submit_time).count());
}

std::optional<std::filesystem::path> CopiedFiles::MakeWayTo(const std::string& name) const {
  const std::filesystem::path given(name);
  if (!given.is_absolute() || name.contains('\0')) return std::nullopt;
  std::filesystem::path path = root();
  std::error_code error;
  for (const std::filesystem::path& part : given.parent_path().relative_path()) {
    if (part == ".." && path == root()) return std::nullopt;
    if (part.empty() || part == ".") continue;
    path = part == ".." ? path.parent_path() : path / part;
    std::filesystem::create_directory(path, error);
    if (error) return std::nullopt;
  }
  path /= given.filename();
  const bool is_free = std::filesystem::status(path, error).type() == std::filesystem::file_type::not_found;
  return is_free || std::filesystem::is_regular_file(path, error) ? std::optional(path) : std::nullopt;
}

Result<bool> CopiedFiles::Copy(const AttachedProcess& process, const std::string& from, const std::string& name) {
  Bytes some = TRY(process.ReadSomeOfFile(from, 0));
  const std::optional<std::filesystem::path> path = some.empty() ? std::nullopt : MakeWayTo(name);
  if (!path) return false;
  unlink(path->c_str());  // gdb may have mapped an earlier one.
  const Fd file = TRY(Fd::Open(*path, O_WRONLY | O_CREAT | O_EXCL, 0600));
  for (std::uint64_t offset = 0; !some.empty(); some = TRY(process.ReadSomeOfFile(from, offset))) {
    if ((copied_bytes_ += some.size()) > kMostCopiedBytes) {
      return Fail(ErrorKind::kAbort, "the process's programs and libraries come to over 16 GiB");
    }
    TRY(file.WriteAt(offset, some));
    offset += some.size();
  }
  const std::array<timespec, 2> times = {timespec{.tv_sec = date_}, timespec{.tv_sec = date_}};
  futimens(file.get(), times.data());
  return true;
}

bool CopiedFiles::LinkToHost(const std::string& name) const {
  std::error_code error;
  if (!std::filesystem::is_regular_file(name, error)) return false;
  const std::optional<std::filesystem::path> path = MakeWayTo(name);
  return path && symlink(name.c_str(), path->c_str()) == 0;
}

}  // namespace tine
