// The parent goes on from where a child left it. If the child read on past what the C library had fetched, it fails.
//
// failure: a child moved on in /tmp/d, so
// stdout: 0 1 2 3 4
// stdout: 0 1 2 3 4

#include <tine/tine.h>

#include <cstdio>
#include <filesystem>
#include <fstream>
#include <string>

namespace fs = std::filesystem;

void Walk(auto entries, int by_child) {
  std::string seen;
  const auto take = [&] { seen += " " + entries->path().filename().string(), ++entries; };
  tine::fork([&] {
    for (int i = 0; i < by_child; ++i) take();
  }).join();
  while (entries != end(entries)) take();
  puts(seen.c_str() + 1);
}

int main() {
  for (int i = 0; i < 5; ++i) std::ofstream("/tmp/d/" + std::to_string(i));
  Walk(fs::directory_iterator("/tmp/d"), 2);
  Walk(fs::recursive_directory_iterator("/tmp/d"), 2);
  for (int i = 0; i < 800; ++i) std::ofstream("/tmp/d/" + std::string(200, 'x') + std::to_string(i));
  Walk(fs::directory_iterator("/tmp/d"), 400);
}
