// Reads the samples of earlier runs. See abi/activity.h.
#pragma once

#include <llvm/ADT/StringRef.h>

#include <unordered_map>

#include "toolchain/compiler/skip/grouping.h"

namespace tine::skip {

// By the key of a word that changed.
using MeasuredActivity = std::unordered_map<std::uint64_t, Activity>;

// From a few of the files under the folder, each for a share of the bits. Whatever is missing or damaged is left out.
MeasuredActivity ReadActivityUnder(llvm::StringRef folder);

// For abi::activity::Signal::key.
std::uint64_t KeyOfSignal(llvm::StringRef table_class, llvm::StringRef instance, llvm::StringRef member);

}  // namespace tine::skip
