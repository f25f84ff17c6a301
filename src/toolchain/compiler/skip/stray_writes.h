// Finds where code that is no chunk may write one signal through the address of another.
#pragma once

#include <llvm/ADT/DenseSet.h>
#include <llvm/IR/Instructions.h>

#include <vector>

namespace tine::skip {

// A store or a fill at some index from an array that is a member of a module.
struct IndexedWrite {
  llvm::GetElementPtrInst* member;
  llvm::Instruction* writer;
};

struct StrayWrites {
  bool may_be_anywhere = false;      // In the module. The member is no array, and yet is used as one.
  std::uint64_t overhang_bytes = 0;  // After the member, by a part-select.
  std::vector<IndexedWrite> indexed;
};

// Leaves out the writes that `chunks_own` make.
StrayWrites FindStrayWrites(llvm::GetElementPtrInst& member,
                            const llvm::DenseSet<const llvm::Instruction*>& chunks_own);

// Adds a check before the write.
void WakeAllIfOutside(const IndexedWrite& write);

}  // namespace tine::skip
