#pragma once

#include <llvm/IR/Function.h>

namespace tine {

// A model's code is far larger than the first cache, so it runs as fast as its bytes can be fetched. Nearly half its
// instructions name a signal, by an offset of four bytes. This gives signals that are used together a pointer of their
// own, from which an offset takes one byte. See journal/skipping.md.
//
// Last of all, since nothing can then tell where those pointers lead. For a function whose first argument is a module.
void UseNearBases(llvm::Function& function);

}  // namespace tine
