// Marks record which bytes a task stored, even where the value did not change: after a store to A, the code stores as
// many 0xFF bytes to %gs:A, which is A + abi::kMarksOffset. It does so before the next call or branch, not at once.
#pragma once

#include <llvm/IR/Function.h>

namespace tine {

// Marks each of its VisibleStores.
void AddMarks(llvm::Function& function);

// Whether AddMarks made it, to store or prefetch marks.
bool IsMark(const llvm::Instruction& instruction);

}  // namespace tine
