#include "compiler/pass/whole_variables.h"

#include <llvm/ADT/STLExtras.h>
#include <llvm/IR/Instructions.h>
#include <llvm/Transforms/Utils/GlobalStatus.h>

namespace tine {

void KeepVariablesWhole(llvm::Module& module) {
  for (llvm::GlobalVariable& variable : module.globals()) {
    if (!variable.hasLocalLinkage() || variable.isConstant() || !variable.getValueType()->isIntegerTy()) continue;
    // One that is only read may still become a constant. It then has no symbol, which misleads nobody.
    if (!llvm::all_of(variable.users(), llvm::IsaPred<llvm::LoadInst>)) variable.setExternallyInitialized(true);
  }
}

void HideUnreadVariables(llvm::Module& module) {
  for (llvm::GlobalVariable& variable : module.globals()) {
    if (!variable.hasInternalLinkage()) continue;
    llvm::GlobalStatus status;
    const bool escapes = llvm::GlobalStatus::analyzeGlobal(&variable, status);
    if (escapes || status.IsLoaded) continue;
    variable.eraseMetadata(llvm::LLVMContext::MD_dbg);
    variable.setLinkage(llvm::GlobalValue::PrivateLinkage);
  }
}

}  // namespace tine
