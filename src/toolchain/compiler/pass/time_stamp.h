#pragma once

#include <llvm/IR/Module.h>

namespace tine {

// Verilator calls a bench's sc_time_stamp() or vl_time_stamp64() only when the design asks, but Tine before each
// evaluation, when the object that it reads may not exist yet. This gives guest/simulated_time.h a copy that returns 0
// where that would follow a null pointer, need a static that is being made, or fail an assert.
// Must run before any optimisation.
void GuardTimeStamps(llvm::Module& module);

}  // namespace tine
