// Putting a thread on a core for a moment. These are only hints, so failures are ignored.
#pragma once

#include <sched.h>

#include <optional>
#include <vector>

namespace tine {

std::vector<int> CoresOfThisThread();

// While it lives, the thread runs on that core alone, if it was allowed there. Thread 0 is the caller, and then the
// same thread must destroy it.
class Pin {
 public:
  Pin(pid_t thread, int core);
  ~Pin();
  Pin(const Pin&) = delete;
  Pin& operator=(const Pin&) = delete;

 private:
  pid_t thread_;
  std::optional<cpu_set_t> allowed_;  // Before, if it has been pinned.
};

// The kernel may move it again as it likes.
inline void MoveToCore(pid_t thread, int core) { const Pin pin(thread, core); }

}  // namespace tine
