#pragma once

#include <atomic>

#include "base/bytes.h"

namespace tine {

// Asks the host for huge pages in files in memory, and for a while after a refusal does not. Thread-safe.
class HugePages {
 public:
  static constexpr std::size_t kBytes = 2 << 20;

  // For an aligned hole, which reads as zeros afterwards too. Each call waits for every core of the host to have run a
  // kernel thread, which on a busy one takes milliseconds. So ask for many at once.
  void TryFill(MutableByteView hole);

 private:
  std::atomic<int> calls_to_skip_ = 0;
};

}  // namespace tine
