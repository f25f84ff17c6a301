#pragma once

#include <mutex>
#include <optional>
#include <string>

#include "abi/layout.h"
#include "program/dwarf_file.h"

namespace tine {

// Finds the source line of an instruction, from the program file alone. It reads nothing until it is first asked.
// Thread-safe. The file must outlive it.
class SourceLines {
 public:
  explicit SourceLines(const ElfFile& elf) : file_(elf) {}

  // "prog.cc:12".
  std::optional<std::string> Find(abi::Address address) const;

 private:
  const ElfFile& file_;
  mutable std::mutex mutex_;
  mutable std::optional<DwarfFile> dwarf_;
};

}  // namespace tine
