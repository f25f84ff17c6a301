#pragma once

#include <llvm/IR/Function.h>

namespace tine {

// Tells guest/reseeding.h of each seed, generator and random number of Verilator's. Must run before inlining.
void ReportRandomness(llvm::Function& function);

// And of each seed that the C library or an engine of <random> is given, with its origin.
void ReportSeeds(llvm::Module& module);

}  // namespace tine
