#include "execute/dwarf/variables.h"

#include "execute/dwarf/entries.h"

namespace tine {
namespace {

using enum Variable::Storage;

Variable Describe(Dwarf_Die entry, bool has_plain_name) {
  Variable variable = {kElsewhere, 0, Type::Of(entry), has_plain_name};
  Dwarf_Attribute location, indexed;
  Dwarf_Op* first = nullptr;
  std::size_t count = 0;
  if (dwarf_getlocation(dwarf_attr(&entry, DW_AT_location, &location), &first, &count) != 0 || count == 0) {
    return variable;
  }
  Dwarf_Addr address = first->atom == DW_OP_addr ? first->number : 0;
  if (first->atom == DW_OP_addrx && dwarf_getlocation_attr(&location, first, &indexed) == 0) {
    dwarf_formaddr(&indexed, &address);
  }
  if (address != 0) variable.storage = count == 1 ? kPlain : kTransformed;
  variable.address = address;
  return variable;
}

}  // namespace

std::vector<Variable> VariablesNamed(const DwarfFile& file, std::string_view name) {
  struct Scope {
    Dwarf_Die entry;
    bool is_global;
    bool is_in_function;
  };
  std::vector<Scope> scopes;
  for (const Dwarf_Die& unit : UnitsOf(file)) scopes.push_back({unit, true, false});
  std::vector<Variable> variables;
  while (!scopes.empty()) {
    const Scope scope = scopes.back();
    scopes.pop_back();
    for (Dwarf_Die entry : ChildrenOf(scope.entry)) {
      const int tag = dwarf_tag(&entry);
      const char* its_name = dwarf_diename(&entry);
      if (tag == DW_TAG_namespace) scopes.push_back({entry, scope.is_global && its_name == nullptr, false});
      if (tag == DW_TAG_subprogram || tag == DW_TAG_lexical_block) scopes.push_back({entry, false, true});
      if (tag != DW_TAG_variable || its_name == nullptr || its_name != name.substr(0, name.find('<'))) continue;
      if (dwarf_hasattr(&entry, DW_AT_declaration) != 0) continue;
      // A static member is defined at the top, and refers to its declaration.
      const Variable variable = Describe(entry, scope.is_global && dwarf_hasattr(&entry, DW_AT_specification) == 0);
      if (!scope.is_in_function || variable.storage != kElsewhere) variables.push_back(variable);
    }
  }
  return variables;
}

}  // namespace tine
