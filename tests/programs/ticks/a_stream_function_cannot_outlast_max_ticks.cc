// A stream's own function may finish after max_ticks has passed. The task fails all the same, however that ends.
//
// each: returns exits hangs
// failure: passed max_ticks \(100\)

#include <tine/tine.h>

#include <cstdlib>
#include <iostream>
#include <string>

namespace {

std::string how;

class Logger : public std::streambuf {
  int sync() override {
    for (volatile unsigned turn = 0; turn < 100'000 || how == "hangs";) turn = turn + 1;
    if (how == "exits") std::_Exit(0);
    return 0;
  }
};

}  // namespace

int main(int /*argc*/, char** argv) {
  how = argv[1];
  tine::fork([] { Logger().pubsync(); }, {.max_ticks = 100}).join();
}
