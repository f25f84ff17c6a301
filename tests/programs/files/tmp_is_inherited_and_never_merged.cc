// Each child has its own copy of /tmp. What it renames from there into /out is an output. Its join brings the
// names that it made or removed there, and no bytes.
//
// file: 0=parent 0
// file: 1=parent 1

#include <tine/tine.h>

#include <cassert>
#include <filesystem>
#include <fstream>
#include <string>

namespace fs = std::filesystem;

int main() {
  std::ofstream("/tmp/notes") << "parent ";
  std::ofstream("/tmp/folder/doomed") << "doomed";
  tine::parallel_for(2, [](size_t i) {
    std::ofstream("/tmp/notes", std::ios::app) << i;
    std::ofstream("/tmp/same") << i;
    assert(fs::remove_all("/tmp/folder") == 2);
    tine::fork([] { assert(fs::file_size("/tmp/notes") == 8 && !fs::exists("/tmp/folder")); }).join();
    fs::rename("/tmp/notes", "/out/" + std::to_string(i));
  });
  assert(!fs::exists("/tmp/notes") && !fs::exists("/tmp/folder") && fs::exists("/tmp/same"));
  assert(std::distance(fs::directory_iterator(fs::temp_directory_path()), {}) == 1);
}
