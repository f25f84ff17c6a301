// The file's maker may be any earlier task, and a C++ stream appends like any other.
//
// file_like: log=(boot\n){20000}(0\n){50000}(1\n){50000}(0\n){50000}(1\n){50000}
// file: stream=a01b

#include <tine/tine.h>

#include <cassert>
#include <filesystem>
#include <fstream>

void Append(const auto& line, int count) {
  std::ofstream log("log", std::ios::app);
  for (int i = 0; i < count; ++i) log << line << '\n';
}

int main() {
  tine::fork([] {
    tine::fork([] { Append("boot", 20'000); }).join();
    tine::parallel_for(2, [](size_t i) { Append(i, 50'000); });
  }).join();
  tine::parallel_for(2, [](size_t i) {
    assert(std::filesystem::file_size("log") == 300'000);
    Append(i, 50'000);
  });

  std::ofstream stream("stream");
  stream << 'a';
  tine::parallel_for(2, [&](size_t i) { stream << i; }, {.keep = tine::only()});
  stream << 'b';
}
