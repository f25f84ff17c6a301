// A paused task's registers, as gdb numbers and encodes them.
#pragma once

#include "tools/debug/debuggee.h"

namespace tine {

// The target description: those of x86-64-v3, whatever more the host has.
std::string DescribeRegisters();

// All of them, in that order.
Bytes ReadRegisters(const Debuggee& debuggee);
// A write to one that a task cannot change is ignored.
void WriteRegister(const Debuggee& debuggee, std::size_t number, ByteView value);

}  // namespace tine
