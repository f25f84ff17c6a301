// Signals that a task sends itself, or has from its timers. A handler runs as a system call returns, or at a tick.
#pragma once

#include <csignal>
#include <cstdint>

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

// As after fork(2): handlers and the mask stay.
void ForgetPendingSignals();

}  // namespace tine::guest
