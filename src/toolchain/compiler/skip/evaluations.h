// Tells the runtime when a model is evaluated, and when it is destroyed. See abi/skipping.h.
#pragma once

#include <llvm/IR/Function.h>

namespace tine::skip {

void ReportEvaluations(llvm::Function& eval_step, std::uint64_t audit_period);

// Another model may come to lie at the same address. Does nothing to any other function.
void ReportDestruction(llvm::Function& function);

}  // namespace tine::skip
