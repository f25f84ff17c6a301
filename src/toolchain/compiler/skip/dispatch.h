// A function of logic stays as it is, for when nothing is skipped. A copy of it is *cut* into chunks, which the runtime
// calls while they are awake. See abi/skipping.h.
#pragma once

#include "toolchain/compiler/skip/plan.h"

namespace tine::skip {

llvm::Function* CopyToCut(llvm::Function& ordinary);

// Whether it is such a copy, or a chunk of one.
bool IsCut(const llvm::Function& function);

// Once the copy has been planned, makes its chunks and their description, and lets the ordinary function turn to it.
void Dispatch(llvm::Function& ordinary, llvm::Function& cut, const std::vector<Segment>& segments, const Cells& cells);

}  // namespace tine::skip
