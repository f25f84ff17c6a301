// Counts ticks in assembly, by adding to its text before each jump backwards. docs/limits.md says what is left out.
#pragma once

#include <llvm/ADT/StringRef.h>

#include <set>
#include <string>

namespace tine {

// By an extended regular expression, in any case.
bool Matches(llvm::StringRef text, const std::string& pattern);

// For an `asm` in AT&T's syntax. `is_inline` if it is inside a C++ function. The caller must see that nothing takes the
// address of one of its LabelsOfCode.
std::string WithTicks(llvm::StringRef text, bool is_inline);

// Those with names, outside sections of data.
std::set<std::string> LabelsOfCode(llvm::StringRef assembly);

// Has each label that it names for more than to define it, give its type or go straight there. To export one
// takes it, since another file may read its bytes.
std::set<std::string> NamesTaken(llvm::StringRef assembly);

}  // namespace tine
