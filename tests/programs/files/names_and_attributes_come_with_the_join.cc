// A join brings what the child did to folders, links, permissions, times, and the names and sizes of scratch files.
//
// each: child grandchild
// file: run.sh=true

#include <sys/stat.h>
#include <tine/tine.h>
#include <unistd.h>
#include <utime.h>

#include <cassert>
#include <filesystem>
#include <fstream>
#include <set>
#include <string>

namespace fs = std::filesystem;

namespace {

void Change() {
  std::ofstream("run.sh") << "true";
  chmod("run.sh", 0750);
  const utimbuf times = {5, 7};
  utime("run.sh", &times);
  fs::create_symlink("run.sh", "latest");
  fs::create_directories("empty/within");
  fs::remove("old");
  fs::remove_all("/tmp/doomed");
  std::ofstream("/tmp/marks/failed") << "12345";
  std::ofstream("/tmp/log", std::ios::app) << "678";
  std::ofstream("/tmp/passing") << "x";
  fs::remove("/tmp/passing");
  fs::rename("/tmp/before", "/tmp/after");
}

}  // namespace

int main(int /*argc*/, char** argv) {
  fs::create_directory("old");
  for (const char* path : {"/tmp/doomed/file", "/tmp/log", "/tmp/before"}) std::ofstream(path) << "1";
  std::ifstream doomed("/tmp/doomed/file");
  tine::fork([&] { *argv[1] == 'c' ? Change() : tine::fork(Change).join(); }).join();

  struct stat status = {};
  assert(stat("latest", &status) == 0 && (status.st_mode & ALLPERMS) == 0750 && status.st_mtime == 7);
  assert(fs::is_directory("empty/within") && !fs::exists("old"));
  std::set<fs::path> found;
  for (const auto& entry : fs::recursive_directory_iterator("/tmp")) found.insert(entry.path());
  assert((found == std::set<fs::path>{"/tmp/after", "/tmp/log", "/tmp/marks", "/tmp/marks/failed"}));
  assert(fs::file_size("/tmp/marks/failed") == 5 && fs::file_size("/tmp/log") == 4 && doomed.get() == '1');
  assert(fs::remove_all("/tmp/marks") == 2);

  tine::fork([] { mkdir("kept", 0777), mkdir("/tmp/dropped", 0777); }, {.keep = tine::only()}).join();
  assert(fs::exists("kept") && !fs::exists("/tmp/dropped"));
}
