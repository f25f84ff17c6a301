// Making a folder, or different files in it, is no conflict.
//
// file: logs/0=
// file: logs/1=

#include <tine/tine.h>

#include <cassert>
#include <filesystem>
#include <fstream>
#include <string>

int main() {
  tine::parallel_for(2, [](size_t i) {
    std::filesystem::create_directory("/out/logs");
    std::ofstream("/out/logs/" + std::to_string(i));
  });
  assert(std::ranges::distance(std::filesystem::directory_iterator("/out/logs")) == 2);
}
