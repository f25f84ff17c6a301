#pragma once

#include <optional>

#include "execute/program/instruction.h"
#include "execute/program/program.h"
#include "execute/sandbox/control.h"
#include "execute/sandbox/stop.h"

namespace tine {

// A processor exception in a sandbox, as the monitor told it.
struct Fault {
  int signal = 0;
  abi::Address address = 0;
  monitor::Registers registers{};
};

AddressRegisters ForAddresses(const monitor::Registers& registers, abi::Address thread_pointer);

// If the fault is one of the scan's traps, the instruction that it stands for.
std::optional<Instruction> TrappedInstruction(const Program& program, const Fault& fault);

// What the fault means for the task: a PageFault or a Crash. An error if the host is to blame.
Result<Stop> Diagnose(const Program& program, const Fault& fault);

}  // namespace tine
