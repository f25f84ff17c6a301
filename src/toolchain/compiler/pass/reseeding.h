#pragma once

#include <llvm/IR/Function.h>

namespace tine {

// Tells guest/reseeding.h of each seed, generator and random number of Verilator's, and of each seed that an engine of
// <random> is given. Must run before inlining.
void ReportRandomness(llvm::Function& function);

}  // namespace tine
