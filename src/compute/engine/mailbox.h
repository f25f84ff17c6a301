#pragma once

#include <chrono>
#include <condition_variable>
#include <mutex>
#include <optional>
#include <stop_token>

namespace tine::engine {

// A value that some threads wait for and another supplies. The first one posted stays until Clear.
template <class T>
class Mailbox {
 public:
  void Post(T value) {
    {
      const std::lock_guard lock(mutex_);
      if (!value_) value_ = std::move(value);
    }
    posted_.notify_all();
  }

  // Nothing, if stopped first.
  std::optional<T> Wait(const std::stop_token& stop) {
    std::unique_lock lock(mutex_);
    posted_.wait(lock, stop, [&] { return value_.has_value(); });
    return value_;
  }

  std::optional<T> WaitFor(const std::stop_token& stop, std::chrono::nanoseconds limit) {
    std::unique_lock lock(mutex_);
    posted_.wait_for(lock, stop, limit, [&] { return value_.has_value(); });
    return value_;
  }

  void Clear() {
    const std::lock_guard lock(mutex_);
    value_.reset();
  }

 private:
  std::mutex mutex_;
  std::condition_variable_any posted_;
  std::optional<T> value_;
};

}  // namespace tine::engine
