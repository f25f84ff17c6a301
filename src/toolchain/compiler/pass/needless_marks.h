// Most tasks need few marks or none: see abi/marked_places.h. So a function starts in a body without marks, and goes
// over to one with them if they may be needed. It asks as it starts, and after each call that may have forked.
#pragma once

#include <llvm/IR/Module.h>

namespace tine {

// After AddMarks and AddTicks, so that the bodies differ in nothing else. Unoptimised and cold functions always mark,
// and so do those that are mostly calls.
void SkipNeedlessMarks(llvm::Module& module);

}  // namespace tine
