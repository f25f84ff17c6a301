// Turns a planned function into its chunks, their description, and the code that either calls them all or has the
// runtime call those that are awake. See abi/skipping.h.
#pragma once

#include "toolchain/compiler/skip/plan.h"

namespace tine::skip {

void Dispatch(llvm::Function& function, const std::vector<Segment>& segments, const Cells& cells);

}  // namespace tine::skip
