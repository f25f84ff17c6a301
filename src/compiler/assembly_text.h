// Counts ticks in assembly, by adding to its text before each jump backwards. docs/limits.md says what is left out.
#pragma once

#include <llvm/ADT/StringRef.h>

#include <optional>
#include <string>

namespace tine {

// By an extended regular expression, in any case.
bool Matches(llvm::StringRef text, const std::string& pattern);

// For an `asm` in AT&T's syntax. `is_inline` if it is inside a C++ function.
std::string WithTicks(llvm::StringRef text, bool is_inline);

// For a file that has been preprocessed. Its lines keep their numbers. Nothing, if it gets no tick.
std::optional<std::string> FileWithTicks(llvm::StringRef file);

}  // namespace tine
