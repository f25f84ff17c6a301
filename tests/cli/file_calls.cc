// Makes one file call for each argument, such as "rename a b", and prints what came of it. It builds with a plain
// compiler too. Those between "{" and "}" are a child's, and "pause" waits for a line of stdin.
#include <dirent.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstring>
#include <filesystem>
#include <iostream>
#include <set>
#include <sstream>
#include <string>

#if __has_include(<tine/tine.h>)
#include <tine/tine.h>
#endif

namespace {

int held = -1;

std::string Outcome(long result) { return result < 0 ? strerrorname_np(errno) : "ok"; }

std::string Read(int file) {
  std::string text(4096, '\0');
  const long count = file < 0 ? -1 : pread(file, text.data(), text.size(), 0);
  return count < 0 ? Outcome(count) : "'" + text.substr(0, count) + "'";
}

std::string Write(int file, const std::string& text) {
  return Outcome(file < 0 ? -1 : write(file, text.data(), text.size()));
}

std::string List(const char* path) {
  DIR* folder = opendir(path);
  if (folder == nullptr) return Outcome(-1);
  std::set<std::string> names;
  while (const dirent* entry = readdir(folder)) names.insert(entry->d_name + (":" + std::to_string(entry->d_type)));
  closedir(folder);
  std::string text;
  for (const std::string& name : names) text += name + " ";
  return text;
}

std::string Status(const char* path, int flags) {
  struct stat status{};
  if (fstatat(AT_FDCWD, path, &status, flags) != 0) return Outcome(-1);
  return std::to_string(status.st_mode) + " " + std::to_string(S_ISDIR(status.st_mode) ? 0 : status.st_size);
}

// Where Tine is meant to differ: it makes a file's folder if that is missing.
bool LacksFolder(std::filesystem::path path) {
  for (int links = 0; links < 10; ++links) {
    const std::filesystem::path folder = path.has_parent_path() ? path.parent_path() : ".";
    for (std::filesystem::path above; const std::filesystem::path& part : folder) {
      if (access((above /= part).c_str(), F_OK) != 0 && errno == ENOENT) return true;
    }
    std::error_code is_no_link;
    path = folder / std::filesystem::read_symlink(path, is_no_link);
    if (is_no_link) break;
  }
  return false;
}

std::string Call(const std::string& verb, const char* path, const std::string& more) {
  const auto octal = [&] { return std::stoi(more, nullptr, 8); };
  if (verb == "read") return Read(open(path, O_RDONLY));
  if (verb == "write") return Write(open(path, O_WRONLY | O_CREAT | O_TRUNC, 0666), more);
  if (verb == "append") return Write(open(path, O_WRONLY | O_CREAT | O_APPEND, 0666), more);
  if (verb == "update") return Write(open(path, O_RDWR | O_CREAT, 0640), more);
  if (verb == "create") return Write(open(path, O_WRONLY | O_CREAT | O_EXCL, 0700), more);
  if (verb == "hold") return Outcome(held = open(path, O_RDWR | O_CREAT | O_APPEND, 0666));
  if (verb == "watch") return Outcome(held = open(path, O_RDONLY));
  if (verb == "read-held") return held < 0 ? "none" : Read(held);
  if (verb == "write-held") return held < 0 ? "none" : Write(held, path);
  if (verb == "truncate") return Outcome(truncate(path, octal()));
  if (verb == "chmod") return Outcome(chmod(path, octal()));
  if (verb == "mkdir") return Outcome(mkdir(path, octal()));
  if (verb == "umask") return std::to_string(umask(std::stoi(path, nullptr, 8)));
  if (verb == "rmdir") return Outcome(rmdir(path));
  if (verb == "unlink") return Outcome(unlink(path));
  if (verb == "rename") return Outcome(rename(path, more.c_str()));
  if (verb == "copy") return copy_file(path, more, std::filesystem::copy_options::overwrite_existing) ? "ok" : "no";
  if (verb == "copy-tree") return copy(path, more, std::filesystem::copy_options::overwrite_existing), "ok";
  if (verb == "symlink") return Outcome(symlink(more.c_str(), path));
  if (verb == "list") return List(path);
  if (verb == "stat" || verb == "lstat") return Status(path, verb == "stat" ? 0 : AT_SYMLINK_NOFOLLOW);
  if (verb == "read-real") return Read(open(std::filesystem::canonical(path).c_str(), O_RDONLY));
  if (verb == "chdir") return Outcome(chdir(path));
  std::abort();
}

void MakeCalls(char** words) {
  static bool needs_folders = false;
  for (; *words != nullptr && std::strcmp(*words, "}") != 0; ++words) {
    std::string verb, path, more;
    std::istringstream(*words) >> verb >> path >> more;
    if (verb == "{") {
#if __has_include(<tine/tine.h>)
      tine::fork([&] { MakeCalls(words + 1); }, {.keep = tine::only()}).join();
#else
      MakeCalls(words + 1);
#endif
      for (int depth = 1; depth != 0;) {
        ++words;
        if (**words == '{') ++depth;
        if (**words == '}') --depth;
      }
    } else if (verb == "pause") {
      std::cout << "paused\n" << std::flush;
      std::getline(std::cin, more);
    } else if (verb == "need-folders") {
      needs_folders = true;
    } else if (!needs_folders || !(LacksFolder(path) || (verb == "rename" && LacksFolder(more)))) {
      const std::string outcome = Call(verb, path.c_str(), more);
      std::cout << *words << ": " << outcome << '\n';
    }
  }
}

}  // namespace

int main(int /*count*/, char** words) { MakeCalls(words + 1); }
