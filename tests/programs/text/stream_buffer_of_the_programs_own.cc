// Text that waits in a logger given to cout arrives once and in order, whatever becomes of the child's memory.
//
// stdout: [before][0][1][meanwhile][last words][end]

#include <tine/tine.h>

#include <cstdio>
#include <cstdlib>
#include <iostream>
#include <sstream>

struct Logger : std::stringbuf {
  int sync() override {
    std::printf("[%s]", str().c_str());
    str("");
    return 0;
  }
};

int main() {
  Logger logger;
  std::streambuf* const usual = std::cout.rdbuf(&logger);
  std::cout << "before";
  tine::parallel_for(2, [](size_t) {});  // Silent children do not conflict in it.
  tine::parallel_for(2, [](size_t i) { std::cout << i; }, {.keep = tine::only()});
  tine::Group failing = tine::fork_each(1, [](size_t) { std::cout << "last words", std::abort(); });
  std::cout << "meanwhile";
  failing.join_all();
  std::cout << "end" << std::flush;
  std::cout.rdbuf(usual);
  std::puts("");
}
