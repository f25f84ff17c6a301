// LLVM's CloneFunction reads all of a file's debug information for each copy, and a model's files have megabytes.
#pragma once

#include <llvm/IR/Function.h>

namespace tine {

// The copy is local, and shares the original's debug information until GiveOwnLines.
llvm::Function* CopyFunction(llvm::Function& original, const llvm::Twine& suffix);

// For a function whose code has come from `source`, and whose first parameter is that one's. A debugger then knows it
// by that name and those lines, and sees that parameter but no other variable.
void GiveOwnLines(llvm::Function& function, const llvm::DISubprogram& source);

}  // namespace tine
