#pragma once

#include <optional>

#include "execute/sandbox/fault.h"

namespace tine {

// If the fault is a trapped instruction that has one fixed answer, puts that in its registers, steps past it, and
// returns the order that resumes the program.
std::optional<monitor::Order> Emulate(const Program& program, abi::Address thread_pointer, Fault& fault);

}  // namespace tine
