// For LD_PRELOAD. The first read past the page cache of a file whose path ends with $FAILS_ONCE gives EIO.

#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <cstdlib>
#include <string>
#include <string_view>

extern "C" {

ssize_t pread(int fd, void* to, size_t size, off_t at) {
  static std::atomic<bool> has_failed;
  char path[4096] = {};
  const std::string link = "/proc/self/fd/" + std::to_string(fd);
  if ((fcntl(fd, F_GETFL) & O_DIRECT) != 0 && readlink(link.c_str(), path, sizeof path - 1) > 0 &&
      std::string_view(path).ends_with(std::getenv("FAILS_ONCE")) && !has_failed.exchange(true)) {
    errno = EIO;
    return -1;
  }
  return syscall(SYS_pread64, fd, to, size, at);
}

ssize_t pread64(int fd, void* to, size_t size, off_t at) { return pread(fd, to, size, at); }
}
