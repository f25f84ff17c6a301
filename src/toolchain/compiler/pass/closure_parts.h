#pragma once

#include <llvm/IR/Module.h>

#include "toolchain/compiler/pass/number_uses.h"

namespace tine {

// An array of abi::ClosurePart: the members of a closure that could be handles, or say something of one. Null if there
// are none. `type` is as clang wrote it, and `move` is the constructor that moves it.
llvm::Constant* PartsOfClosure(llvm::Type* type, const llvm::Value& move, const NumberUses& uses, llvm::Module& module);

}  // namespace tine
