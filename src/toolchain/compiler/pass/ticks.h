// Ticks make a hang a repeatable failure. No loop or recursion can go on for long without counting its work, in the way
// that abi/ticks.h describes.
#pragma once

#include <llvm/ADT/MapVector.h>
#include <llvm/IR/InstrTypes.h>
#include <llvm/IR/Module.h>
#include <llvm/IR/PassManager.h>

namespace tine {

// The instructions before which to count, and how many units of work.
using Charges = llvm::MapVector<llvm::Instruction*, llvm::Value*>;
using TickPlan = llvm::MapVector<llvm::Function*, Charges>;

// A loop whose length is known when it starts pays for up to kTurnsOfPiece turns at a time, and any other for each
// turn. So does each return from setjmp, each tail call that may be part of a cycle, and each function whose calls
// might multiply.
TickPlan PlanTicks(llvm::Module& module, llvm::FunctionAnalysisManager& analyses);

void AddTicks(llvm::Module& module, const TickPlan& plan);

// Whether it is the call that a tick makes when its slice has run out.
bool IsEndOfSlice(const llvm::CallBase& call);

// Whether it is a setjmp.
bool MayReturnAgain(const llvm::CallBase& call);

}  // namespace tine
