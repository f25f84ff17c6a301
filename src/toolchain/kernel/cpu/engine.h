#pragma once

#include "toolchain/kernel/cpu/switch.h"

namespace tine::kernel {

// Why the command's code has stopped. The registers are exactly as they are before the instruction at `rip`.
struct Stop {
  enum class Kind : std::uint8_t {
    kOutOfTicks,   // If they are not counted, it may come at any time, and must change nothing.
    kInstruction,  // That instruction is for the kernel.
    kFault,        // It has faulted.
  };
  Kind kind{};
  HostFault fault;
};

// Runs a thread of this process, and takes what it spends from `ticks_left`, which is not zero. Without that, ticks are
// not counted, and code is run where it lies if it can be.
Stop RunCommand(Registers& registers, std::uint64_t* ticks_left);

}  // namespace tine::kernel
