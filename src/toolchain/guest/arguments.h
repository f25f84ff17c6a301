// What a shared boot or a test has read of its arguments, and giving a test its own. The compiler's pass reports each
// use of main's argc and argv, and of the copies that SystemC and Verilator keep. See journal/branching.md.
#pragma once

#include <optional>

#include "toolchain/guest/private_memory.h"

namespace tine::guest {

// Before the boot's first constructor.
void NoteArgumentsFromNow();

// In a test, as it leaves the boot. If it differs in one that had been read, this changes nothing, and says how.
std::optional<PrivateString> TakeOwnArguments();

// After that: its +verilator+seed+, if Verilator had another in the boot.
std::optional<PrivateString> FindOwnVerilatorSeed();

bool BootAskedForVerilatorsSeed();

// In a test, after WatchSeed: from now on, each argument that it reads goes to NoteRead.
void ReportReadArguments();

}  // namespace tine::guest
