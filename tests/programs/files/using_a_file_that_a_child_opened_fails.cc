// A log that is opened on first use may be opened by a child. Its parent's lines do not vanish in silence.
//
// each: stdio iostream input
// input: word=abc
// failure: a file that a child opened

#include <tine/tine.h>

#include <cstdio>
#include <fstream>
#include <string>

void Use(const std::string& kind) {
  if (kind == "stdio") {
    static FILE* log = fopen("/dev/null", "w");
    fputs("line", log);
  } else if (kind == "iostream") {
    static std::ofstream log("/dev/null");
    log << "line";
  } else {
    static std::ifstream words("/in/word");
    if (tine::task_id() == "0") words.get();
  }
}

int main(int, char** argv) {
  tine::fork([&] { Use(argv[1]); }).join();
  Use(argv[1]);
}
