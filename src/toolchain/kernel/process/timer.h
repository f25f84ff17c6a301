#pragma once

#include <functional>
#include "toolchain/kernel/core/clock.h"

namespace tine::kernel {

// Calls a function when a clock reaches a time, and then at intervals. While any is set, no thread is alone.
class Timer {
 public:
  // How many times it has expired since the last call.
  using OnExpiry = std::function<void(std::uint64_t count)>;
  struct Setting {
    Nanoseconds left = 0;  // Zero if it is not set.
    Nanoseconds interval = 0;
  };

  // `clock` must outlive it.
  explicit Timer(OnExpiry on_expiry, const Nanoseconds& clock = test_clock.now)
      : on_expiry_(std::move(on_expiry)), clock_(clock) {}
  ~Timer() { Set({}); }
  Timer(const Timer&) = delete;

  bool GoesBy(const Nanoseconds& clock) const { return &clock == &clock_; }
  Setting Get() const;
  // Returns the old setting.
  Setting Set(Setting setting);

  static bool AnyIsSet();
  // Of those that go by the test's clock.
  static Nanoseconds NextExpiry();
  static void FireThoseDue();

 private:
  const OnExpiry on_expiry_;
  const Nanoseconds& clock_;
  Nanoseconds expiry_ = kNever;
  Nanoseconds interval_ = 0;
};

}  // namespace tine::kernel
