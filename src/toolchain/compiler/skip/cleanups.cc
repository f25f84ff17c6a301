#include "toolchain/compiler/skip/cleanups.h"

#include <llvm/ADT/DepthFirstIterator.h>
#include <llvm/ADT/SetVector.h>
#include <llvm/ADT/SmallVectorExtras.h>
#include <llvm/IR/CFG.h>
#include <llvm/IR/IRBuilder.h>
#include <llvm/IR/InstIterator.h>
#include <llvm/IR/Module.h>
#include <llvm/Transforms/Utils/Cloning.h>
#include <llvm/Transforms/Utils/Local.h>

#include "toolchain/compiler/skip/settings.h"

namespace tine::skip {
namespace {

using llvm::BasicBlock;
using llvm::dyn_cast;
using llvm::Instruction;
using llvm::isa;
using llvm::Value;
using BlockSet = llvm::df_iterator_default_set<BasicBlock*>;

constexpr llvm::StringLiteral kBundle = "tine-cleanup";

BlockSet UnwindingBlocksOf(llvm::Function& function) {
  BlockSet blocks;
  for (BasicBlock& block : function) {
    if (block.isLandingPad()) llvm::for_each(llvm::depth_first_ext(&block, blocks), [](BasicBlock*) {});
  }
  return blocks;
}

// Returns a function that does what follows the pad, and then that function's arguments.
std::vector<Value*> CopyCleanup(BasicBlock& pad, const BlockSet& unwinding) {
  const auto blocks = llvm::to_vector(llvm::depth_first(&pad));
  llvm::SetVector<Value*> inputs;
  llvm::SetVector<Instruction*> own_variables;  // Such as that for the exception.
  const auto unwinds = [&](llvm::User* user) { return unwinding.contains(cast<Instruction>(user)->getParent()); };
  for (BasicBlock* block : blocks) {
    for (Instruction& instruction : *block) {
      for (Value* operand : instruction.operand_values()) {
        auto* source = dyn_cast<Instruction>(operand);
        if (isa<llvm::AllocaInst>(operand) && llvm::all_of(operand->users(), unwinds)) {
          own_variables.insert(source);
        } else if (isa<llvm::Argument>(operand) || (source != nullptr && !unwinds(source))) {
          inputs.insert(operand);
        }
      }
    }
  }
  llvm::Function& whole = *pad.getParent();
  llvm::IRBuilder<> builder(whole.getContext());
  auto* type =
      llvm::FunctionType::get(builder.getVoidTy(), llvm::map_to_vector(inputs, std::mem_fn(&Value::getType)), false);
  auto* cleanup = llvm::Function::Create(type, llvm::GlobalValue::InternalLinkage, "tine.cleanup", whole.getParent());
  cleanup->addFnAttrs(llvm::AttrBuilder(whole.getContext(), whole.getAttributes().getFnAttrs()));
  builder.SetInsertPoint(BasicBlock::Create(whole.getContext(), "", cleanup));
  llvm::ValueToValueMapTy copies;
  for (const auto [input, argument] : llvm::zip(inputs, cleanup->args())) copies[input] = &argument;
  for (Instruction* variable : own_variables) copies[variable] = builder.Insert(variable->clone());
  const auto copied = llvm::map_to_vector(blocks, [&](BasicBlock* block) {
    BasicBlock* copy = llvm::CloneBasicBlock(block, copies, "", cleanup);
    copies[block] = copy;
    return copy;
  });
  builder.CreateBr(copied.front());
  llvm::remapInstructionsInBlocks(copied, copies);
  for (Instruction& instruction : llvm::make_early_inc_range(llvm::instructions(*cleanup))) {
    instruction.setDebugLoc({});
    if (isa<llvm::ResumeInst>(instruction)) llvm::IRBuilder<>(instruction.getParent()).CreateRetVoid();
    if (!isa<llvm::ResumeInst, llvm::LandingPadInst>(instruction)) continue;
    if (!instruction.use_empty()) instruction.replaceAllUsesWith(llvm::PoisonValue::get(instruction.getType()));
    instruction.eraseFromParent();
  }
  std::vector<Value*> operands = {cleanup};
  llvm::append_range(operands, inputs);
  return operands;
}

void Replace(llvm::CallBase& old, llvm::CallBase* fresh) {
  fresh->copyMetadata(old);
  old.replaceAllUsesWith(fresh);
  old.eraseFromParent();
}

}  // namespace

bool CanDetachCleanups(llvm::Function& function) {
  return llvm::all_of(UnwindingBlocksOf(function), [](const BasicBlock* block) {
    return block->phis().empty() &&
           isa<llvm::BranchInst, llvm::ResumeInst, llvm::UnreachableInst>(block->getTerminator());
  });
}

void DetachCleanups(llvm::Function& function, Helpers& helpers) {
  const BlockSet unwinding = UnwindingBlocksOf(function);
  llvm::DenseMap<BasicBlock*, std::vector<Value*>> cleanups;
  for (BasicBlock& block : function) {
    auto* invoke = dyn_cast<llvm::InvokeInst>(block.getTerminator());
    if (invoke == nullptr) continue;
    BasicBlock* pad = invoke->getUnwindDest();
    llvm::CallInst* call = llvm::changeToCall(invoke);
    if (helpers.CannotThrow(*call) || ReadsSetting(*call)) continue;
    std::vector<Value*>& cleanup = cleanups[pad];
    if (cleanup.empty()) cleanup = CopyCleanup(*pad, unwinding);
    Replace(*call, llvm::CallBase::Create(call, {llvm::OperandBundleDef(kBundle.str(), cleanup)}, call));
  }
}

void RestoreCleanups(llvm::Function& function) {
  llvm::SmallVector<llvm::CallInst*> calls;
  for (Instruction& instruction : llvm::instructions(function)) {
    auto* call = dyn_cast<llvm::CallInst>(&instruction);
    if (call != nullptr && call->getOperandBundle(kBundle)) calls.push_back(call);
  }
  for (llvm::CallInst* call : calls) {
    const llvm::SmallVector<Value*> operands(call->getOperandBundle(kBundle)->Inputs);
    llvm::IRBuilder<> builder(BasicBlock::Create(function.getContext(), "", &function));
    builder.SetCurrentDebugLocation(call->getDebugLoc());
    llvm::LandingPadInst* exception =
        builder.CreateLandingPad(llvm::StructType::get(builder.getPtrTy(), builder.getInt32Ty()), 0);
    exception->setCleanup(true);
    builder.CreateCall(cast<llvm::Function>(operands.front()), llvm::ArrayRef(operands).drop_front());
    builder.CreateResume(exception);
    auto* plain = cast<llvm::CallInst>(llvm::CallBase::Create(call, {}, call));
    Replace(*call, plain);
    llvm::changeToInvokeAndSplitBasicBlock(plain, builder.GetInsertBlock());
  }
}

}  // namespace tine::skip
