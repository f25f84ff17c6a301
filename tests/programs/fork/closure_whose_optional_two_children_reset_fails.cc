// Each would close the same handle.
//
// failure: two children each took or replaced the same capture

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
