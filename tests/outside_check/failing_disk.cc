// For LD_PRELOAD: the files in $BAD_DISK/data give EIO, and are left as they are. The link $BAD_DISK/disk-errors
// says for which calls, and how often: "r 30" fails three reads in ten. `w` is writes and `s` is syncs.

#include <dlfcn.h>
#include <sys/random.h>
#include <unistd.h>

#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <string>

namespace {

bool ShouldFail(char call, int descriptor) {
  static const std::string& folder = *new std::string(std::getenv("BAD_DISK"));  // Threads outlive destructors.
  char order[32] = {}, calls[8] = {}, path[4096] = {};
  unsigned percent = 0, draw = 0;
  if (readlink((folder + "/disk-errors").c_str(), order, sizeof order - 1) <= 0) return false;
  if (std::sscanf(order, "%7s %u", calls, &percent) != 2 || !std::strchr(calls, call)) return false;
  if (readlink(("/proc/self/fd/" + std::to_string(descriptor)).c_str(), path, sizeof path - 1) <= 0) return false;
  getrandom(&draw, sizeof draw, 0);
  return std::string_view(path).starts_with(folder + "/data") && draw % 100 < percent;
}

}  // namespace

#define FAILING(call, name, ...)                                                       \
  static const auto real = reinterpret_cast<decltype(&name)>(dlsym(RTLD_NEXT, #name)); \
  const int error = errno;                                                             \
  if (ShouldFail(call, fd)) return errno = EIO, -1;                                    \
  errno = error;                                                                       \
  return real(fd __VA_OPT__(, ) __VA_ARGS__)

extern "C" {
int fsync(int fd) { FAILING('s', fsync); }
int fdatasync(int fd) { FAILING('s', fdatasync); }
ssize_t pread(int fd, void* to, size_t size, off_t at) { FAILING('r', pread, to, size, at); }
ssize_t pread64(int fd, void* to, size_t size, off_t at) { FAILING('r', pread64, to, size, at); }
ssize_t pwrite(int fd, const void* from, size_t size, off_t at) { FAILING('w', pwrite, from, size, at); }
ssize_t pwrite64(int fd, const void* from, size_t size, off_t at) { FAILING('w', pwrite64, from, size, at); }
}
