// A seed that only names what a simulator wrote has not reached it, however a script spells that.
#pragma once

#include <optional>
#include <span>
#include <string>

#include "toolchain/kernel/files/inode.h"

namespace tine::kernel {

// All of these do nothing without abi::command::kHasSeedInWords.
// The arguments or the variables of a program that is being started.
void NoteSeededWords(std::span<const std::string> texts);
// A file or a folder that only receives a simulator's output, under the name that it has now and any that it has later.
void NoteOutputOfSimulator(const InodePointer& inode);

// One of those names, if every word that had the seed was one.
std::optional<std::string> OnlyUseOfSeed();
// Whether every word that had it was one, or a plusarg.
bool IsSeedOnlyInPlusargs();

}  // namespace tine::kernel
