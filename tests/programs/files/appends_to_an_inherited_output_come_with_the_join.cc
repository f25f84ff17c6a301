// What a child appends to an inherited file under /out is added at its join, like its text: whatever it keeps, even if
// it fails, and from any depth. The parent then writes on after it.
//
// each: w a w+ after_reading
// file: log=boot (parent) 0 1 2[3] 4 end

#include <tine/tine.h>

#include <cassert>
#include <cstdio>
#include <cstdlib>
#include <fstream>
#include <string>

std::string Log() {
  std::string text;
  std::getline(std::ifstream("log"), text);
  return text;
}

int main(int, char** argv) {
  const std::string mode = argv[1];
  FILE* log = fopen("log", mode == "after_reading" ? "w+" : argv[1]);
  fputs("boot", log);
  auto kept = tine::fork_each(3, [&](size_t i) {
    fprintf(log, " %zu", i);
    if (i == 1) abort();
    if (i == 2) {
      tine::fork([] {
        assert(Log() == "boot 2");
        std::ofstream("log", std::ios::app) << "[3]";
      }).join();
      assert(Log() == "boot 2[3]");
    }
  });
  fputs(" (parent)", log);
  assert(kept.join_all().size() == 1);
  if (mode == "after_reading") {
    assert(fseek(log, 0, SEEK_SET) == 0);
    while (fgetc(log) != EOF) continue;
  }
  tine::fork([&] { std::ofstream("log", std::ios::app) << " 4"; }, {.keep = tine::only()}).join();
  fputs(" end", log);
}
