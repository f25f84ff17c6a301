// For LD_PRELOAD. Reading a file whose path has $UNREADABLE in it gives EIO, though its bytes stay sound. The process
// dies just before it would rename a file whose name ends with $FATAL_RENAME.

#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <cstdlib>
#include <string>
#include <string_view>

extern "C" {

ssize_t pread(int fd, void* to, size_t size, off_t at) {
  char path[4096] = {};
  const char* part = std::getenv("UNREADABLE");
  const std::string link = "/proc/self/fd/" + std::to_string(fd);
  if (part != nullptr && readlink(link.c_str(), path, sizeof path - 1) > 0 &&
      std::string_view(path).find(part) != std::string_view::npos) {
    errno = EIO;
    return -1;
  }
  return syscall(SYS_pread64, fd, to, size, at);
}

ssize_t pread64(int fd, void* to, size_t size, off_t at) { return pread(fd, to, size, at); }

int rename(const char* from, const char* to) noexcept {
  const char* fatal = std::getenv("FATAL_RENAME");
  if (fatal != nullptr && std::string_view(from).ends_with(fatal)) raise(SIGKILL);
  return static_cast<int>(syscall(SYS_renameat, AT_FDCWD, from, AT_FDCWD, to));
}
}
