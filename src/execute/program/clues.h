#pragma once

#include <span>

#include "execute/program/code_map.h"
#include "execute/program/elf_file.h"

namespace tine {

// In a program of rules 10, CodeClues::labels, in 32 bits each.
inline constexpr std::string_view kLabelsSection = ".tine.labels";

// All but CodeClues::base and labels. `entries` are functions too.
CodeClues CluesIn(const ElfFile& elf, std::span<const abi::Address> entries);

}  // namespace tine
