#include "toolchain/compiler/pass/time_stamp.h"

#include <llvm/Analysis/ValueTracking.h>
#include <llvm/IR/DebugInfo.h>
#include <llvm/IR/InstIterator.h>
#include <llvm/Transforms/Utils/BasicBlockUtils.h>
#include <llvm/Transforms/Utils/Cloning.h>

#include "abi/layout.h"
#include "toolchain/compiler/pass/runtime_calls.h"

namespace tine {
namespace {

// Enough for a few smart pointers and getters.
constexpr int kMostCallsInlined = 64;

// False if there is none left.
bool InlineNextCall(llvm::Function& function) {
  for (llvm::Instruction& instruction : llvm::instructions(function)) {
    auto* call = llvm::dyn_cast<llvm::CallBase>(&instruction);
    const llvm::Function* callee = call == nullptr ? nullptr : call->getCalledFunction();
    if (callee == nullptr || callee->isDeclaration() || callee->isInterposable() || callee->isVarArg()) continue;
    llvm::InlineFunctionInfo unused;
    if (llvm::InlineFunction(*call, unused).isSuccess()) return true;
  }
  return false;
}

// The pointer without which the instruction cannot go on, if that may be null.
llvm::Value* PointerNeededBy(llvm::Instruction& instruction) {
  llvm::Value* pointer = llvm::getLoadStorePointerOperand(&instruction);
  if (const auto* call = llvm::dyn_cast<llvm::CallBase>(&instruction)) {
    if (call->doesNotReturn()) return llvm::ConstantPointerNull::get(llvm::PointerType::get(call->getContext(), 0));
    if (!call->arg_empty() && call->getParamDereferenceableBytes(0) != 0) pointer = call->getArgOperand(0);  // `this`
  }
  llvm::Value* object = pointer == nullptr ? nullptr : llvm::getUnderlyingObject(pointer);
  return llvm::isa_and_nonnull<llvm::AllocaInst, llvm::GlobalValue>(object) ? nullptr : object;
}

void ReturnZeroAtNull(llvm::Function& function) {
  llvm::SmallVector<std::pair<llvm::Instruction*, llvm::Value*>> needs;
  for (llvm::Instruction& instruction : llvm::instructions(function)) {
    if (llvm::Value* pointer = PointerNeededBy(instruction)) needs.emplace_back(&instruction, pointer);
    instruction.dropPoisonGeneratingFlags();  // A member of a null object must still have an address.
  }
  llvm::BasicBlock* too_early = llvm::BasicBlock::Create(function.getContext(), "", &function);
  llvm::IRBuilder<>(too_early).CreateRet(llvm::Constant::getNullValue(function.getReturnType()));
  for (const auto [instruction, pointer] : needs) {
    llvm::IRBuilder<> builder(instruction);
    llvm::Value* is_null = builder.CreateICmpULT(builder.CreatePtrToInt(pointer, builder.getInt64Ty()),
                                                 builder.getInt64(abi::kImage.begin));
    llvm::SplitBlockAndInsertIfThenElse(is_null, instruction, &too_early, nullptr);
  }
}

void Guard(llvm::Function* original, llvm::StringRef name) {
  if (original == nullptr || original->isDiscardableIfUnused()) return;
  llvm::ValueToValueMapTy unused;
  llvm::Function* copy = llvm::CloneFunction(original, unused);
  copy->setName(name);
  for (int calls = 0; calls < kMostCallsInlined && InlineNextCall(*copy);) ++calls;
  llvm::stripDebugInfo(*copy);
  ReturnZeroAtNull(*copy);
}

}  // namespace

void GuardTimeStamps(llvm::Module& module) {
  Guard(Defined(module, "_Z13sc_time_stampv"), "__tine_guarded_sc_time_stamp");
  Guard(Defined(module, "_Z15vl_time_stamp64v"), "__tine_guarded_vl_time_stamp64");
}

}  // namespace tine
