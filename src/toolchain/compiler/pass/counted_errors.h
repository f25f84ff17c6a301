#pragma once

#include <llvm/IR/Module.h>

namespace tine {

// Tells guest/counted_errors.h of each change to a Verilator context's errors. Must run before inlining.
void ReportCountedErrors(llvm::Module& module);

}  // namespace tine
