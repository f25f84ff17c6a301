// An ifstream, a gzFile or a DIR goes on from where the one child that kept everything left it. Its next refill fails,
// so it never skips or repeats a line. Under only(...) each child has its own.
//
// flags: -lz
// each: ifstream gzfile dir
// failure: a child moved on in /tmp/lines, so
// stdout: sound so far

#include <dirent.h>
#include <tine/tine.h>
#include <zlib.h>

#include <cassert>
#include <cstdlib>
#include <fstream>
#include <functional>
#include <string>

int main(int, char** argv) {
  const std::string kind = argv[1];
  const int count = kind == "dir" ? 2000 : 100'000;
  std::function<int()> next;
  std::function<void()> start_again;
  std::ifstream stream;
  if (kind == "dir") {
    for (int i = 0; i < count; ++i) std::ofstream("/tmp/lines/" + std::to_string(10'000 + i) + std::string(200, 'x'));
    DIR* folder = opendir("/tmp/lines");
    next = [=] { return atoi(readdir(folder)->d_name) - 10'000; };
    start_again = [=] { rewinddir(folder), readdir(folder), readdir(folder); };
  } else {
    gzFile file = gzopen("/tmp/lines", kind == "gzfile" ? "w" : "wT");
    for (int i = 0; i < count; ++i) gzprintf(file, "%d\n", i);
    gzclose(file);
    file = gzopen("/tmp/lines", "r");
    stream.open("/tmp/lines");
    next = [&, file] {
      char line[32];
      kind == "gzfile" ? void(gzgets(file, line, sizeof line)) : void(stream.getline(line, sizeof line));
      return atoi(line);
    };
    start_again = [&, file] { gzrewind(file), stream.seekg(0); };
  }
  const auto expect = [&](int first, int end) {
    for (int i = first; i < end; ++i) assert(next() == i);
  };

  start_again(), expect(0, 10);
  tine::parallel_for(3, [&](size_t) { expect(10, count / 2); }, {.keep = tine::only()});
  tine::fork([&] { expect(10, 20); }).join();
  expect(20, count);

  start_again();
  tine::fork([&] { expect(0, count / 2); }).join();
  start_again(), expect(0, count), start_again();
  tine::fork([&] { expect(0, count / 2); }).join();
  puts("sound so far");
  expect(count / 2, count);
}
