#include "toolchain/compiler/pass/copied_function.h"

#include <llvm/IR/DIBuilder.h>
#include <llvm/IR/InstIterator.h>
#include <llvm/IR/Module.h>
#include <llvm/Transforms/Utils/Cloning.h>

namespace tine {

llvm::Function* CopyFunction(llvm::Function& original, const llvm::Twine& suffix) {
  auto* copy = llvm::Function::Create(original.getFunctionType(), llvm::GlobalValue::InternalLinkage,
                                      original.getName() + suffix, original.getParent());
  copy->setAttributes(original.getAttributes());
  copy->setSubprogram(original.getSubprogram());
  if (original.hasPersonalityFn()) copy->setPersonalityFn(original.getPersonalityFn());
  llvm::ValueToValueMapTy copies;
  for (const auto [own, copied] : llvm::zip(original.args(), copy->args())) copies[&own] = &copied;
  llvm::SmallVector<llvm::BasicBlock*> blocks;
  for (llvm::BasicBlock& block : original)
    copies[&block] = blocks.emplace_back(llvm::CloneBasicBlock(&block, copies, "", copy));
  llvm::remapInstructionsInBlocks(blocks, copies);
  return copy;
}

void GiveOwnLines(llvm::Function& function, const llvm::DISubprogram& source) {
  llvm::LLVMContext& context = function.getContext();
  llvm::DIBuilder debug(*function.getParent(), /*AllowUnresolved=*/false, source.getUnit());
  llvm::DISubprogram* own = debug.createFunction(
      source.getScope(), source.getName(), function.getName(), source.getFile(), source.getLine(), source.getType(),
      source.getScopeLine(), source.getFlags(), source.getSPFlags() | llvm::DISubprogram::SPFlagLocalToUnit);
  function.setSubprogram(own);
  for (llvm::Instruction& instruction : llvm::instructions(function)) {
    instruction.dropDbgRecords();
    instruction.setMetadata(llvm::LLVMContext::MD_DIAssignID, nullptr);
    instruction.setMetadata(llvm::LLVMContext::MD_loop, nullptr);
    const llvm::DILocation* place = instruction.getDebugLoc();
    if (place == nullptr) continue;
    while (place->getInlinedAt() != nullptr) place = place->getInlinedAt();
    instruction.setDebugLoc(llvm::DILocation::get(context, place->getLine(), place->getColumn(), own));
  }
  llvm::DILocalVariable* self = debug.createParameterVariable(own, "vlSelf", 1, source.getFile(), source.getLine(),
                                                              source.getType()->getTypeArray()[1], true);
  debug.insertDbgValueIntrinsic(function.getArg(0), self, debug.createExpression(),
                                llvm::DILocation::get(context, source.getLine(), 0, own),
                                &*function.getEntryBlock().getFirstNonPHIOrDbgOrAlloca());
  debug.finalizeSubprogram(own);
}

}  // namespace tine
