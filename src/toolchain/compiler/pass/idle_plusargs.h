#pragma once

#include <llvm/IR/Module.h>

namespace tine {

// Before optimisation. Verilator 5.054 writes `ready && $test$plusargs("x")` with `&`, so that a boot would seem to
// depend on the plusarg. This skips each such question whose two answers give the expression one value.
void SkipIdlePlusargs(llvm::Module& module);

}  // namespace tine
