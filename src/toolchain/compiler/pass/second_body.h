#pragma once

#include <llvm/IR/Instructions.h>

namespace tine {

// Copies all the blocks of a function that `entrances` lead to. Each has one predecessor and no phi. `connect` is given
// their copies, and must add a branch to each. Both bodies then share one frame and all values, and nothing leads back
// from the second. A line's breakpoint is found in both.
void AddSecondBody(llvm::ArrayRef<llvm::BasicBlock*> entrances,
                   llvm::function_ref<void(llvm::ArrayRef<llvm::BasicBlock*>)> connect);

// Whether all of it means the same when it is there twice.
bool CanHaveSecondBody(const llvm::Function& function);

}  // namespace tine
