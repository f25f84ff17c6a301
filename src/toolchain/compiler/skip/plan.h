// Decides the chunks of one function.
#pragma once

#include <vector>

#include "toolchain/compiler/skip/activity.h"
#include "toolchain/compiler/skip/effects.h"

namespace tine::skip {

struct Step {
  Statement statement;
  Effects effects;
};
using Chunk = std::vector<Step>;

// About how many instructions it runs.
std::uint64_t WeightOf(const Chunk& chunk);

// A statement that only calls another function of logic.
struct Call {
  Blocks blocks;
  llvm::Function* callee;
  abi::skip::Scope module;
};

// Statements that follow one another, and have been taken out of their function. Either all are calls, or none.
struct Segment {
  llvm::BasicBlock* gap;  // An empty block in their place.
  bool follows_last;      // It is reached just after the segment before it, and only so.
  std::vector<Call> calls;
  std::vector<Statement> statements;
  std::vector<Chunk> chunks;  // The same, in an order that gives the same result.
};

// Moves each segment's statements into its chunks.
void PlanChunks(std::vector<Segment>& segments, Helpers& helpers, Cells& cells, ActivityProfile& profile);

}  // namespace tine::skip
