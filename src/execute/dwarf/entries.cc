#include "execute/dwarf/entries.h"

namespace tine {

std::vector<Dwarf_Die> UnitsOf(const DwarfFile& file) {
  std::vector<Dwarf_Die> units;
  Dwarf_Die entry;
  for (Dwarf_CU* unit = nullptr; dwarf_get_units(file.dwarf(), unit, &unit, nullptr, nullptr, &entry, nullptr) == 0;) {
    if (entry.addr != nullptr) units.push_back(entry);
  }
  return units;
}

std::vector<Dwarf_Die> ChildrenOf(Dwarf_Die entry) {
  std::vector<Dwarf_Die> children;
  Dwarf_Die child;
  for (int end = dwarf_child(&entry, &child); end == 0; end = dwarf_siblingof(&child, &child)) {
    children.push_back(child);
  }
  return children;
}

std::optional<std::uint64_t> NumberOf(Dwarf_Die entry, unsigned attribute) {
  Dwarf_Attribute found;
  Dwarf_Word number = 0;
  if (dwarf_formudata(dwarf_attr_integrate(&entry, attribute, &found), &number) != 0) return std::nullopt;
  return number;
}

std::optional<Dwarf_Die> ReferenceOf(Dwarf_Die entry, unsigned attribute) {
  Dwarf_Attribute found;
  Dwarf_Die target;
  if (dwarf_formref_die(dwarf_attr_integrate(&entry, attribute, &found), &target) == nullptr) return std::nullopt;
  return target;
}

}  // namespace tine
