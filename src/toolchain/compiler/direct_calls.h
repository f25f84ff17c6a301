// A `syscall` instruction reaches the guest runtime by a signal, which takes microseconds. Nearly all of the C
// library's follow `mov $NUMBER, %eax`. That becomes a jump to a detour, which does just what the signal would have.
// Likewise for its `cpuid`, which would trap, and which each test of a list runs 38 times as it starts.
#pragma once

#include <filesystem>

#include "base/error.h"
#include "execute/program/elf_file.h"
#include "execute/program/origins.h"

namespace tine {

// `elf` and `sections` are those of `program`, and `libc` is the archive's path. Calls that there is no room for still
// go by the signal.
Result<> LinkSystemCallsDirectly(const std::filesystem::path& program, const ElfFile& elf,
                                 std::span<const LinkedSection> sections, const std::string& libc);

}  // namespace tine
