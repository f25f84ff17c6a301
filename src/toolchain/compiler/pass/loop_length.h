// How many times a loop will turn, where that is known when it starts.
#pragma once

#include <llvm/Analysis/LoopInfo.h>
#include <llvm/Analysis/ScalarEvolution.h>

namespace tine {

// Whether a loop has no call that might leave it, by throwing or ending the task, or that might lead to another loop.
bool CallsNothing(const llvm::Loop& loop);

// The rest are for a loop that calls nothing, and has a preheader.

// Whether it has no loop inside, and turns so few times that it is no worse than straight code.
bool IsShort(const llvm::Loop& loop, llvm::ScalarEvolution& evolution, const llvm::DominatorTree& dominators);

// Adds code to the preheader that gives, in 64 bits, the number of times that the loop will jump back. That is the
// largest number if the loop will miss its end. Null, with nothing added, if only running it can tell.
llvm::Value* ComputeTurns(const llvm::Loop& loop, llvm::ScalarEvolution& evolution,
                          const llvm::DominatorTree& dominators);

}  // namespace tine
