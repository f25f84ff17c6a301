// Walking DWARF's tree of entries.
#pragma once

#include <dwarf.h>
#include <elfutils/libdw.h>

#include <cstdint>
#include <optional>
#include <vector>

#include "execute/program/dwarf_file.h"

namespace tine {

std::vector<Dwarf_Die> UnitsOf(const DwarfFile& file);
std::vector<Dwarf_Die> ChildrenOf(Dwarf_Die entry);
// These also look in the declaration that the entry completes.
std::optional<std::uint64_t> NumberOf(Dwarf_Die entry, unsigned attribute);
std::optional<Dwarf_Die> ReferenceOf(Dwarf_Die entry, unsigned attribute);

}  // namespace tine
