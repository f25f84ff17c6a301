// Turns a planned function into its chunks, the code that calls those that are awake, and their description for the
// runtime: see abi/skipping.h.
#pragma once

#include "toolchain/compiler/skip/plan.h"

namespace tine::skip {

void Dispatch(llvm::Function& function, const std::vector<Segment>& segments, const Cells& cells,
              std::uint64_t audit_period);

}  // namespace tine::skip
