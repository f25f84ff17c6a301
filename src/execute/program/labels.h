// The places in a program's code whose whole address it holds, in data or in an instruction. Any number may look like
// such an address, and only the linker knows which are. So it lists them in the program, for the scan.
#pragma once

#include <string>
#include <vector>

#include "abi/layout.h"
#include "execute/program/elf_file.h"

namespace tine {

inline constexpr std::string_view kLabelsSection = ".tine.labels";

// From a program that was linked with --emit-relocs, a linker script that adds their list to it. That moves no code.
std::string ScriptForLabels(const ElfFile& with_relocations);

std::vector<abi::Address> LabelsOf(const ElfFile& program);

}  // namespace tine
