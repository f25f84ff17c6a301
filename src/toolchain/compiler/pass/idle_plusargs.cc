#include "toolchain/compiler/pass/idle_plusargs.h"

#include <llvm/IR/Dominators.h>

#include "toolchain/compiler/pass/runtime_calls.h"

namespace tine {
namespace {

// The operations through which the answer goes, as far as their other operands are known before the call. None of them
// can trap.
llvm::SmallVector<llvm::Instruction*> StepsAfter(llvm::CallBase& call, const llvm::DominatorTree& dominators) {
  llvm::SmallVector<llvm::Instruction*> steps;
  for (llvm::Instruction* last = &call; last->hasOneUse(); last = steps.back()) {
    llvm::Instruction* next = last->user_back();
    const auto is_known = [&](const llvm::Value* each) { return each == last || dominators.dominates(each, &call); };
    if (!next->isBitwiseLogicOp() && !llvm::isa<llvm::ICmpInst, llvm::ZExtInst, llvm::TruncInst>(next)) break;
    if (!llvm::all_of(next->operand_values(), is_known)) break;
    steps.push_back(next);
  }
  return steps;
}

// What the last step would give, worked out before the call.
llvm::Value* OutcomeOf(bool answer, llvm::CallBase& call, llvm::ArrayRef<llvm::Instruction*> steps) {
  const llvm::Value* original = &call;
  llvm::Value* value = llvm::ConstantInt::get(call.getType(), answer ? 1 : 0);
  for (llvm::Instruction* step : steps) {
    llvm::Instruction* copy = step->clone();
    copy->dropPoisonGeneratingFlags();
    copy->insertBefore(&call);
    for (llvm::Use& operand : copy->operands()) {
      if (operand == original) operand = value;
    }
    original = step;
    value = copy;
  }
  return value;
}

llvm::Function* DefineNo(llvm::Function& question) {
  auto* no = llvm::Function::Create(question.getFunctionType(), llvm::GlobalValue::InternalLinkage,
                                    "__tine_idle_plusarg", question.getParent());
  no->setUWTableKind(llvm::UWTableKind::Async);
  llvm::IRBuilder<>(llvm::BasicBlock::Create(no->getContext(), "", no))
      .CreateRet(llvm::Constant::getNullValue(no->getReturnType()));
  return no;
}

}  // namespace

void SkipIdlePlusargs(llvm::Module& module) {
  llvm::Function* question =
      module.getFunction("_Z17VL_TESTPLUSARGS_IRKNSt7__cxx1112basic_stringIcSt11char_traitsIcESaIcEEE");
  llvm::Function* no = nullptr;
  llvm::DominatorTree dominators;
  const llvm::Function* analysed = nullptr;
  for (llvm::CallBase* call : CallsOf(question)) {
    if (std::exchange(analysed, call->getFunction()) != call->getFunction())
      dominators.recalculate(*call->getFunction());
    const llvm::SmallVector<llvm::Instruction*> steps = StepsAfter(*call, dominators);
    if (llvm::none_of(steps, llvm::IsaPred<llvm::BinaryOperator>)) continue;
    if (no == nullptr) no = DefineNo(*question);
    llvm::Value* if_absent = OutcomeOf(false, *call, steps);
    llvm::Value* if_present = OutcomeOf(true, *call, steps);
    llvm::IRBuilder<> builder(call);
    call->setCalledOperand(builder.CreateSelect(builder.CreateICmpNE(if_absent, if_present), question, no));
  }
}

}  // namespace tine
