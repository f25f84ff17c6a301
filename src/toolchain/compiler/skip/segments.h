// Finds the logic in a model's function, and takes it out to be cut into chunks.
#pragma once

#include "toolchain/compiler/skip/plan.h"

namespace tine::skip {

// Whether its name is one that Verilator gives to a model's logic, or to what calls that when its clocks tick.
bool MayHoldLogic(const llvm::Function& function);

// Empty if it has none, or has a form that this does not know. It then still does what it did.
std::vector<Segment> TakeSegments(llvm::Function& function, Helpers& helpers, Cells& cells);

}  // namespace tine::skip
