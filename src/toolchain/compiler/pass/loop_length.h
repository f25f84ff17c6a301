// How many times a loop will turn, where that is known when it starts.
#pragma once

#include <llvm/Analysis/LoopInfo.h>
#include <llvm/Analysis/ScalarEvolution.h>
#include <llvm/IR/Instructions.h>

#include <optional>
#include <utility>

namespace tine {

// Whether a loop has no call that might leave it, by throwing or ending the task, or that might lead to another loop.
bool CallsNothing(const llvm::Loop& loop);

// The rest are for a loop that calls nothing, and has a preheader.

// Whether it has no loop inside, and turns so few times that it is no worse than straight code.
bool IsShort(const llvm::Loop& loop, llvm::ScalarEvolution& evolution, const llvm::DominatorTree& dominators);

// It refers to instructions, which stay as blocks are split.
struct CountedLoop {
  // In 64 bits, the number of times that it will jump back. That is the largest number if it will miss its end.
  llvm::Value* turns;
  bool may_be_long;                  // Whether that can be more than a piece.
  llvm::Instruction* entry;          // The preheader's jump.
  llvm::BranchInst* test = nullptr;  // Null unless the loop ends at its jump back.
  llvm::Value* counter = nullptr;    // What that compares, which is `start` in the first turn and changes by `step`.
  llvm::Value* start = nullptr;
  llvm::Value* step = nullptr;
};

// Adds the code for those values to the preheader. Nothing, with nothing added, if only running the loop can tell.
std::optional<CountedLoop> ComputeTurns(const llvm::Loop& loop, llvm::ScalarEvolution& evolution,
                                        const llvm::DominatorTree& dominators);

// A timeout or a timer waits for no more turns than this.
inline constexpr std::uint64_t kTurnsOfPiece = 1 << 20;

// Puts a loop that has a `test` within another, which runs it a piece at a time. No turn gains an instruction. Returns
// a place that is passed before each piece, and the number of its jumps back. This spoils the function's analyses.
std::pair<llvm::Instruction*, llvm::Value*> CutIntoPieces(const CountedLoop& loop);

}  // namespace tine
