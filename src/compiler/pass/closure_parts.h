#pragma once

#include <llvm/IR/Module.h>

#include <vector>

#include "abi/closure_parts.h"

namespace tine {

// The members of a closure that could be handles, or say something of one. `type` is as clang wrote it.
std::vector<abi::ClosurePart> PartsOfClosure(llvm::Type* type, const llvm::Module& module);

}  // namespace tine
