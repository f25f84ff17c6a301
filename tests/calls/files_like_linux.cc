// Prints what the calls on files, folders and descriptors answer. It starts in a folder that has given/one.txt and
// given/deep/two.txt, and prints the same under Tine, where those are inputs, as in a plain build.
#include <dirent.h>
#include <fcntl.h>
#include <glob.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/uio.h>
#include <unistd.h>
#include <utime.h>

#include <array>
#include <cerrno>
#include <cstdio>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <set>
#include <sstream>
#include <string>

namespace {

namespace fs = std::filesystem;

void Show(const char* call, long result) {
  std::printf("%s = %s\n", call, result < 0 ? strerrorname_np(errno) : std::to_string(result).c_str());
}
void Show(const char* call, const std::string& result) { std::printf("%s = '%s'\n", call, result.c_str()); }
#define SHOW(...) Show(#__VA_ARGS__, (__VA_ARGS__))

long Opens(const char* path, int flags, mode_t mode = 0666) {
  const int descriptor = open(path, flags, mode);
  return descriptor < 0 ? descriptor : close(descriptor);
}

void Put(const char* path, const std::string& text) { std::ofstream(path) << text; }

std::string Text(const char* path) {
  std::ostringstream text;
  text << std::ifstream(path).rdbuf();
  return text.str();
}

std::string Next(int descriptor) {
  std::array<char, 4> bytes = {};
  const long count = read(descriptor, bytes.data(), bytes.size());
  return count < 0 ? strerrorname_np(errno) : std::string(bytes.data(), count);
}

struct stat StatusOf(const char* path) {
  struct stat status = {};
  lstat(path, &status);
  return status;
}

std::string Kind(const char* path) {
  struct stat status = {};
  if (lstat(path, &status) != 0) return strerrorname_np(errno);
  std::ostringstream text;
  text << std::oct << status.st_mode << std::dec << ' ' << (S_ISDIR(status.st_mode) ? 0 : status.st_size);
  return text.str();
}

std::string Tree(const char* path) {
  std::set<std::string> names;
  for (const auto& entry : fs::recursive_directory_iterator(path)) {
    names.insert(entry.path().string() + (entry.is_symlink() ? "@" : entry.is_directory() ? "/" : ""));
  }
  std::string text;
  for (const std::string& name : names) text += name + " ";
  return text;
}

void Opening() {
  Put("a", "alpha");
  mkdir("d", 0777);
  SHOW(Opens("none", O_RDONLY)), SHOW(Opens("", O_RDONLY)), SHOW(Opens("a", O_CREAT | O_EXCL));
  SHOW(Opens("a/", O_RDONLY)), SHOW(Opens("a/b", O_RDONLY)), SHOW(Opens("a/b", O_CREAT | O_WRONLY));
  SHOW(Opens("a/.", O_RDONLY)), SHOW(Opens("a/../a", O_RDONLY)), SHOW(Opens("d/../a", O_RDONLY));
  SHOW(Opens("new/", O_CREAT | O_WRONLY)), SHOW(Opens("a", O_DIRECTORY)), SHOW(Opens("d", O_WRONLY));
  SHOW(Opens("d", O_CREAT)), SHOW(Opens("d//", O_DIRECTORY)), SHOW(Opens(std::string(4096, 'n').c_str(), O_CREAT));
  SHOW(openat(999, "a", O_RDONLY)), SHOW(openat(open("a", O_RDONLY), "a", O_RDONLY));
  SHOW(Next(openat(open("d", O_PATH), "../a", O_RDONLY))), SHOW(Next(open("a", O_PATH)));
  SHOW(Next(open("a", O_WRONLY))), SHOW(Next(open("d", O_RDONLY))), SHOW(write(open("a", O_RDONLY), "x", 1));
  SHOW(Text(("/proc/self/fd/" + std::to_string(open("a", O_RDONLY))).c_str()));
  SHOW(Opens("a", O_WRONLY | O_TRUNC)), SHOW(Kind("a"));
  SHOW(truncate("a", 3)), SHOW(Kind("a")), SHOW(truncate("d", 0)), SHOW(truncate("a", -1)), SHOW(truncate("none", 0));
}

void Transfers() {
  const int file = open("b", O_RDWR | O_CREAT, 0666), copy = open("c", O_RDWR | O_CREAT, 0666);
  std::string one = "abc", two = "defgh";
  const std::array<iovec, 2> pieces = {{{one.data(), one.size()}, {two.data(), two.size()}}};
  SHOW(writev(file, pieces.data(), 2)), SHOW(pwritev(file, pieces.data(), 2, 6)), SHOW(Text("b"));
  SHOW(preadv(file, pieces.data(), 2, 9)), SHOW(one + two), SHOW(lseek(file, 0, SEEK_CUR));
  SHOW(pread(file, one.data(), 1, -1)), SHOW(readv(999, pieces.data(), 0)), SHOW(pwrite(STDOUT_FILENO, "x", 1, 0));
  SHOW(lseek(file, -1, SEEK_SET)), SHOW(lseek(file, 0, 9)), SHOW(lseek(STDOUT_FILENO, 0, SEEK_CUR));
  SHOW(lseek(file, 2, SEEK_DATA)), SHOW(lseek(file, 2, SEEK_HOLE)), SHOW(lseek(file, 14, SEEK_DATA));
  SHOW(lseek(open("/dev/null", O_RDONLY), 5, SEEK_SET));
  off_t from = 2, to = 1;
  SHOW(sendfile(copy, file, &from, 4)), SHOW(copy_file_range(file, &from, copy, nullptr, 100, 0)), SHOW(Text("c"));
  from = 0;
  SHOW(copy_file_range(file, &from, file, &to, 5, 0)), SHOW(copy_file_range(file, &from, copy, &to, 2, 0));
  SHOW(from), SHOW(to), SHOW(Text("c")), SHOW(sendfile(open("c", O_RDONLY), file, &from, 1));
  SHOW(fallocate(copy, 0, 0, 20)), SHOW(fallocate(copy, FALLOC_FL_KEEP_SIZE, 0, 90)), SHOW(Kind("c"));
  SHOW(fsync(file)), SHOW(fsync(STDOUT_FILENO)), SHOW(fsync(999)), SHOW(syncfs(file));
  SHOW(posix_fadvise(file, 0, 0, POSIX_FADV_SEQUENTIAL)), SHOW(ftruncate(open("b", O_RDONLY), 0));
}

void Descriptors() {
  const int file = open("b", O_RDONLY), twin = fcntl(file, F_DUPFD_CLOEXEC, 100);
  int number = 1;
  SHOW(twin), SHOW(Next(file)), SHOW(Next(twin)), SHOW(fcntl(twin, F_GETFD)), SHOW(fcntl(file, F_GETFD));
  SHOW(ioctl(file, FIONBIO, &number)), SHOW(fcntl(twin, F_GETFL) & (O_NONBLOCK | O_ACCMODE));
  SHOW(ioctl(file, FIONREAD, &number)), SHOW(number), SHOW(ioctl(file, FIOCLEX)), SHOW(fcntl(file, F_GETFD));
  SHOW(isatty(file)), SHOW(dup2(file, 101)), SHOW(dup3(file, file, 0)), SHOW(close_range(100, 200, 0)),
      SHOW(close(101));
  struct flock lock = {.l_type = F_WRLCK};
  SHOW(fcntl(file, F_SETLK, &lock)), SHOW(fcntl(file, F_GETLK, &lock)), SHOW(lock.l_type);
  SHOW(flock(file, LOCK_EX)), SHOW(flock(open("b", O_RDONLY), LOCK_SH | LOCK_NB));
  struct statvfs room = {};
  SHOW(statvfs(".", &room)), SHOW(room.f_bavail > 0), SHOW(statvfs("none", &room)), SHOW(fstatvfs(file, &room));
}

void Permissions() {
  SHOW(Opens("p", O_CREAT | O_WRONLY, 0640)), SHOW(Kind("p")), SHOW(access("p", X_OK)), SHOW(access("p", 8));
  SHOW(chmod("p", 0555)), SHOW(Kind("p")), SHOW(access("p", X_OK)), SHOW(access("p", W_OK));
  SHOW(Opens("p", O_WRONLY)), SHOW(truncate("p", 0)), SHOW(rename("p", "q")), SHOW(Kind("q"));
  SHOW(fchmod(open("q", O_RDONLY), 0200)), SHOW(Opens("q", O_RDONLY)), SHOW(unlink("q"));
  SHOW(Opens("q", O_CREAT | O_RDWR)), SHOW(Kind("q")), SHOW(chmod("none", 0));
  SHOW(umask(077)), SHOW(Opens("r", O_CREAT)), SHOW(mkdir("s", 0777)), SHOW(Kind("r")), SHOW(Kind("s")), umask(022);
  Put("s/in", "x");
  SHOW(chmod("s", 0500)), SHOW(Opens("s/new", O_CREAT)), SHOW(unlink("s/in")), SHOW(Text("s/in"));
  SHOW(chmod("s", 0600)), SHOW(Kind("s/in")), SHOW(chdir("s")), SHOW(chmod("s", 0700));
  SHOW(chown("r", getuid(), -1)), SHOW(chown("r", 0, 0)), SHOW(chown("none", -1, -1));
  std::string name = "tempXXXXXX";
  close(mkstemp(name.data()));
  SHOW(Kind(name.c_str())), SHOW(unlink(name.c_str()));
}

void Times() {
  const utimbuf both = {1000, 2000};
  const std::array<timespec, 2> later = {{{0, UTIME_OMIT}, {3000, 7}}}, wrong = {{{0, -1}, {0, 0}}};
  SHOW(utime("b", &both)), SHOW(StatusOf("b").st_atime), SHOW(StatusOf("b").st_mtime), SHOW(utime("none", &both));
  SHOW(futimens(open("b", O_RDWR), later.data())), SHOW(StatusOf("b").st_atime), SHOW(StatusOf("b").st_mtim.tv_nsec);
  SHOW(utimensat(AT_FDCWD, "b", wrong.data(), 0));
  struct statx extended = {};
  SHOW(statx(AT_FDCWD, "b", 0, STATX_BASIC_STATS, &extended)), SHOW(extended.stx_size), SHOW(extended.stx_mtime.tv_sec);
  SHOW(write(open("b", O_WRONLY), "z", 1)), SHOW(StatusOf("b").st_mtime > 1'000'000'000);
  SHOW(utime("c", nullptr)), SHOW(StatusOf("c").st_mtime > 1'000'000'000);
}

void Links() {
  Put("d/inner", "inside");
  SHOW(symlink("d/inner", "l")), SHOW(symlink("x", "l")), SHOW(Text("l")), SHOW(Kind("l"));
  SHOW(fs::read_symlink("l").string()), SHOW(Opens("l", O_NOFOLLOW)), SHOW(Opens("l/", O_RDONLY));
  SHOW(symlink("../d", "s/up")), SHOW(Text("s/up/inner")), SHOW(Text("s/up/../d/inner")), SHOW(rmdir("s/up"));
  SHOW(fs::canonical("s/up/inner").lexically_relative(fs::current_path()).string());
  SHOW(symlink("loop", "loop")), SHOW(Opens("loop", O_RDONLY)), SHOW(unlink("loop"));
  SHOW(symlink("made", "dangling")), SHOW(access("dangling", F_OK)), SHOW(Opens("dangling", O_CREAT | O_EXCL));
  SHOW(Opens("dangling", O_CREAT)), SHOW(Kind("made")), SHOW(rename("dangling", "l")), SHOW(Kind("l"));
  std::array<char, 8> target = {};
  SHOW(readlink("l", target.data(), 2)), SHOW(readlink("b", target.data(), 8)), SHOW(unlink("l")), SHOW(Kind("made"));
}

void Folders() {
  SHOW(mkdir("d", 0777)), SHOW(mkdir("b/x", 0777)), SHOW(rmdir("d")), SHOW(rmdir("b")), SHOW(unlink("d"));
  SHOW(mkdir("d/empty", 0777)), SHOW(rmdir("d/empty/.")), SHOW(mkdir("e/", 0777));
  const int inner = open("d/inner", O_RDWR), folder = open("d", O_RDONLY);
  const ino_t inode = StatusOf("d/inner").st_ino;
  SHOW(rename("d", "d/empty/x")), SHOW(rename("d", "b")), SHOW(rename("b", "d")), SHOW(rename("d", "s"));
  SHOW(rename("d", "e")), SHOW(Kind("d")), SHOW(Tree("e")), SHOW(StatusOf("e/inner").st_ino == inode);
  SHOW(write(inner, "IN", 2)), SHOW(Next(openat(folder, "inner", O_RDONLY)));
  SHOW(chdir("e/empty")), SHOW(rename("../../e", "../../f")), SHOW(Text("../inner"));
  SHOW(fs::current_path().parent_path().filename().string()), SHOW(fchdir(folder)), SHOW(chdir("inner")),
      SHOW(chdir(".."));
  SHOW(renameat2(AT_FDCWD, "b", AT_FDCWD, "c", RENAME_NOREPLACE)), SHOW(unlink("f/inner")), SHOW(Next(inner));
  SHOW(Tree("f")), SHOW(fs::remove_all("f")), SHOW(Kind("f"));
}

void Inputs() {
  SHOW(Text("given/one.txt")), SHOW(Kind("given/one.txt")), SHOW(Kind("given/deep")), SHOW(Tree("given"));
  SHOW(Opens("given/one.txt", O_CREAT | O_EXCL)), SHOW(mkdir("given", 0777)), SHOW(Opens("given/one.txt/x", O_CREAT));
  glob_t found = {};
  SHOW(glob("*/*/*.txt", 0, nullptr, &found)), SHOW(std::string(found.gl_pathv[0]));
  const int reader = open("given/one.txt", O_RDONLY);
  std::ofstream("given/one.txt", std::ios::app) << "+";
  SHOW(Text("given/one.txt")), SHOW(Next(reader)), SHOW(unlink("given/one.txt")), SHOW(Kind("given/one.txt"));
  SHOW(rmdir("given/deep")), SHOW(rename("given/deep", "kept")), SHOW(Tree("given")), SHOW(Text("kept/two.txt"));
  SHOW(rmdir("given")), SHOW(Kind("given/deep/two.txt")), SHOW(Opens("given", O_CREAT)), SHOW(Kind("given"));
  fs::copy("kept", "copied", fs::copy_options::recursive);
  SHOW(Text("copied/two.txt"));
}

}  // namespace

int main() {
  // No permission binds root.
  if (getuid() == 0 && (setgid(1000) != 0 || setuid(1000) != 0)) return 1;
  umask(022);
  for (const auto part : {Opening, Transfers, Descriptors, Permissions, Times, Links, Folders, Inputs}) part();
  SHOW(Tree("."));
}
