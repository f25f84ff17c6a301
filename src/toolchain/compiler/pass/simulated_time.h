#pragma once

#include <llvm/IR/Module.h>

namespace tine {

// Tells guest/simulated_time.h of Verilator's and SystemC's time, and of each evaluation. Must run before inlining.
void ReportSimulatedTime(llvm::Module& module);

// A bench's own class may have a function of that name too.
bool IsModelsEvalStep(const llvm::Function& function);

}  // namespace tine
