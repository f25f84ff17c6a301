#pragma once

#include <chrono>
#include <condition_variable>
#include <mutex>
#include <stop_token>
#include <utility>

namespace tine {

// A sleep that another thread can cut short. A Ring that comes early ends the next one.
class Wakeup {
 public:
  void Ring() {
    const std::lock_guard lock(mutex_);
    rung_ = true;
    wake_.notify_all();
  }

  // False if `stop` was requested.
  bool Sleep(std::chrono::nanoseconds time, const std::stop_token& stop) {
    std::unique_lock lock(mutex_);
    wake_.wait_for(lock, stop, time, [&] { return rung_; });
    rung_ = false;
    return !stop.stop_requested();
  }

 private:
  std::mutex mutex_;
  std::condition_variable_any wake_;
  bool rung_ = false;
};

// False if `stop` was requested.
inline bool Sleep(std::chrono::nanoseconds time, const std::stop_token& stop) { return Wakeup().Sleep(time, stop); }

}  // namespace tine
