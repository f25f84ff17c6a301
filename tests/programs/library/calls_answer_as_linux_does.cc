// Each case holds in a plain build too, with a fork and its join as a call.
//
// each: flock append fcntl fallocate seekdir inode fts sbrk signals umask rounding exceptions pipes

#include <dirent.h>
#include <fcntl.h>
#include <fts.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <tine/tine.h>
#include <unistd.h>

#include <cassert>
#include <cerrno>
#include <cfenv>
#include <cmath>
#include <csignal>
#include <cstdio>
#include <cstring>
#include <map>
#include <string>

int Open(const char* path, int flags = O_RDWR) { return open(path, flags | O_CREAT, 0644); }

ino_t Inode(const char* path) {
  struct stat status;
  assert(stat(path, &status) == 0);
  return status.st_ino;
}

void Flock() {
  const int first = Open("/tmp/a"), second = Open("/tmp/a");
  assert(flock(first, LOCK_SH) == 0 && flock(second, LOCK_SH) == 0);
  assert(flock(second, LOCK_EX | LOCK_NB) == -1 && errno == EWOULDBLOCK);
  assert(close(first) == 0 && flock(second, LOCK_EX) == 0 && flock(dup(second), LOCK_EX) == 0);
}

void Append() {
  const int writer = Open("/tmp/a", O_WRONLY | O_APPEND), reader = Open("/tmp/a", O_RDONLY | O_APPEND);
  assert(write(writer, "ab", 2) == 2 && pwrite(writer, "c", 1, 0) == 1 && write(reader, "x", 1) == -1);
  char bytes[4] = {};
  assert(read(reader, bytes, 3) == 3 && strcmp(bytes, "abc") == 0);
}

void Fcntl() {
  const int file = Open("/tmp/a", O_RDWR | O_CLOEXEC);
  assert(fcntl(file, F_GETFD) == FD_CLOEXEC && fcntl(dup(file), F_GETFD) == 0 && fcntl(file, 12345) == -1);
  assert(fcntl(file, F_SETFL, O_NONBLOCK) == 0 && (fcntl(file, F_GETFL) & (O_NONBLOCK | O_CREAT)) == O_NONBLOCK);
}

void Fallocate() {
  const int file = Open("/tmp/a");
  assert(posix_fallocate(file, 5, 5) == 0 && posix_fallocate(file, 0, 1) == 0 && lseek(file, 0, SEEK_END) == 10);
}

void Seekdir() {
  Open("/tmp/a"), Open("/tmp/b");
  DIR* folder = opendir("/tmp");
  readdir(folder);
  const long place = telldir(folder);
  const std::string second = readdir(folder)->d_name;
  seekdir(folder, place);
  const dirent* again = readdir(folder);
  assert(again != nullptr && again->d_name == second);
}

void Inodes() {
  Open("/tmp/a");
  const ino_t first = Inode("/tmp/a");
  assert(rename("/tmp/a", "/tmp/b") == 0 && Open("/tmp/a") >= 0 && Inode("/tmp/b") == first &&
         Inode("/tmp/a") != first);
}

void Fts() {
  mkdir("/tmp/d", 0755), Open("/tmp/d/a"), Open("/tmp/d/b");
  char* tops[] = {const_cast<char*>("/tmp/d"), nullptr};
  FTS* walk = fts_open(tops, FTS_PHYSICAL, nullptr);
  int files = 0;
  while (const FTSENT* entry = fts_read(walk)) files += entry->fts_info == FTS_F;
  assert(files == 2);
}

void Sbrk() {
  volatile char* bytes = static_cast<char*>(sbrk(16384));
  bytes[9000] = 1;
  sbrk(-16384), sbrk(16384);
  assert(bytes[9000] == 0);
}

void Signals() {
  assert(signal(SIGINT, SIG_IGN) == SIG_DFL && signal(SIGINT, SIG_DFL) == SIG_IGN);
  sigset_t set;
  sigemptyset(&set), sigaddset(&set, SIGTERM);
  assert(sigprocmask(SIG_BLOCK, &set, &set) == 0 && sigprocmask(SIG_BLOCK, nullptr, &set) == 0);
  assert(sigismember(&set, SIGTERM));
  stack_t stack = {};
  assert(sigaltstack(nullptr, &stack) == 0 && stack.ss_flags == SS_DISABLE);
}

void Pipes() {
  char byte = 0;
  assert(pread(STDIN_FILENO, &byte, 1, 5) == -1 && pwrite(STDOUT_FILENO, "x", 1, 5) == -1 && errno == ESPIPE);
}

void Umask() { umask(077), assert(umask(0) == 077); }

void Rounding() {
  volatile long double three = 3;
  fesetround(FE_DOWNWARD);
  const volatile long double low = logl(three);
  fesetround(FE_UPWARD);
  const volatile long double high = logl(three);
  assert(low < high);
}

void Exceptions() {
  volatile long double number = 0;
  number = 1 / number;
  tine::fork([] { assert(fetestexcept(FE_DIVBYZERO)); }).join();
}

int main(int, char** argv) {
  const std::map<std::string, void (*)()> cases = {
      {"flock", Flock},     {"append", Append}, {"fcntl", Fcntl},       {"fallocate", Fallocate},
      {"seekdir", Seekdir}, {"inode", Inodes},  {"fts", Fts},           {"sbrk", Sbrk},
      {"signals", Signals}, {"umask", Umask},   {"rounding", Rounding}, {"exceptions", Exceptions},
      {"pipes", Pipes}};
  cases.at(argv[1])();
}
