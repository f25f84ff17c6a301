// What the runtime must know of a closure's captures, to tell who owns what: see guest/closures.h.
#pragma once

#include <llvm/IR/Function.h>
#include <llvm/IR/InstrTypes.h>

#include "toolchain/compiler/pass/number_uses.h"

namespace tine {

// These read code as clang wrote it, so call them before the optimiser.

// Makes the constructor of a kept closure show what its move did to the source, and say what members it has, and which
// of its bytes its destructor cannot read.
void ReportClosure(llvm::Function& function, const NumberUses& numbers);

// Says the same of each move constructor and destructor that is not inline, for the closures of other files. Call it
// first.
void ExportUses(llvm::Module& module);

// Makes code that gives a member's value away and resets the object, as `release()` does, say what it resets.
// So does an `optional` that destroys its value.
void ReportReleases(llvm::Function& function);

// Such a call is none of the program's, so it must not change what a tick is.
bool ReportsARelease(const llvm::CallBase& call);

}  // namespace tine
