#include "compiler/pass/library_calls.h"

#include "abi/marked_functions.h"

namespace tine {

void RedirectLibraryCalls(llvm::Module& module) {
  for (const char* name : abi::kMarkedFunctions) {
    llvm::Function* function = module.getFunction(name);
    // A program's own definition is marked like any other.
    if (function == nullptr || !function->isDeclarationForLinker()) continue;
    function->deleteBody();
    function->setName(llvm::Twine(abi::kMarkedPrefix) + name);
  }
}

}  // namespace tine
