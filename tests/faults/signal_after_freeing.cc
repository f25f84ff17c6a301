// For LD_PRELOAD: once a process has given back the room of some of a vault's chunks, and has written 33 MiB of others,
// it sends itself signal $SIGNAL. The disk is then slow for a second, in which the signal is noticed.

#include <dlfcn.h>
#include <fcntl.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <cstdlib>
#include <filesystem>
#include <string>

namespace {

constexpr std::size_t kBytesBeforeSignal = 33 << 20;
std::atomic<bool> has_freed;

bool IsPack(const std::filesystem::path& file) { return file.parent_path().filename() == "packs"; }

bool IsPack(int descriptor) {
  std::error_code absent;
  return IsPack(std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(descriptor), absent));
}

void NoteWritten(std::size_t bytes) {
  static std::atomic<std::size_t> written_bytes;
  static std::atomic_flag is_sent;
  const char* const number = std::getenv("SIGNAL");
  if (number == nullptr || (written_bytes += bytes) < kBytesBeforeSignal || is_sent.test_and_set()) return;
  write(STDERR_FILENO, "signalled\n", 10);
  kill(getpid(), std::stoi(number));
  sleep(1);
}

}  // namespace

// NOLINTBEGIN(readability-identifier-naming, readability-inconsistent-declaration-parameter-name)
extern "C" {
int unlink(const char* path) noexcept {
  if (IsPack(path)) has_freed = true;
  return unlinkat(AT_FDCWD, path, 0);
}
int fallocate(int fd, int mode, off_t at, off_t size) {
  if ((mode & FALLOC_FL_PUNCH_HOLE) != 0 && IsPack(fd)) has_freed = true;
  return reinterpret_cast<decltype(&fallocate)>(dlsym(RTLD_NEXT, "fallocate"))(fd, mode, at, size);
}
ssize_t pwrite(int fd, const void* bytes, size_t size, off_t at) {
  if (has_freed && IsPack(fd)) NoteWritten(size);
  return pwrite64(fd, bytes, size, at);
}
}
// NOLINTEND(readability-identifier-naming, readability-inconsistent-declaration-parameter-name)
