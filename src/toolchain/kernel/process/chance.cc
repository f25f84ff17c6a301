#include "toolchain/kernel/process/chance.h"

#include <algorithm>
#include <array>
#include <set>

#include "toolchain/kernel/process/process.h"
#include "toolchain/kernel/process/simulators.h"

namespace tine::kernel {
namespace {

// Of the processes that have met chance, and have driven no other.
std::set<int>& Witnesses() {
  static std::set<int> ids;
  return ids;
}

// A version may follow its name.
bool IsInterpreter(std::string_view program) {
  constexpr std::array<std::string_view, 8> kNames = {"python", "pypy",   "perl", "ruby",
                                                      "node",   "nodejs", "java", "lua"};
  return std::ranges::count(kNames, program.substr(0, program.find_first_of("0123456789"))) > 0 ||
         program.starts_with("platform-python");
}

}  // namespace

void NoteChance() {
  const Process& process = ThisProcess();
  if (!process.is_driver && process.program && !IsInterpreter(process.program->name)) Witnesses().insert(process.id);
}

void NoteDriver() {
  Witnesses().erase(ThisProcess().id);
  if (Process* const parent = ThisProcess().parent) {
    parent->is_driver = true;
    Witnesses().erase(parent->id);
  }
}

bool HasMetChance() { return HasCocotbSeededItself() || (!Witnesses().empty() && !HasRunSimulator()); }

}  // namespace tine::kernel
