// For LD_PRELOAD: delays the reads, writes and syncs of the files of the node whose folder is $BAD_DISK.
// A seccomp listener would reach etcd too, but a process can have only one, and each sandbox makes its own.

#include "bad_disk.h"

#include <dlfcn.h>
#include <fcntl.h>

#include <cerrno>
#include <cstdlib>

namespace {

void Delay(DiskCall call, int descriptor) {
  static const BadDisk& disk = *new BadDisk(std::getenv("BAD_DISK"));  // Threads outlive static destructors.
  const int error = errno;
  if (disk.Delay(call).count() > 0 && disk.Holds(descriptor)) disk.Wait(call);
  errno = error;
}

}  // namespace

#define DELAYED(call, name, ...)                                                       \
  static const auto real = reinterpret_cast<decltype(&name)>(dlsym(RTLD_NEXT, #name)); \
  Delay(DiskCall::call, fd);                                                           \
  return real(fd __VA_OPT__(, ) __VA_ARGS__)

extern "C" {
int fsync(int fd) { DELAYED(kSync, fsync); }
int fdatasync(int fd) { DELAYED(kSync, fdatasync); }
int fallocate(int fd, int mode, off_t at, off_t size) { DELAYED(kTransfer, fallocate, mode, at, size); }
ssize_t pread(int fd, void* to, size_t size, off_t at) { DELAYED(kTransfer, pread, to, size, at); }
ssize_t pread64(int fd, void* to, size_t size, off_t at) { DELAYED(kTransfer, pread64, to, size, at); }
ssize_t pwrite(int fd, const void* from, size_t size, off_t at) { DELAYED(kTransfer, pwrite, from, size, at); }
ssize_t pwrite64(int fd, const void* from, size_t size, off_t at) { DELAYED(kTransfer, pwrite64, from, size, at); }
}
