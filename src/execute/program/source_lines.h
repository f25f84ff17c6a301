#pragma once

#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "abi/layout.h"
#include "execute/program/elf_file.h"

namespace tine {

// Finds the source line of an instruction, from the program file alone. It reads nothing until it is first asked.
// Thread-safe. The file must outlive it.
//
// Nodes use it, on files that anybody may have made, and what it says is part of an answer. So it does without libdw,
// which can be made to take any amount of memory, and goes through the tables without keeping them.
class SourceLines {
 public:
  explicit SourceLines(const ElfFile& elf) : file_(elf) {}

  // It always needs .debug_line and .debug_line_str, and no other section but perhaps that one.
  static bool NeedsDebugStr(const ElfFile& elf);

  // "prog.cc:12".
  std::optional<std::string> Find(abi::Address address) const;

 private:
  // One source file's part of .debug_line, and the least range that holds all of its code.
  struct Unit {
    ByteView bytes;
    abi::Range code;
  };

  const ElfFile& file_;
  mutable std::once_flag listed_;
  mutable std::vector<Unit> units_;
};

}  // namespace tine
