// Lists what a file's code may write in a model without telling the runtime. This reads every file of a program, the
// bench's too, and knows nothing of ports, DPI or VPI: a signal is exposed by any use of its address that is not
// known to be a read, or a write that the runtime hears of.
#pragma once

#include <llvm/ADT/DenseSet.h>
#include <llvm/IR/Module.h>

#include "toolchain/compiler/skip/modules.h"

namespace tine::skip {

struct KnownAccesses {
  llvm::DenseSet<const llvm::Instruction*> writers;          // Those in chunks, which report their changes.
  llvm::DenseSet<const llvm::Use*> read_arguments;           // Of pure helpers.
  llvm::DenseSet<const llvm::Function*> ordinary_functions;  // Each runs only while nothing sleeps.
};

// Adds the file's abi::skip::Exposed. Functions that set a model up are made to wake everything instead.
void ListExposedSignals(llvm::Module& module, Modules& modules, const KnownAccesses& known);

// The same for a file of a model that does not skip. All signals count as exposed, and the code is left alone.
void ExposeEverything(llvm::Module& module);

}  // namespace tine::skip
