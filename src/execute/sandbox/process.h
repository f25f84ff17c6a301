#pragma once

#include <sys/types.h>

#include <chrono>
#include <functional>
#include <memory>

#include "base/error.h"
#include "base/fd.h"
#include "base/profile/phase_times.h"
#include "execute/sandbox/control.h"
#include "execute/sandbox/hand_over.h"

namespace tine {

// A process that runs the monitor. It is killed and reaped with this object, and dies if the node does.
class MonitorProcess {
 public:
  struct Files {
    const Fd& arena;
    const Fd& scratch;
    const Fd& image;
    const Fd& control;
  };
  // kUnavailable, among other reasons, if that would leave the node too few threads for its own work.
  static Result<std::unique_ptr<MonitorProcess>> Spawn(const Files& files, monitor::Control& control);
  ~MonitorProcess();

  // Gives the monitor its turn.
  void Ring();
  // Waits for the node's turn. An error says how the process ended.
  // Calls `meanwhile` at least every `period`.
  static constexpr std::chrono::milliseconds kLongestSleep{10};
  Result<> Wait(const std::function<void()>& meanwhile = [] {}, std::chrono::milliseconds period = kLongestSleep);

  // These are thread-safe.
  pid_t pid() const { return pid_; }
  void Kill() const;
  std::chrono::nanoseconds cpu_time() const;

  // What it has used since the last call. The sum is exact; the kernel's share is sampled at the host's clock ticks.
  ProcessorTime TakeProcessorTime();

 private:
  struct Pipe {
    static Result<Pipe> Make();
    Fd reader;
    Fd writer;
  };

  explicit MonitorProcess(monitor::Control& control) : control_(control) {}
  std::unexpected<Error> FailAsEnded() const;

  monitor::Control& control_;
  pid_t pid_ = 0;  // Not reaped before the destructor, so it cannot come to name another process.
  clockid_t cpu_clock_ = 0;
  std::chrono::nanoseconds cpu_taken_{};
  std::chrono::nanoseconds cpu_at_sample_{};
  ProcessorTime ticks_before_;  // Those that `kernel_share_` no longer looks at.
  double kernel_share_ = 0;
  Pipe orders_;  // We keep the reader too, so that ringing for a dead process raises no SIGPIPE.
  Fd reports_;
  Fd lifeline_;
  std::optional<HandOver> hand_over_;
  monitor::Listener listener_;  // If there is none.
};

}  // namespace tine
