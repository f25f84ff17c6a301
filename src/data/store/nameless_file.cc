#include "data/store/nameless_file.h"

#include <fcntl.h>
#include <sys/statvfs.h>
#include <unistd.h>

namespace tine {

Result<Fd> CreateUncachedFile(const std::filesystem::path& folder, int mode) {
  Fd file = TRY(Fd::Open(folder, O_TMPFILE | O_RDWR, mode));
  fcntl(file.get(), F_SETFL, O_DIRECT);
  return file;
}

Result<Fd> CreateScratchFile(const std::filesystem::path& folder) {
  Result<Fd> nameless = Fd::Open(folder, O_TMPFILE | O_RDWR, 0600);
  if (nameless || folder.empty()) return nameless;
  std::string name = folder / ".tine-XXXXXX";  // NFS lacks O_TMPFILE.
  Fd file(mkostemp(name.data(), O_CLOEXEC));
  if (!file) return FailWithErrno("cannot make a temporary file in " + folder.native());
  unlink(name.c_str());
  return file;
}

bool HasAmpleRoom(const Fd& file, std::uint64_t size_bytes) {
  constexpr std::uint64_t kMarginBytes = 256 << 20;
  struct statvfs disk{};
  return fstatvfs(file.get(), &disk) == 0 && disk.f_bavail * disk.f_frsize >= size_bytes + kMarginBytes;
}

Result<> NameFile(const Fd& file, const std::filesystem::path& path) {
  const std::string own = fmt::format("/proc/self/fd/{}", file.get());
  if (linkat(AT_FDCWD, own.c_str(), AT_FDCWD, path.c_str(), AT_SYMLINK_FOLLOW) == 0) return {};
  return FailWithErrno("cannot write " + path.native());
}

}  // namespace tine
