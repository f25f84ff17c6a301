#pragma once

#include <chrono>
#include <utility>

#include "base/checkpointed.h"
#include "execute/sandbox/sandbox.h"

namespace tine {

// Measures the processor time that a task uses between two of its readings. See abi::Call::kTakeProcessorTime.
class ProcessorClock {
 public:
  explicit ProcessorClock(const Sandbox& sandbox) : sandbox_(sandbox) {}

  // Since the last Take. Zero before the first.
  std::chrono::nanoseconds Untaken() const { return has_started_ ? sandbox_.cpu_time() - zero_ : zero_; }

  std::chrono::nanoseconds Take() {
    const std::chrono::nanoseconds used = Untaken();
    zero_ = std::exchange(has_started_, true) ? zero_ + used : sandbox_.cpu_time();
    return used;
  }

  // For time that the sandbox has spent on other tasks.
  void LeaveOut(std::chrono::nanoseconds time) {
    if (has_started_) zero_ += time;
  }

  void BeforeCheckpoint() { untaken_at_checkpoint_ = Untaken(); }

 private:
  bool RestoreRest(CheckpointReader& /*reader*/) {
    if (has_started_) zero_ = sandbox_.cpu_time() - untaken_at_checkpoint_;
    return untaken_at_checkpoint_.count() >= 0;
  }

  const Sandbox& sandbox_;
  bool has_started_ = false;
  std::chrono::nanoseconds zero_{};  // By the sandbox's clock.
  std::chrono::nanoseconds untaken_at_checkpoint_{};
  TINE_CHECKPOINTED((has_started_, untaken_at_checkpoint_), (sandbox_, zero_))
};

}  // namespace tine
