// Finds, at the link, the instructions that must trap. Tine changes only the functions that it compiled without data,
// and the code of trusted files, which CodeMap tells from their tables. All else is foreign. It is decoded from every
// symbol, relocation and branch, and is refused if anything there must trap. See journal/code-and-data.md.
#pragma once

#include <span>
#include <vector>

#include "execute/program/elf_file.h"
#include "execute/program/origins.h"

namespace tine {

// In order. The program was linked with --emit-relocs. kBadInput names each file that is refused.
Result<std::vector<abi::Range>> FindTrapsAtLink(const ElfFile& program, std::span<const LinkedSection> sections,
                                                std::span<const abi::Range> trusted);

}  // namespace tine
