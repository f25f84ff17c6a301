// Sending signals, and deciding which thread takes which. A thread takes them only between calls and slices.
#pragma once

#include "toolchain/kernel/process/process.h"

namespace tine::kernel {

inline constexpr Address kDefault = 0;
inline constexpr Address kIgnore = 1;

std::string SignalName(int signal);

siginfo_t KernelSignal(int signal);
siginfo_t SignalFrom(const Process& sender, int signal, int code);

// To the process, or to that one of its threads. Signal 0 is not sent. False if too many are queued.
bool SendSignal(Process& process, const siginfo_t& info, Thread* thread = nullptr);
// False if it has no process.
bool SendToGroup(int group, const siginfo_t& info);
// For the running thread's last instruction. It cannot be blocked or ignored.
void RaiseFault(int signal, int code, Address address);

bool IsIgnored(const Process& process, int signal);

// Whether a thread that waits in a call has a signal to act on.
bool WakesForSignal(const Thread& thread);
// Acts on the running thread's signals that have no handler. True if its process has ended or stopped.
bool TakeUnhandledSignals(Thread& thread);
// The next one that has a handler, or zero.
int NextHandledSignal(const Thread& thread);
// One of those that is pending for the thread or its process, whatever its mask.
std::optional<siginfo_t> TakeSignal(Thread& thread, SignalSet among);
inline SignalSet PendingFor(const Thread& thread) { return thread.pending.set() | thread.process->pending.set(); }

// In signal_frames.cc. The first takes the signal, and the second is rt_sigreturn.
void StartHandler(Thread& thread, int signal);
CallResult ReturnFromHandler();
bool IsOnSignalStack(const Thread& thread);

// Gives the running thread that mask until its call has ended, unless `mask` is null.
Result<> SetMaskForCall(Address mask, std::uint64_t size);

}  // namespace tine::kernel
