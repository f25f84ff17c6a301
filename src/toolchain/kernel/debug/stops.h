// Where the kernel stops for a debugger. Call these only if IsDebugged. None returns to the main loop, or changes
// anything that the command can see, so threads take the turns that they take without one.
#pragma once

#include "abi/command_debugging.h"
#include "toolchain/kernel/core/node.h"
#include "toolchain/kernel/process/process.h"

namespace tine::kernel {

using StopReason = abi::command::Stop::Why;

inline bool IsDebugged() { return (launch().options & abi::command::kIsDebugged) != 0; }

// Serves the debugger's requests until it lets the test go on.
void StopForDebugger(StopReason why, Thread& thread, std::uint64_t value = 0);

// These are for the running thread.
void NoteProgramLoaded();
void StopIfProcessIsNew();
// Before the first attempt at a system call. False if the debugger has sent the thread elsewhere.
bool StopIfItPrints();
// The same, before it takes a signal that ends its process.
bool StopBeforeDeath(int signal);
void StopBeforeHandler(int signal);
void StopAtEndOfProcess(int wait_status);
// Once an instruction that the kernel answers has been.
void StopIfSteppedAlone();

void StopAfterPause();
// If this process has no memory left to show, another one calls `end`, which must not return.
[[noreturn]] void StopAtEndOfTest(abi::command::Ending ending, void (*end)());

// What the engine asks while it runs the attached process's memory.
bool IsAttachedToThisSpace();
// Stops for a step that has ended, a watch or a breakpoint. True if the next instruction must be run by itself.
bool StopBeforeInstruction();

}  // namespace tine::kernel
