// A child forked inside a catch block starts with no exception, as a new thread would, and the parent keeps its own.
//
// failure: uncaught exception std::runtime_error: outer

#include <tine/tine.h>

#include <cassert>
#include <exception>
#include <stdexcept>

int main() {
  try {
    throw std::runtime_error("outer");
  } catch (...) {
    tine::parallel_for(3, [](size_t) {
      assert(!std::current_exception());
      try {
        throw 1;
      } catch (int) {
      }
    });
    throw;
  }
}
