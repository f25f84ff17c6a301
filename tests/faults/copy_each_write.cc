// For LD_PRELOAD: after each call that changes or syncs a vault's index or its log, copies both files to a new folder
// in $COPIES. Its name is a serial number, then "write" or "sync", then the name of the file.

#include <dlfcn.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <filesystem>
#include <string>

namespace {

namespace fs = std::filesystem;

void Copy(const std::string& call, int descriptor) {
  static int serial = 0;
  const int error = errno;
  std::error_code absent;
  const fs::path file = fs::read_symlink("/proc/self/fd/" + std::to_string(descriptor), absent);
  const char* const copies = std::getenv("COPIES");
  if (copies != nullptr && (file.filename() == "index.db" || file.filename() == "index.db-wal")) {
    const fs::path to = fs::path(copies) / (std::to_string(++serial) + " " + call + " " + file.filename().string());
    fs::create_directories(to);
    for (const char* name : {"index.db", "index.db-wal"}) fs::copy_file(file.parent_path() / name, to / name, absent);
  }
  errno = error;
}

template <class Function>
auto CallAndCopy(const char* name, const char* call, int descriptor, auto... arguments) {
  const auto result = reinterpret_cast<Function*>(dlsym(RTLD_NEXT, name))(descriptor, arguments...);
  Copy(call, descriptor);
  return result;
}

}  // namespace

// NOLINTBEGIN(readability-identifier-naming, readability-inconsistent-declaration-parameter-name)
extern "C" {
int fsync(int fd) { return CallAndCopy<decltype(fsync)>("fsync", "sync", fd); }
int fdatasync(int fd) { return CallAndCopy<decltype(fdatasync)>("fdatasync", "sync", fd); }
int ftruncate64(int fd, off64_t size) { return CallAndCopy<decltype(ftruncate64)>("ftruncate64", "write", fd, size); }
ssize_t pwrite64(int fd, const void* bytes, size_t size, off64_t offset) {
  return CallAndCopy<decltype(pwrite64)>("pwrite64", "write", fd, bytes, size, offset);
}
}
// NOLINTEND(readability-identifier-naming, readability-inconsistent-declaration-parameter-name)
