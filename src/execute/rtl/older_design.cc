#include "execute/rtl/older_design.h"

#include <elfutils/libdw.h>

#include "execute/program/dwarf_file.h"
#include "execute/rtl/generated_code.h"

namespace tine {
namespace {

// As ".dut.count": the name within its class, which may stand for any instance.
std::set<std::string> EndsOfForcedNames(const ElfFile& program) {
  std::set<std::string> ends;
  const DwarfFile file(program);
  std::size_t length = 0;
  for (Dwarf_Off at = 0; const char* member = dwarf_getstring(file.dwarf(), at, &length); at += length + 1) {
    if (const std::optional<std::string> name = ForcedMemberOf(member).and_then(RtlNameOf)) ends.insert("." + *name);
  }
  return ends;
}

}  // namespace

void ForgetGuesses(RtlModel& model, const ElfFile& program) {
  model.unconfirmed = "an earlier Tine only guessed at them";
  const std::set<std::string> forced = EndsOfForcedNames(program);
  for (RtlVariable& signal : model.trace.signals) signal.packed.clear();
  for (RtlVariable& variable : model.held) {
    variable.packed.clear();
    for (RtlVariable::Dimension& dimension : variable.words) dimension.low.reset();
    variable.is_forced = std::ranges::any_of(forced, [&](const std::string& end) {
      return variable.name.ends_with(end) || variable.name.contains(end + ".");
    });
    if (variable.is_forced) variable.kind = RtlVariable::Kind::kOther;
    if (variable.words.empty()) variable.name = NameOfPiece(variable.name);
  }
}

}  // namespace tine
