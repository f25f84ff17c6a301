// A mutex that is released, and an exception that is caught or carried to the parent, leave nothing to conflict on.

#include <tine/tine.h>

#include <exception>
#include <mutex>
#include <stdexcept>
#include <string>

std::mutex mutex;
std::exception_ptr carried[4];

int main() {
  tine::parallel_for(4, [](size_t i) {
    const std::lock_guard lock(mutex);
    try {
      throw std::runtime_error(std::string(40, 'a' + i));
    } catch (...) {
      carried[i] = std::current_exception();
    }
  });
  try {
    std::rethrow_exception(carried[2]);
  } catch (const std::runtime_error& error) {
    return error.what()[39] == 'c' ? 0 : 1;
  }
}
