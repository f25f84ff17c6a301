#include "toolchain/compiler/pass/whole_variables.h"

#include <llvm/IR/IRBuilder.h>
#include <llvm/Transforms/Utils/GlobalStatus.h>

namespace tine {
namespace {

constexpr llvm::StringLiteral kAnchorName = "tine.anchor";

}  // namespace

// The optimiser reshapes a variable only if all its uses are loads and stores at known offsets. So each gets a use at
// an unknown offset, in a function that is never optimised. That use reads nothing, and lets no address escape.
void KeepVariablesWhole(llvm::Module& module) {
  llvm::IRBuilder<> builder(module.getContext());
  auto* type = llvm::FunctionType::get(builder.getVoidTy(), {builder.getInt64Ty()}, /*isVarArg=*/false);
  auto* anchor = llvm::Function::Create(type, llvm::GlobalValue::ExternalLinkage, kAnchorName, module);
  for (const auto attribute : {llvm::Attribute::OptimizeNone, llvm::Attribute::NoInline, llvm::Attribute::NoProfile}) {
    anchor->addFnAttr(attribute);
  }
  builder.SetInsertPoint(llvm::BasicBlock::Create(module.getContext(), "", anchor));
  for (llvm::GlobalVariable& variable : module.globals()) {
    if (!variable.hasInternalLinkage() || variable.isConstant() || variable.isThreadLocal()) continue;
    builder.CreateGEP(builder.getInt8Ty(), &variable, anchor->getArg(0));
  }
  builder.CreateRetVoid();
}

void HideUnreadVariables(llvm::Module& module) {
  if (llvm::Function* anchor = module.getFunction(kAnchorName)) {
    anchor->replaceAllUsesWith(llvm::Constant::getNullValue(anchor->getType()));
    anchor->eraseFromParent();
  }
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
