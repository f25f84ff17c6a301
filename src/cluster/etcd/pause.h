#pragma once

#include <condition_variable>
#include <mutex>
#include <stop_token>

#include "net/deadline.h"

namespace tine::etcd {

// Sleeps until `deadline`. Returns false, and at once, if the thread is asked to stop.
inline bool PauseUntil(Deadline deadline, const std::stop_token& stop) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_until(lock, stop, deadline, [] { return false; });
  return !stop.stop_requested();
}

}  // namespace tine::etcd
