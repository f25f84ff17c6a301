// Entering the command's code, and coming back.
#pragma once

#include <csignal>
#include "toolchain/kernel/cpu/registers.h"

namespace tine::kernel {

// What translated code reaches through %gs.
struct Cpu {
  std::uint64_t saved_rax = 0;
  std::uint64_t saved_rcx = 0;  // Or whichever register an instruction has borrowed.
  std::uint64_t ticks_left = 0;
  std::uint64_t exit = 0;    // Where in the cache the record of the last exit is.
  std::uint64_t target = 0;  // Of an indirect branch that has left the cache; or the code that is being entered.
  Registers* registers = nullptr;
  Address kernel_stack = 0;
  Address saved_rsp = 0;
  std::array<Address, 1 << 16> landing_pads{};  // By a hash of an indirect branch's target.
};
PER_PROCESS extern Cpu cpu;  // NOLINT(bugprone-dynamic-static-initializers): it is constinit.

// A signal of the host's that the command's own instruction raised; or kInterruptSignal, for a pause.
struct HostFault {
  int signal = 0;  // Zero if there was none.
  int code = 0;
  Address address = 0;
  bool is_write = false;
};

// Once, in the first process.
void PrepareHostProcess();

// In every process, since a fork does not keep it.
void TrapEveryCall();

// Runs the host's code at `code` with those registers, until it jumps to LeaveCommand or faults. Only after a fault is
// `rip` set, and then it is the host's.
HostFault EnterCommand(Registers& registers, Address code);
void LeaveCommand();

// Abandons the kernel's stack, without running any destructor.
[[noreturn]] void RestartStack(void (*function)());

}  // namespace tine::kernel
