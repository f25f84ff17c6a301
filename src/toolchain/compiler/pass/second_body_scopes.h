// The debug information of a second body. gdb sets a breakpoint at only one address in each scope or inlined call, so
// that body needs its own of both.
#pragma once

#include <llvm/IR/BasicBlock.h>
#include <llvm/IR/DebugProgramInstruction.h>

namespace tine {

// Before copying. A new inlined call knows nothing of the old one's variables, so this says again, at the start of each
// entrance, what they hold. Returns the new records, which only the copy needs.
llvm::SmallVector<llvm::DbgRecord*> RestateInlinedVariables(llvm::ArrayRef<llvm::BasicBlock*> entrances);

void GiveOwnScopes(llvm::ArrayRef<llvm::BasicBlock*> copies);

}  // namespace tine
