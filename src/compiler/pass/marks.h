// Marks record which bytes a task stored, even where the value did not change: after a store to A, the code stores as
// many 0xFF bytes to %gs:A, which is A + abi::kMarksOffset. It does so before the next call or branch, not at once.
#pragma once

#include <llvm/IR/Function.h>

namespace tine {

// Marks every store that another task could see. Atomic arithmetic is not a store; an exchange that succeeds is.
void AddMarks(llvm::Function& function);

// weak_ptr::lock raises a count by compare-and-exchange. That is arithmetic, and must not be marked.
// Call this before inlining: it knows the function by name, and leaves a sign that survives optimisation.
void ExemptReferenceCounts(llvm::Function& function);

}  // namespace tine
