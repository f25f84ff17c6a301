// Makes a function of a chunk.
#pragma once

#include <llvm/ADT/DenseMap.h>

#include "toolchain/compiler/skip/plan.h"

namespace tine::skip {

// Variables that lie side by side.
struct Frame {
  llvm::DenseMap<llvm::AllocaInst*, std::uint64_t> offsets;
  std::uint64_t size_bytes = 0;
};

// The variables that more than one piece of the function uses.
struct SharedLocals {
  Frame kept;     // With the runtime, since a sleeping chunk's results are needed again.
  Frame passing;  // On its stack. No chunk that uses one of these goes to sleep.
};

// Moves the chunk's blocks to `uint32_t NAME.chunk.N(module, kept, passing)`, which returns its abi::skip::Events. Its
// lines, and its name for a debugger, are those of `whole`.
llvm::Function* Outline(llvm::Function& whole, const Chunk& chunk, std::size_t number, const Cells& cells,
                        const SharedLocals& shared);

// Whether it is such a function.
bool IsChunk(const llvm::Function& function);

}  // namespace tine::skip
