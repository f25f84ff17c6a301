// Steps on files, folders and descriptors of any kind. No path leads out of the sequence's folder.
#pragma once

#include <dirent.h>
#include <fcntl.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/uio.h>

#include <set>

#include "draws.h"

inline const char* Path() {
  return OneOf({"a", "a", "b", "b", "c", "d", "d", "d/a", "d/b", "d/d", "d/d/a", "a/", "d/", "d/.", "./b", "c/a", ""});
}
inline long Size() { return OneOf({0, 1, 8, 8, 100, 4000, 4096, 5000, 70'000}); }

inline mode_t TypeOf(int descriptor) {
  struct stat status{};
  fstat(descriptor, &status);
  return status.st_mode & S_IFMT;
}
// File systems differ in how they seek in folders, and Linux's releases in how much a socket holds.
inline int NoFolder() {
  const int descriptor = Descriptor();
  return TypeOf(descriptor) == S_IFDIR ? -1 : descriptor;
}
inline long SizeFor(int descriptor) {
  return TypeOf(descriptor) == S_IFSOCK ? OneOf({1, 9, 100}) : TypeOf(descriptor) == 0 ? OneOf({4, 8}) : Size();
}

inline void NoteStatus(int result, const struct stat& status) {
  if (!Result(result)) return;
  Note(status.st_mode);
  if (S_ISDIR(status.st_mode)) return;
  Note(status.st_size);
  Note(status.st_nlink);
}

inline void List(const char* path) {
  DIR* const folder = opendir(path);
  if (!Result(folder != nullptr ? 0 : -1)) return;
  std::set<std::string> names;
  while (const dirent* entry = readdir(folder)) names.insert(entry->d_name + (":" + std::to_string(entry->d_type)));
  for (const std::string& name : names) Note(name);
  closedir(folder);
}

inline void Lock() {
  const int request = OneOf({F_SETLK, F_GETLK, F_OFD_SETLK, F_OFD_GETLK});
  const bool asks = request == F_GETLK || request == F_OFD_GETLK;
  struct flock range{};
  range.l_type = asks ? OneOf({F_RDLCK, F_WRLCK}) : OneOf({F_RDLCK, F_WRLCK, F_UNLCK});
  range.l_start = OneOf({0, 5, 10});
  range.l_len = OneOf({0, 5, 10, -5});
  const int descriptor = Descriptor();
  if (TypeOf(descriptor) == S_IFREG && Result(fcntl(descriptor, request, &range))) Note(range.l_type == F_UNLCK);
}

inline void MapFile() {
  const int descriptor = Descriptor();
  struct stat status{};
  if (fstat(descriptor, &status) != 0 || !S_ISREG(status.st_mode) || status.st_size == 0) return;
  const int protection = OneOf({PROT_READ, PROT_READ | PROT_WRITE});
  auto* bytes =
      static_cast<char*>(mmap(nullptr, status.st_size, protection, OneOf({MAP_SHARED, MAP_PRIVATE}), descriptor, 0));
  if (!Result(bytes == MAP_FAILED ? -1 : 0)) return;
  if (protection != PROT_READ) ++bytes[Below(status.st_size)];
  NoteBytes(bytes, status.st_size);
  munmap(bytes, status.st_size);
}

// Its descriptor is out of the other steps' reach.
inline constexpr int kEpoll = 50;

inline void WaitInEpoll() {
  epoll_event events[64];
  const int count = epoll_wait(kEpoll, events, std::size(events), 0);
  std::multiset<long> ready;
  for (int i = 0; i < count; ++i) ready.insert(events[i].data.fd * 100'000 + events[i].events);
  for (const long each : ready) Note(each);
}

inline constexpr Step kFileSteps[] = {
    {"open", 12,
     [] {
       const int flags = OneOf({O_RDONLY, O_WRONLY, O_RDWR, O_RDWR | O_CREAT, O_WRONLY | O_CREAT}) | O_NONBLOCK;
       Result(open(Path(), flags | OneOf({0, 0, 0, O_EXCL, O_TRUNC, O_APPEND, O_NOFOLLOW, O_CLOEXEC}), 0666));
     }},
    {"open folder", 1, [] { Result(open(Path(), OneOf({O_DIRECTORY, O_PATH, O_PATH | O_NOFOLLOW}) | O_NONBLOCK)); }},
    {"openat", 1, [] { Result(openat(Descriptor(), Path(), O_RDONLY | O_NONBLOCK)); }},
    {"close", 8, [] { Result(close(Descriptor())); }},
    {"dup", 1, [] { Result(fcntl(Descriptor(), OneOf({F_DUPFD, F_DUPFD_CLOEXEC}), Descriptor())); }},
    {"dup2", 2, [] { Result(dup2(Descriptor(), Descriptor())); }},
    {"flags", 1, [] { Result(fcntl(Descriptor(), OneOf({F_GETFD, F_GETFL}))); }},
    {"append", 1, [] { Result(fcntl(Descriptor(), F_SETFL, O_NONBLOCK | SomeOf({O_APPEND}))); }},
    {"read", 12,
     [] {
       const long count = read(Descriptor(), Room(), Size());
       if (Result(count)) NoteBytes(Room(), count);
     }},
    {"write", 14,
     [] {
       const int descriptor = Descriptor();
       Result(write(descriptor, SomeBytes(), SizeFor(descriptor)));
     }},
    {"writev", 2,
     [] {
       const iovec pieces[] = {{buffer + Below(99), 3}, {nullptr, 0}, {buffer + Below(99), 50}};
       if (const int descriptor = Descriptor(); TypeOf(descriptor) != 0) Result(writev(descriptor, pieces, 3));
     }},
    {"pread", 2,
     [] {
       const long count = pread(Descriptor(), Room(), Size(), Size());
       if (Result(count)) NoteBytes(Room(), count);
     }},
    {"pwrite", 2, [] { Result(pwrite(Descriptor(), SomeBytes(), Size(), Size())); }},
    {"bad pointer", 1,
     [] {
       char* const volatile nowhere = nullptr;
       if (const int descriptor = Descriptor(); TypeOf(descriptor) == S_IFREG) Result(read(descriptor, nowhere, 9));
       Result(stat(Path(), reinterpret_cast<struct stat*>(nowhere)));
       Result(mkdir(nowhere, 0777));
     }},
    {"lseek", 3, [] { Result(lseek(NoFolder(), OneOf({0, 3, -3, 9000}), OneOf({SEEK_SET, SEEK_CUR, SEEK_END}))); }},
    {"ftruncate", 2, [] { Result(ftruncate(Descriptor(), Size())); }},
    {"truncate", 1, [] { Result(truncate(Path(), Size())); }},
    {"fstat", 2,
     [] {
       struct stat status{};
       if (const int descriptor = Descriptor(); TypeOf(descriptor) != 0) NoteStatus(fstat(descriptor, &status), status);
     }},
    {"stat", 4,
     [] {
       struct stat status{};
       NoteStatus(fstatat(AT_FDCWD, Path(), &status, SomeOf({AT_SYMLINK_NOFOLLOW})), status);
     }},
    {"access", 1, [] { Result(access(Path(), SomeOf({R_OK, W_OK, X_OK}))); }},
    {"chmod", 1, [] { Result(chmod(Path(), OneOf({0755, 0700, 0500, 0644}))); }},
    {"mkdir", 4, [] { Result(mkdir(Path(), 0777)); }},
    {"mkfifo", 1, [] { Result(mkfifo(Path(), 0666)); }},
    {"rmdir", 1, [] { Result(rmdir(Path())); }},
    {"unlink", 3, [] { Result(unlink(Path())); }},
    {"rename", 4,
     [] { Result(renameat2(AT_FDCWD, Path(), AT_FDCWD, Path(), OneOf({0, 0, RENAME_NOREPLACE, RENAME_EXCHANGE}))); }},
    {"link", 1, [] { Result(link(OneOf({"a", "b", "d/a"}), Path())); }},
    {"symlink", 2, [] { Result(symlink(OneOf({"a", "b", "c", "d", "d/a", "./b", ""}), Path())); }},
    {"readlink", 1,
     [] {
       const long count = readlink(Path(), Room(), 3);
       if (Result(count)) NoteBytes(Room(), count);
     }},
    {"list", 2, [] { List(OneOf({".", "d", "a"})); }},
    {"flock", 1,
     [] {
       if (const int descriptor = Descriptor(); TypeOf(descriptor) == S_IFREG) {
         Result(flock(descriptor, OneOf({LOCK_SH, LOCK_EX, LOCK_UN}) | LOCK_NB));
       }
     }},
    {"lock", 4, Lock},
    {"mmap", 2, MapFile},
    {"pipe", 2,
     [] {
       int ends[2];
       if (Result(pipe2(ends, O_NONBLOCK | SomeOf({O_CLOEXEC})))) Note(ends[0] * 100 + ends[1]);
     }},
    {"eventfd", 1, [] { Result(eventfd(Below(3), EFD_NONBLOCK | SomeOf({EFD_SEMAPHORE}))); }},
    {"waiting", 1,
     [] {
       int count = 0;
       if (Result(ioctl(Descriptor(), FIONREAD, &count))) Note(count);
     }},
    {"poll", 5,
     [] {
       pollfd one = {Descriptor(), POLLIN | POLLOUT | POLLRDHUP, 0};
       if (Result(poll(&one, 1, 0))) Note(one.revents);
     }},
    {"epoll_ctl", 3,
     [] {
       epoll_event event = {static_cast<unsigned>(OneOf({EPOLLIN, EPOLLOUT}) | SomeOf({EPOLLONESHOT})),
                            {.fd = Descriptor()}};
       Result(epoll_ctl(kEpoll, OneOf({EPOLL_CTL_ADD, EPOLL_CTL_ADD, EPOLL_CTL_MOD, EPOLL_CTL_DEL}), event.data.fd,
                        &event));
     }},
    {"epoll_wait", 2, WaitInEpoll},
};
