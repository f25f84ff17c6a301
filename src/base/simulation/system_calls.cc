// The program's own definitions of all that would make a run differ from the last: threads, locks, clocks, entropy and
// syncs. The linker prefers them to the C and C++ libraries'. The process never has a second real thread.
#include <dlfcn.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <linux/futex.h>
#include <pthread.h>
#include <sys/single_threaded.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdarg>

#include "base/simulation/disk.h"
#include "base/simulation/threads.h"

namespace {

using namespace std::chrono_literals;
using tine::simulation::Disk;
using tine::simulation::Duration;
using tine::simulation::Threads;

constexpr Duration kUptimeAtStart = 24h;
constexpr Duration kDateAtStart = 1'800'000'000s;

Threads& TheThreads() { return *Threads::instance(); }
Threads::Thread* Current() { return Threads::instance() != nullptr ? TheThreads().current() : nullptr; }

Duration Now(clockid_t clock) {
  const Duration elapsed = TheThreads().world().now();
  if (clock != CLOCK_REALTIME) return kUptimeAtStart + elapsed;
  return kDateAtStart + elapsed + (Current() != nullptr ? TheThreads().skew(Current()->node) : 0s);
}

Duration ToDuration(const timespec& time) { return time.tv_sec * 1s + time.tv_nsec * 1ns; }

std::optional<Duration> TimeLeft(clockid_t clock, const timespec* until) {
  if (until == nullptr || until->tv_sec > UINT32_MAX) return std::nullopt;
  return ToDuration(*until) - Now(clock);
}

int Lock(pthread_mutex_t* mutex, clockid_t clock, const timespec* until) {
  if (Current() != nullptr) TheThreads().MaybeYield();
  while (pthread_mutex_trylock(mutex) != 0) {
    ++mutex->__data.__nusers;
    const bool woken = TheThreads().Await(mutex, TimeLeft(clock, until));
    --mutex->__data.__nusers;
    if (!woken) return ETIMEDOUT;
  }
  return 0;
}

int Wait(pthread_cond_t* condition, pthread_mutex_t* mutex, clockid_t clock, const timespec* until) {
  pthread_mutex_unlock(mutex);
  const bool woken = TheThreads().Await(condition, TimeLeft(clock, until));
  pthread_mutex_lock(mutex);
  return woken ? 0 : ETIMEDOUT;
}

int Notify(pthread_cond_t* condition, std::size_t most) {
  if (Threads::instance() != nullptr) TheThreads().Wake(condition, most);
  return 0;
}

// Waits for as long as the node's disk keeps this thread waiting. False, with errno set, if the disk then fails.
bool AwaitDisk(bool is_sync) {
  if (Current() == nullptr) return true;
  const tine::simulation::World& world = TheThreads().world();
  const tine::simulation::DiskTrouble* trouble = world.disk_trouble(Current()->node);
  if (trouble == nullptr || !(is_sync || trouble->everywhere)) return true;
  const bool fails = trouble->fails;
  TheThreads().Sleep(std::min(trouble->delay, trouble->until - world.now()));
  if (fails) errno = EIO;
  return !fails;
}

}  // namespace

// NOLINTBEGIN(readability-identifier-naming, readability-inconsistent-declaration-parameter-name)
extern "C" {

int pthread_create(pthread_t* id, const pthread_attr_t* /*attributes*/, void* (*body)(void*), void* argument) noexcept {
  __libc_single_threaded = 0;  // Or else the C++ library leaves out some wake-ups.
  *id = reinterpret_cast<pthread_t>(&TheThreads().Start(Current()->node, [=] { body(argument); }));
  return 0;
}

int pthread_join(pthread_t id, void** /*result*/) {
  const auto* thread = reinterpret_cast<const Threads::Thread*>(id);
  if (!thread->ended) TheThreads().Await(thread);
  return 0;
}

int pthread_detach(pthread_t /*id*/) noexcept { return 0; }
int pthread_setname_np(pthread_t /*id*/, const char* /*name*/) noexcept { return 0; }
pthread_t pthread_self() noexcept { return Current() != nullptr ? reinterpret_cast<pthread_t>(Current()) : 1; }

int pthread_mutex_trylock(pthread_mutex_t* mutex) noexcept {
  if (std::exchange(mutex->__data.__count, 1) != 0) return EBUSY;
  if (Current() != nullptr) ++Current()->locks_held;
  return 0;
}

int pthread_mutex_lock(pthread_mutex_t* mutex) noexcept { return Lock(mutex, CLOCK_MONOTONIC, nullptr); }
int pthread_mutex_clocklock(pthread_mutex_t* mutex, clockid_t clock, const timespec* until) noexcept {
  return Lock(mutex, clock, until);
}

int pthread_mutex_unlock(pthread_mutex_t* mutex) noexcept {
  mutex->__data.__count = 0;
  if (Current() != nullptr) --Current()->locks_held;
  if (mutex->__data.__nusers > 0) TheThreads().Wake(mutex);
  return 0;
}

int pthread_rwlock_rdlock(pthread_rwlock_t* lock) noexcept {
  while (lock->__data.__writers > 0) TheThreads().Await(lock);
  ++lock->__data.__readers;
  return 0;
}

int pthread_rwlock_wrlock(pthread_rwlock_t* lock) noexcept {
  while (lock->__data.__writers + lock->__data.__readers > 0) TheThreads().Await(lock);
  ++lock->__data.__writers;
  return 0;
}

int pthread_rwlock_unlock(pthread_rwlock_t* lock) noexcept {
  --(lock->__data.__writers > 0 ? lock->__data.__writers : lock->__data.__readers);
  if (Threads::instance() != nullptr) TheThreads().Wake(lock);
  return 0;
}

int pthread_cond_wait(pthread_cond_t* condition, pthread_mutex_t* mutex) {
  return Wait(condition, mutex, CLOCK_MONOTONIC, nullptr);
}
int pthread_cond_clockwait(pthread_cond_t* condition, pthread_mutex_t* mutex, clockid_t clock, const timespec* until) {
  return Wait(condition, mutex, clock, until);
}
int pthread_cond_signal(pthread_cond_t* condition) noexcept { return Notify(condition, 1); }
int pthread_cond_broadcast(pthread_cond_t* condition) noexcept { return Notify(condition, SIZE_MAX); }

// Futures and stop callbacks wait on futexes, and look again after a wake-up that came too soon.
long syscall(long number, ...) noexcept {
  std::array<long, 6> words{};
  va_list arguments;
  va_start(arguments, number);
  for (long& word : words) word = va_arg(arguments, long);
  va_end(arguments);
  if (number == SYS_futex && Current() != nullptr) {
    if ((words[1] & FUTEX_CMD_MASK) != FUTEX_WAKE) TheThreads().Sleep(1ms);
    return 0;
  }
  static const auto real = reinterpret_cast<long (*)(long, ...)>(dlsym(RTLD_NEXT, "syscall"));
  return real(number, words[0], words[1], words[2], words[3], words[4], words[5]);
}

int clock_gettime(clockid_t clock, timespec* time) noexcept {
  if (Threads::instance() == nullptr) return static_cast<int>(syscall(SYS_clock_gettime, clock, time));
  const Duration now = Now(clock);
  *time = {now / 1s, (now % 1s).count()};
  return 0;
}

int nanosleep(const timespec* time, timespec* /*left*/) {
  TheThreads().Sleep(ToDuration(*time));
  return 0;
}
int usleep(useconds_t time_us) {
  TheThreads().Sleep(time_us * 1us);
  return 0;
}

// It takes a while, so that a crash can come in the middle.
int fsync(int fd) {
  tine::simulation::Dice& dice = TheThreads().world().dice();
  TheThreads().Sleep(dice.Below(dice.OneIn(64) ? 300'000us : 3000us));
  if (!AwaitDisk(/*is_sync=*/true)) return -1;
  if (Disk::Sync(std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", fd)))) return 0;
  errno = EIO;
  return -1;
}
int fdatasync(int fd) { return fsync(fd); }

ssize_t pread(int fd, void* bytes, size_t size, off_t offset) {
  const ssize_t count = AwaitDisk(/*is_sync=*/false) ? syscall(SYS_pread64, fd, bytes, size, offset) : -1;
  if (count > 0) Disk::OnRead(fd, offset, std::span(static_cast<char*>(bytes), count));
  return count;
}
ssize_t pwrite(int fd, const void* bytes, size_t size, off_t offset) {
  if (Disk::RefusesWrite(fd, offset + size)) {
    errno = ENOSPC;
    return -1;
  }
  const ssize_t count = AwaitDisk(/*is_sync=*/false) ? syscall(SYS_pwrite64, fd, bytes, size, offset) : -1;
  if (count > 0) Disk::OnWritten(fd, offset, count);
  return count;
}
// This is how the cache is passed where /dev/shm refuses O_DIRECT. Only such descriptors are given that advice.
int posix_fadvise(int fd, off_t /*offset*/, off_t /*size*/, int advice) noexcept {
  return advice == POSIX_FADV_DONTNEED && fcntl(fd, F_SETFL, Disk::kPastCacheFlag) != 0 ? errno : 0;
}
ssize_t pread64(int fd, void* bytes, size_t size, off_t offset) { return pread(fd, bytes, size, offset); }
ssize_t pwrite64(int fd, const void* bytes, size_t size, off_t offset) { return pwrite(fd, bytes, size, offset); }

int statvfs64(const char* path, struct statvfs64* status) noexcept {
  static const auto real = reinterpret_cast<decltype(&statvfs64)>(dlsym(RTLD_NEXT, "statvfs64"));
  if (real(path, status) != 0) return -1;
  if (const auto free_bytes = Disk::FreeBytesAt(path))
    status->f_bfree = status->f_bavail = *free_bytes / status->f_frsize;
  return 0;
}
int statvfs(const char* path, struct statvfs* status) noexcept {
  return statvfs64(path, reinterpret_cast<struct statvfs64*>(status));
}

// Reserving space on a simulated disk would take most of a simulation's time.
int fallocate(int fd, int mode, off_t offset, off_t size) {
  return mode == 0 ? 0 : static_cast<int>(syscall(SYS_fallocate, fd, mode, offset, size));
}

}  // extern "C"

void std::random_device::_M_init(const std::string& /*token*/) {}
void std::random_device::_M_fini() {}
std::random_device::result_type std::random_device::_M_getval() { return TheThreads().world().dice().Roll(); }
// NOLINTEND(readability-identifier-naming, readability-inconsistent-declaration-parameter-name)
