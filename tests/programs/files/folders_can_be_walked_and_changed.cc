// <filesystem> works under /out.
//
// file: a/copy.txt=one
// file: a/moved.txt=one

#include <cassert>
#include <filesystem>
#include <fstream>
#include <string>

namespace fs = std::filesystem;

int main() {
  assert(fs::create_directories("/out/a/b/c"));
  std::ofstream("/out/a/b/first.txt") << "one";
  for (int i = 0; i < 2000; ++i) std::ofstream("/out/a/b/c/" + std::to_string(i)) << i;
  assert(std::distance(fs::recursive_directory_iterator("/out"), {}) == 2004);

  fs::current_path("/out/a");
  fs::copy_file("b/first.txt", "copy.txt");
  fs::rename("b/first.txt", "moved.txt");
  assert(fs::remove_all("b") == 2002 && !fs::exists("b"));
  assert(fs::file_size("../a/moved.txt") == 3 && fs::canonical("./copy.txt") == "/out/a/copy.txt");
}
