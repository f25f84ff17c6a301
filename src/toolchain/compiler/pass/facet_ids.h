#pragma once

#include <llvm/IR/Module.h>

namespace tine {

// A kind of facet gets its number when it is first used, so children that used new kinds would conflict on the counter.
// This makes each of the module's get one as the program starts.
void NumberFacetsAtStart(llvm::Module& module);

}  // namespace tine
