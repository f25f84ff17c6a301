#pragma once

#include <optional>
#include <string>
#include <vector>

#include "abi/layout.h"
#include "execute/program/elf_file.h"

namespace tine {

struct Symbol {
  std::string name;  // Demangled.
  std::uint64_t offset = 0;
  bool function_local_static = false;  // Such a variable, or its guard.

  // "table+24".
  std::string ToString() const { return offset == 0 ? name : name + "+" + std::to_string(offset); }
};

// Finds the variable or function at an address. Immutable. The file must outlive it.
class SymbolTable {
 public:
  explicit SymbolTable(const ElfFile& elf);

  std::optional<Symbol> Find(abi::Address address) const;

 private:
  std::vector<ElfFile::Symbol> symbols_;  // In address order, one for each address.
};

// A symbol's name as the source spells it. It is Printable.
std::string Demangle(std::string_view name);

// Text from a program file, made fit for a one-line message: ASCII, and not too long.
std::string Printable(std::string_view text);

}  // namespace tine
