#include "toolchain/compiler/pass/facet_ids.h"

#include <llvm/IR/IRBuilder.h>
#include <llvm/Transforms/Utils/ModuleUtils.h>

namespace tine {

void NumberFacetsAtStart(llvm::Module& module) {
  constexpr int kBeforeThePrograms = 100;
  llvm::SmallVector<llvm::GlobalVariable*> ids;
  for (llvm::GlobalVariable& variable : module.globals()) {
    const auto* type = llvm::dyn_cast<llvm::StructType>(variable.getValueType());
    if (type == nullptr || !type->hasName() || type->getName() != "class.std::locale::id") continue;
    if (!variable.isDeclarationForLinker() && !variable.isThreadLocal()) ids.push_back(&variable);
  }
  if (ids.empty()) return;
  llvm::IRBuilder<> builder(module.getContext());
  auto* start = llvm::Function::Create(llvm::FunctionType::get(builder.getVoidTy(), /*isVarArg=*/false),
                                       llvm::GlobalValue::InternalLinkage, "__tine_number_facets", module);
  builder.SetInsertPoint(llvm::BasicBlock::Create(module.getContext(), "", start));
  const auto number = module.getOrInsertFunction("_ZNKSt6locale2id5_M_idEv", builder.getInt64Ty(), builder.getPtrTy());
  for (llvm::GlobalVariable* id : ids) builder.CreateCall(number, {id});
  builder.CreateRetVoid();
  llvm::appendToGlobalCtors(module, start, kBeforeThePrograms);
}

}  // namespace tine
