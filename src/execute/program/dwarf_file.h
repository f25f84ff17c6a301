#pragma once

#include "execute/program/elf_file.h"

struct Dwarf;
struct Elf;

namespace tine {

// libdw's view of a program file, which never leads it to a file of the host's. The file must outlive it.
// Not thread-safe: libdw fills caches as it is asked.
class DwarfFile {
 public:
  explicit DwarfFile(const ElfFile& file);
  DwarfFile(const DwarfFile&) = delete;
  DwarfFile& operator=(const DwarfFile&) = delete;
  ~DwarfFile();

  // Each is null if the file has none, or none that is safe to read.
  Elf* elf() const { return elf_; }
  Dwarf* dwarf() const { return dwarf_; }

 private:
  Elf* elf_ = nullptr;
  Dwarf* dwarf_ = nullptr;
};

}  // namespace tine
