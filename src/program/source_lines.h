#pragma once

#include <mutex>
#include <optional>
#include <string>

#include "abi/layout.h"
#include "program/elf_file.h"

struct Dwarf;
struct Elf;

namespace tine {

// Finds the source line of an instruction, from the program file alone. It reads nothing until it is first asked.
// Thread-safe. The file must outlive it.
class SourceLines {
 public:
  explicit SourceLines(const ElfFile& elf) : file_(elf) {}
  ~SourceLines();

  // "prog.cc:12".
  std::optional<std::string> Find(abi::Address address) const;

 private:
  void Open() const;

  const ElfFile& file_;
  mutable std::mutex mutex_;  // libdw fills caches as it is asked.
  mutable Elf* elf_ = nullptr;
  mutable Dwarf* dwarf_ = nullptr;
};

}  // namespace tine
