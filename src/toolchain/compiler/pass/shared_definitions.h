#pragma once

#include <llvm/IR/Module.h>

namespace tine {

// Keeps the linker from replacing this module's inline functions and templates with copies built another way.
//
// There may be three copies of std::vector<int>::push_back: with marks, without, and prebuilt without even ticks. The
// linker keeps the first of a name, so each kind gets its own name: NAME.marked, NAME.unmarked and NAME. The virtual
// tables of unmarked code are renamed too, so an object's virtual functions are of the kind that constructed it.
//
// A function whose address is taken keeps its name, since the program may compare that address with another file's. So
// does an explicit instantiation. If a marked file has a copy under that name, that is the one that runs.
void SeparateSharedDefinitions(llvm::Module& module, bool with_marks);

}  // namespace tine
