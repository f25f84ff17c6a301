#include "program/source_lines.h"

#include <elfutils/libdw.h>

#include <filesystem>

#include "program/symbols.h"

namespace tine {
namespace {

std::optional<std::string> FindInUnit(Dwarf_Die& unit, abi::Address address) {
  Dwarf_Line* line = dwarf_getsrc_die(&unit, address);
  const char* path = dwarf_linesrc(line, nullptr, nullptr);
  int number = 0;
  if (path == nullptr || dwarf_lineno(line, &number) != 0 || number == 0) return std::nullopt;
  return fmt::format("{}:{}", Printable(std::filesystem::path(path).filename().native()), number);
}

}  // namespace

std::optional<std::string> SourceLines::Find(abi::Address address) const {
  const std::lock_guard lock(mutex_);
  if (!dwarf_) dwarf_.emplace(file_);
  // Unit by unit, since clang writes no index of addresses. Asking for a unit's split half would open a .dwo file.
  Dwarf_Die die;
  for (Dwarf_CU* unit = nullptr; dwarf_get_units(dwarf_->dwarf(), unit, &unit, nullptr, nullptr, &die, nullptr) == 0;) {
    if (die.addr != nullptr && dwarf_haspc(&die, address) == 1) return FindInUnit(die, address);
  }
  return std::nullopt;
}

}  // namespace tine
