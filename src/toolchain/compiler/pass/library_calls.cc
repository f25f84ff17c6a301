#include "toolchain/compiler/pass/library_calls.h"

#include <llvm/Analysis/ValueTracking.h>
#include <llvm/IR/InstrTypes.h>
#include <llvm/Support/Regex.h>

#include "abi/marked_functions.h"

namespace tine {
namespace {

// These store only through %n.
constexpr llvm::StringLiteral kPrinters[] = {"printf", "fprintf", "dprintf", "__printf_chk", "__fprintf_chk"};

bool IsCallThatStoresNothing(const llvm::Use& use) {
  const auto* call = llvm::dyn_cast<llvm::CallBase>(use.getUser());
  if (call == nullptr || !call->isCallee(&use) || call->getFunctionType()->getNumParams() == 0) return false;
  llvm::StringRef format;
  if (!llvm::getConstantStringInfo(call->getArgOperand(call->getFunctionType()->getNumParams() - 1), format))
    return false;
  return !llvm::Regex("%[-+ #'I.0-9*$hlLqjzZt]*n").match(format);
}

}  // namespace

void KeepLibraryCalls(llvm::Module& module) {
  for (const llvm::StringRef name : abi::kMarkedFunctions) {
    llvm::Function* function = name.starts_with("_Z") ? module.getFunction(name) : nullptr;
    if (function != nullptr && function->hasAvailableExternallyLinkage()) function->deleteBody();
  }
}

void RedirectLibraryCalls(llvm::Module& module) {
  for (const char* name : abi::kMarkedFunctions) {
    llvm::Function* function = module.getFunction(name);
    // A program's own definition is marked like any other. If another file has it, guest/namesakes.h finds that.
    if (function == nullptr || !function->isDeclarationForLinker()) continue;
    function->deleteBody();
    function->setName(llvm::Twine(abi::kMarkedPrefix) + name);
    if (!llvm::is_contained(kPrinters, name)) continue;
    auto* plain = llvm::Function::Create(function->getFunctionType(), function->getLinkage(), name, module);
    plain->copyAttributesFrom(function);
    function->replaceUsesWithIf(plain, IsCallThatStoresNothing);
  }
}

}  // namespace tine
