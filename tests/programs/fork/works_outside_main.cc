// A program may fork before main, while handling or unwinding an exception, and after main.
//
// stdout: constructor
// stdout: unwinding
// stdout: handler
// stdout: destructor

#include <tine/tine.h>
#include <unistd.h>

#include <cassert>
#include <cstdio>
#include <exception>
#include <stdexcept>

void SayInChild(const char* text) {
  tine::fork([=] {
    try {
      throw text;
    } catch (const char* caught) {
      puts(caught);
    }
  }).join();
}

struct SaysAtItsEnd {
  const char* text;
  ~SaysAtItsEnd() { SayInChild(text); }
};

SaysAtItsEnd global{(SayInChild("constructor"), "destructor")};

int main() {
  try {
    SaysAtItsEnd local{"unwinding"};
    throw std::runtime_error("handler");
  } catch (const std::exception& error) {
    SayInChild(error.what());
  }
  assert(std::uncaught_exceptions() == 0);
}
