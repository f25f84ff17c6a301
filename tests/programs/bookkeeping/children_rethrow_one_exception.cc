// The unwinder's notes in an inherited exception are the library's own.

#include <tine/tine.h>

#include <cassert>
#include <cstring>
#include <exception>
#include <stdexcept>

int main() {
  try {
    throw std::runtime_error("inherited");
  } catch (const std::exception& error) {
    const std::exception_ptr pointer = std::current_exception();
    tine::parallel_for(4, [&](size_t) {
      try {
        std::rethrow_exception(pointer);
      } catch (const std::runtime_error& caught) {
        const std::runtime_error copy = caught;
        assert(!strcmp(copy.what(), "inherited"));
      }
    });
    assert(!strcmp(error.what(), "inherited"));
  }
}
