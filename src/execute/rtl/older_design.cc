#include "execute/rtl/older_design.h"

#include <elfutils/libdw.h>

#include "execute/program/dwarf_file.h"
#include "execute/rtl/generated_code.h"

namespace tine {

std::set<std::string> ForcedNamesIn(const ElfFile& program) {
  std::set<std::string> names;
  const DwarfFile file(program);
  std::size_t length = 0;
  for (Dwarf_Off at = 0; const char* member = dwarf_getstring(file.dwarf(), at, &length); at += length + 1) {
    if (const std::optional<std::string> name = ForcedMemberOf(member).and_then(RtlNameOf)) names.insert(*name);
  }
  return names;
}

void ForgetGuesses(RtlModel& model, const std::set<std::string>& forced) {
  model.unconfirmed = "an earlier Tine only guessed at them";
  for (RtlVariable& signal : model.trace.signals) signal.packed.clear();
  for (RtlVariable& variable : model.held) {
    variable.packed.clear();
    for (RtlVariable::Dimension& dimension : variable.words) dimension.low.reset();
    const std::string parts = "." + variable.name + ".";
    variable.is_forced =
        std::ranges::any_of(forced, [&](const std::string& name) { return parts.contains("." + name + "."); });
    if (variable.is_forced) variable.kind = RtlVariable::Kind::kOther;
    if (variable.words.empty()) variable.name = NameOfPiece(variable.name);
  }
}

}  // namespace tine
