// What debug information says of a program's global and static variables.
#pragma once

#include <string_view>
#include <vector>

#include "abi/layout.h"
#include "execute/dwarf/type.h"
#include "execute/program/dwarf_file.h"

namespace tine {

struct Variable {
  enum class Storage : std::uint8_t {
    kPlain,        // Its bytes are at `address`.
    kTransformed,  // The optimiser keeps something else there, from which its value follows.
    kElsewhere,    // It was optimised away or split up, or is thread_local.
  };
  Storage storage;
  abi::Address address;
  std::optional<Type> type;
  bool has_plain_name;  // It is in no function, class or named namespace.
};

// All the definitions with this unqualified name, but for the automatic variables of functions.
std::vector<Variable> VariablesNamed(const DwarfFile& file, std::string_view name);

}  // namespace tine
