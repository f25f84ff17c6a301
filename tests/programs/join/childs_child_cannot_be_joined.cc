// A handle that a child leaves behind names another task's child, even if the parent has one with the same number.
//
// steps: 0.0

#include <tine/tine.h>
#include <unistd.h>

#include <optional>
#include <stdexcept>

std::optional<tine::Task<int>> handle;

int main() {
  tine::fork([] { handle.emplace(tine::fork([] { return 1; })); }).join();
  try {
    handle->join();
  } catch (const std::logic_error&) {
    return 0;
  }
  return 1;
}
