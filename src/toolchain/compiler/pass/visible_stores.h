#pragma once

#include <llvm/ADT/DenseMap.h>
#include <llvm/IR/Instructions.h>

namespace tine {

// Tells which instructions are stores, in the contract's sense, that another task could see.
//
// Every atomic change is a store, but for adding to an integer or subtracting from one. A local is out of sight unless
// its address escapes.
class VisibleStores {
 public:
  // The address that such a store writes to, or a vector of them. Null for any other instruction.
  llvm::Value* TargetOf(llvm::Instruction& instruction);

 private:
  llvm::DenseMap<const llvm::AllocaInst*, bool> escapes_;
};

// weak_ptr::lock raises a count by compare-and-exchange, and atomic<shared_ptr> so takes its lock. That is
// arithmetic, and must not be marked.
// Call this before inlining: it knows the function by name, and leaves a sign that survives optimisation.
void ExemptReferenceCounts(llvm::Function& function);

}  // namespace tine
