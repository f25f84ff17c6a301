// Code that is mostly calls, on strings and counted references, gains little from inlining or from a body without
// marks, and both make it several times slower to compile. UVM is such code. See journal/long-functions.md.
#pragma once

#include <llvm/IR/Function.h>

namespace tine {

// Before optimisation. Under -Os, a method of a SystemVerilog class that has many temporaries is optimised as by -Oz.
// And gdb finds each variable of a long function in its frame, for as long as it has a place there.
void PrepareIfLong(llvm::Function& function);

// After AddMarks. False for a model's logic, and for any function with a loop that stores and has nothing to clean up.
bool IsMostlyCalls(llvm::Function& function);

// In such a function, gdb shows the standard library's inlined frames without their variables. The program's own keep
// theirs.
void ForgetInlinedLibraryVariables(llvm::Function& function);

}  // namespace tine
