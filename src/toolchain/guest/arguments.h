// What a shared boot has read of its arguments, and giving a test its own. The compiler's pass reports each use of
// main's argc and argv, and of the copies that SystemC and Verilator keep. See journal/branching.md.
#pragma once

#include <cstdint>
#include <optional>

#include "toolchain/guest/private_memory.h"

namespace tine::guest {

// Before the boot's first constructor.
void NoteArgumentsFromNow();

// In a test, as it leaves the boot. If it differs in one that had been read, this changes nothing, and says how.
std::optional<PrivateString> TakeOwnArguments(std::uint64_t seed);

// After that: its +verilator+seed+, if Verilator had another in the boot.
std::optional<PrivateString> FindOwnVerilatorSeed();

bool BootAskedForVerilatorsSeed();

// Since the branch.
struct SeedReads {
  bool read_own = false;         // It may have read an argument that has its seed in it.
  bool asked_verilator = false;  // For the seed, whichever that is.
};
SeedReads SeedReadsOfTest();

}  // namespace tine::guest
