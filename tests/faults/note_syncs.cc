// Preloaded, it copies each file of shown text, as it is synced, to $SYNCED/INODE.
#include <dlfcn.h>
#include <sys/stat.h>

#include <cstdlib>
#include <filesystem>
#include <string>

namespace {

int NoteAndSync(const char* call, int file) {
  if (struct stat status{}; fstat(file, &status) == 0 && S_ISREG(status.st_mode)) {
    const std::filesystem::path name = "/proc/self/fd/" + std::to_string(file);
    std::error_code error;
    // Opening one of SQLite's files again would drop its locks.
    if (std::filesystem::read_symlink(name, error).parent_path().extension() == ".shown") {
      std::filesystem::copy_file(name, std::filesystem::path(std::getenv("SYNCED")) / std::to_string(status.st_ino),
                                 std::filesystem::copy_options::overwrite_existing, error);
    }
  }
  return reinterpret_cast<int (*)(int)>(dlsym(RTLD_NEXT, call))(file);
}

}  // namespace

// NOLINTBEGIN(readability-identifier-naming)
extern "C" int fsync(int file) { return NoteAndSync("fsync", file); }
extern "C" int fdatasync(int file) { return NoteAndSync("fdatasync", file); }
// NOLINTEND(readability-identifier-naming)
