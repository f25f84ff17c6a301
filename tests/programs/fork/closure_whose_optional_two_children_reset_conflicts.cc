// Each would close the same handle.
//
// conflict: task=0.1 other=0.0 symbol=heap

#include <tine/tine.h>
#include <unistd.h>

#include <optional>
#include <utility>

struct Handle {
  Handle() = default;
  Handle(Handle&& other) : descriptor(std::exchange(other.descriptor, -1)) {}
  ~Handle() {
    if (descriptor >= 0) close(descriptor);
  }
  int descriptor = dup(0);
};

int main() {
  tine::parallel_for(2, [handle = std::optional(Handle())](size_t) mutable { handle.reset(); });
}
