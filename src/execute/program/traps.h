// The list, in a program file, of the instructions that must trap. The link makes it (link_scan.h), and a node only
// obeys it, so a saved run's code stays as it was whatever later links learn. See docs/formats/program.md.
#pragma once

#include <span>
#include <string>

#include "abi/layout.h"
#include "execute/program/elf_file.h"

namespace tine {

inline constexpr std::string_view kTrapsSection = ".tine.traps";

// A linker script that adds the list to the program. That moves no code. The ranges are in order.
Result<std::string> ScriptForTraps(std::span<const abi::Range> traps);

// Fills the listed bytes of a segment, which begins at `base`, with kTrapByte.
Result<> ApplyTraps(const ElfFile::Section& list, abi::Address base, MutableByteView code);

}  // namespace tine
