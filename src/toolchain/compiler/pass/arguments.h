#pragma once

#include <llvm/IR/Module.h>

namespace tine {

// Tells guest/arguments.h of each use of the program's arguments: by main, by SystemC and by Verilator. Must run before
// any optimisation, while each parameter is still in a variable of its own.
void ReportArgumentUse(llvm::Module& module);

}  // namespace tine
