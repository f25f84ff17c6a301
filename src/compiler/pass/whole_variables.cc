#include "compiler/pass/whole_variables.h"

#include <llvm/ADT/STLExtras.h>
#include <llvm/IR/Instructions.h>

namespace tine {

void KeepVariablesWhole(llvm::Module& module) {
  for (llvm::GlobalVariable& variable : module.globals()) {
    if (!variable.hasLocalLinkage() || variable.isConstant() || !variable.getValueType()->isIntegerTy()) continue;
    // One that is only read may still become a constant. It then has no symbol, which misleads nobody.
    if (!llvm::all_of(variable.users(), llvm::IsaPred<llvm::LoadInst>)) variable.setExternallyInitialized(true);
  }
}

}  // namespace tine
