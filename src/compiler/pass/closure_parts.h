#pragma once

#include <llvm/IR/Module.h>

namespace tine {

// An array of abi::ClosurePart: the members of a closure that could be handles, or say something of one. Null if there
// are none. `type` is as clang wrote it.
llvm::Constant* PartsOfClosure(llvm::Type* type, llvm::Module& module);

// If it is a copy constructor, tells the closures of all files which members it counts.
void DefineCountedMembers(llvm::Function& function);

}  // namespace tine
