// What only the linker knows about a program's code. Any number may look like an address, and a relocation says which
// are.
#pragma once

#include <vector>

#include "abi/layout.h"
#include "execute/program/elf_file.h"

namespace tine {

struct References {
  // From a program that was linked with --emit-relocs.
  static References In(const ElfFile& program);

  std::vector<abi::Address> labels;         // The places in the code whose whole address the program holds.
  std::vector<abi::Address> symbols;        // Of any type.
  std::vector<abi::Address> exported;       // Those of them that are not local.
  std::vector<abi::Range> only_code;        // See abi/only_code.h.
  std::vector<abi::Range> examined;         // Those of them that have abi::kListsExposedSignals.
  std::vector<abi::Range> with_own_shifts;  // Those of them in which an `asm` has `shld` or `shrd`.
};

}  // namespace tine
