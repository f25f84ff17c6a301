#include "program/source_lines.h"

#include <elfutils/libdw.h>
#include <libelf.h>

#include <algorithm>
#include <filesystem>

#include "program/symbols.h"

namespace tine {
namespace {

// These would make libdw open a file of the host's, or inflate a section to any size.
bool IsUnsafeToRead(const ElfFile::Section& section) {
  return section.name.contains("debugaltlink") || section.name.contains("debug_sup") ||
         section.name.contains("zdebug") || (section.header.sh_flags & SHF_COMPRESSED) != 0;
}

std::optional<std::string> FindInUnit(Dwarf_Die& unit, abi::Address address) {
  Dwarf_Line* line = dwarf_getsrc_die(&unit, address);
  const char* path = dwarf_linesrc(line, nullptr, nullptr);
  int number = 0;
  if (path == nullptr || dwarf_lineno(line, &number) != 0 || number == 0) return std::nullopt;
  return fmt::format("{}:{}", Printable(std::filesystem::path(path).filename().native()), number);
}

}  // namespace

SourceLines::~SourceLines() {
  dwarf_end(dwarf_);
  elf_end(elf_);
}

void SourceLines::Open() const {
  if (std::ranges::any_of(file_.sections, IsUnsafeToRead)) return;
  [[maybe_unused]] static const unsigned version = elf_version(EV_CURRENT);
  // libelf writes to the image only to inflate a section.
  elf_ = elf_memory(const_cast<char*>(AsText(file_.file).data()), file_.file.size());
  if (elf_ != nullptr) dwarf_ = dwarf_begin_elf(elf_, DWARF_C_READ, nullptr);
}

std::optional<std::string> SourceLines::Find(abi::Address address) const {
  const std::lock_guard lock(mutex_);
  if (elf_ == nullptr) Open();
  if (dwarf_ == nullptr) return std::nullopt;
  // Unit by unit, since clang writes no index of addresses. Asking for a unit's split half would open a .dwo file.
  Dwarf_Die die;
  for (Dwarf_CU* unit = nullptr; dwarf_get_units(dwarf_, unit, &unit, nullptr, nullptr, &die, nullptr) == 0;) {
    if (die.addr != nullptr && dwarf_haspc(&die, address) == 1) return FindInUnit(die, address);
  }
  return std::nullopt;
}

}  // namespace tine
