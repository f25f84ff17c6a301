// Signals that a task sends itself, or has from its timers. system_call.cc says when they are delivered.
#pragma once

#include <csignal>
#include <cstdint>

#include "abi/layout.h"

namespace tine::guest {

using SignalSet = std::uint64_t;
constexpr SignalSet SetOf(int signal) { return 1ULL << (signal - 1); }

// Makes it pending. If it is so already, and is not one that queues, a timer's overruns are added to that one.
void SendSignal(const siginfo_t& signal);
// Those that would now run a handler or end the task.
SignalSet LiveSignals();
SignalSet PendingSignals();
// Returns the former mask.
SignalSet SetBlockedSignals(SignalSet blocked);
// Takes the lowest of these that is pending, as there must be one.
siginfo_t TakeSignal(SignalSet among);
// Acts on all that are pending and not blocked. Returns whether each handler that ran has SA_RESTART.
bool DeliverSignals();
// The handler of SIGABRT. It is run as by abort, even if that is blocked.
bool HasAbortHandler();
void RunAbortHandler();

// No signal is delivered while this lives.
class HeldSignals {
 public:
  HeldSignals() : former_(SetBlockedSignals(~SignalSet{0})) {}
  ~HeldSignals() { SetBlockedSignals(former_); }
  HeldSignals(const HeldSignals&) = delete;
  HeldSignals& operator=(const HeldSignals&) = delete;

 private:
  const SignalSet former_;
};

// As after fork(2): handlers and the mask stay.
void ForgetPendingSignals();
// Where a handler last ran on a sigaltstack that the parent can see, unless the task has changed that memory since.
// Stores to dead frames are not to be merged.
abi::Range UsedSignalStack();

}  // namespace tine::guest
