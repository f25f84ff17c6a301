// Ticks make a hang a repeatable failure. No execution can go on for ever without passing a tick, which decrements
// __tine_ticks_left and, if that made it negative, calls __tine_out_of_ticks. (Endless recursion overflows the stack.)
#pragma once

#include <llvm/ADT/MapVector.h>
#include <llvm/IR/Module.h>
#include <llvm/IR/PassManager.h>

namespace tine {

// For each function, the instructions before which to tick.
using TickPlan = llvm::MapVector<llvm::Function*, llvm::SmallVector<llvm::Instruction*>>;

// Plans a tick for each turn of a loop that is not provably finite, each return from setjmp, and each tail call that
// may be part of a cycle.
TickPlan PlanTicks(llvm::Module& module, llvm::FunctionAnalysisManager& analyses);

void AddTicks(llvm::Module& module, const TickPlan& plan);

}  // namespace tine
