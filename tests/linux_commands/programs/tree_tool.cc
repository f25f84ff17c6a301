// Changes and describes a tree of files, as a bench, as a command or natively. Each argument is VERB or
// VERB=PATH,NUMBER. It looks at permissions itself, so that root gets the same results as anybody.
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <filesystem>
#include <set>
#include <string>

namespace {

namespace fs = std::filesystem;

constexpr int kMostDepth = 4;
constexpr off_t kPageBytes = 4096;

std::string DataIn(const fs::path& path, off_t size) {
  const int file = open(path.c_str(), O_RDONLY | O_CLOEXEC);
  std::string text;
  for (off_t data = lseek(file, 0, SEEK_DATA); data >= 0 && data < size; data = lseek(file, data, SEEK_DATA)) {
    std::array<char, 9> start{};
    if (pread(file, start.data(), start.size() - 1, data) < 0) text += "unreadable";
    text += std::to_string(data) + ":" + start.data();
    data = lseek(file, data, SEEK_HOLE);
    text += "-" + std::to_string(data) + ",";
  }
  close(file);
  return text;
}

// A line for each: the path, the kind, the permissions, the time and the rest.
void Show(const fs::path& folder, int depth) {
  const std::set<fs::path> paths(fs::directory_iterator(folder), {});
  for (const fs::path& path : paths) {
    if (path.extension() == ".log" || path.extension() == ".toml") continue;
    if (fs::is_symlink(path)) std::printf("%s link 0 0 %s\n", path.c_str(), fs::read_symlink(path).c_str());
    struct stat status{};
    if (stat(path.c_str(), &status) != 0) continue;
    const bool is_folder = S_ISDIR(status.st_mode);
    const std::string rest = is_folder ? "" : std::to_string(status.st_size) + "/" + DataIn(path, status.st_size);
    std::printf("%s %s %o %ld%09ld %s\n", path.c_str(), is_folder ? "folder" : "file", status.st_mode & ALLPERMS,
                status.st_mtim.tv_sec, status.st_mtim.tv_nsec, rest.c_str());
    if (is_folder && depth < kMostDepth) Show(path, depth + 1);
  }
}

void Write(const fs::path& path, int flags, off_t offset, const std::string& text) {
  if (struct stat status{}; stat(path.c_str(), &status) == 0 && (status.st_mode & S_IWUSR) == 0) return;
  const int file = open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC | flags, DEFFILEMODE);
  if (file < 0) return;
  if (pwrite(file, text.data(), text.size(), offset) < 0) std::perror(path.c_str());
  close(file);
}

void Obey(const std::string& verb, const fs::path& path, int number) {
  std::error_code error;
  struct stat status{};
  const bool exists = stat(path.c_str(), &status) == 0;
  const bool is_file = exists && S_ISREG(status.st_mode);
  const std::array<timespec, 2> past = {timespec{number, 0}, timespec{number, 0}};
  if (verb == "show") std::puts("tree");
  if (verb == "show") Show(".", 1);
  if (verb == "mode") std::printf("%s mode %o 0 \n", path.c_str(), is_file ? status.st_mode & ALLPERMS : 0);
  if (verb == "way") fs::create_directories(path, error);
  if (verb == "write") Write(path, O_TRUNC, 0, "w" + std::to_string(number));
  if (verb == "poke") Write(path, 0, number * kPageBytes, "p" + std::to_string(number));
  if (verb == "resize" && is_file && (status.st_mode & S_IWUSR) != 0) fs::resize_file(path, number, error);
  if (verb == "chmod" && exists) chmod(path.c_str(), is_file ? number : number | S_IRWXU);
  if (verb == "touch") utimensat(AT_FDCWD, path.c_str(), nullptr, 0);
  if (verb == "date") utimensat(AT_FDCWD, path.c_str(), past.data(), 0);
  if (verb == "remove" && is_file) unlink(path.c_str());
}

}  // namespace

int main(int argc, char** argv) {
  umask(S_IWGRP | S_IWOTH);
  for (int i = 1; i < argc; ++i) {
    const std::string order = argv[i];
    const std::size_t equals = order.find('=');
    const std::size_t comma = order.find(',');
    Obey(order.substr(0, equals), equals == std::string::npos ? "" : order.substr(equals + 1, comma - equals - 1),
         comma == std::string::npos ? 0 : std::stoi(order.substr(comma + 1)));
    // Linux dates files by a clock that ticks only every few milliseconds.
    if (equals != std::string::npos) usleep(11'000);
  }
}
