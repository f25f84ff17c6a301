// A *handle* is a pointer to a whole module, such as a model's `rootp`. Code that only names members through one is
// seen by exposure.h. This finds the rest, such as a memcpy of the module.
#pragma once

#include <llvm/IR/Module.h>

#include <vector>

#include "abi/skipping.h"
#include "toolchain/compiler/skip/modules.h"

namespace tine::skip {

// False if a handle goes where it cannot be followed. Adds the signals that Verilator lists for VPI by their offsets.
bool FollowHandles(llvm::Module& module, Modules& modules, std::vector<abi::skip::Exposed>& exposed);

// These need no debug information. A class of the user's may pass for a module, which does no harm.
llvm::StringRef ClassNameOf(const llvm::Type& type);
bool MayBeModule(const llvm::Type& type);
bool IsNamelessGroup(const llvm::Type& type);

}  // namespace tine::skip
