// What the pass adds to the debug information. Each note is a type that is only a name.
#pragma once

#include <llvm/IR/Module.h>

namespace tine {

// A class lists no instances of its templates, and one that is optimised away is described nowhere. But `peek` must
// know that the class has an operator[] of its own: see dwarf/type.cc.
void NoteIndexTemplate(const llvm::Function& function);

// So that the link can prove which output of Verilator's a model was compiled from: see abi/source_notes.h.
void NoteSources(const llvm::Module& module);

}  // namespace tine
