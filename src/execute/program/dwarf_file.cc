#include "execute/program/dwarf_file.h"

#include <elfutils/libdw.h>
#include <libelf.h>

#include <algorithm>

namespace tine {
namespace {

// These would make libdw open a file of the host's, or inflate a section to any size.
bool IsUnsafeToRead(const ElfFile::Section& section) {
  return section.name.contains("debugaltlink") || section.name.contains("debug_sup") ||
         section.name.contains("zdebug") || (section.header.sh_flags & SHF_COMPRESSED) != 0;
}

}  // namespace

DwarfFile::DwarfFile(const ElfFile& file) {
  if (std::ranges::any_of(file.sections, IsUnsafeToRead)) return;
  [[maybe_unused]] static const unsigned version = elf_version(EV_CURRENT);
  // libelf writes to the image only to inflate a section.
  elf_ = elf_memory(const_cast<char*>(AsText(file.file).data()), file.file.size());
  if (elf_ != nullptr) dwarf_ = dwarf_begin_elf(elf_, DWARF_C_READ, nullptr);
}

DwarfFile::~DwarfFile() {
  dwarf_end(dwarf_);
  elf_end(elf_);
}

}  // namespace tine
