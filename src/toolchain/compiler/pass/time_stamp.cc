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

llvm::SmallVector<llvm::CallInst*> CallsIn(llvm::Function& function, llvm::StringRef callee) {
  llvm::SmallVector<llvm::CallInst*> calls;
  for (llvm::Instruction& instruction : llvm::instructions(function)) {
    auto* call = llvm::dyn_cast<llvm::CallInst>(&instruction);
    if (call != nullptr && call->getCalledOperand()->getName() == callee) calls.push_back(call);
  }
  return calls;
}

// The functions of something that must not stay held.
struct Lock {
  const char* take;
  const char* release;
  const char* abandon;
  int result_if_taken;
};
constexpr Lock kStaticsGuard = {"__cxa_guard_acquire", "__cxa_guard_release", "__cxa_guard_abort", 1};
constexpr Lock kMutex = {"pthread_mutex_lock", "pthread_mutex_unlock", "pthread_mutex_unlock", 0};

void AbandonBefore(llvm::Instruction& exit, const Lock& lock) {
  llvm::Function& function = *exit.getFunction();
  for (llvm::CallInst* take : CallsIn(function, lock.take)) {
    llvm::IRBuilder<> builder(&function.getEntryBlock().front());
    llvm::PointerType* pointer = builder.getPtrTy();
    llvm::Value* none = llvm::ConstantPointerNull::get(pointer);
    llvm::Value* held = builder.CreateAlloca(pointer);
    builder.CreateStore(none, held);

    builder.SetInsertPoint(take->getNextNode());
    llvm::Value* is_taken = builder.CreateICmpEQ(take, builder.getInt32(lock.result_if_taken));
    builder.CreateStore(builder.CreateSelect(is_taken, take->getArgOperand(0), none), held);
    for (llvm::CallInst* release : CallsIn(function, lock.release)) {
      builder.SetInsertPoint(release);
      llvm::Value* was = builder.CreateLoad(pointer, held);
      builder.CreateStore(builder.CreateSelect(builder.CreateICmpEQ(was, release->getArgOperand(0)), none, was), held);
    }

    builder.SetInsertPoint(&exit);
    llvm::Value* left = builder.CreateLoad(pointer, held);
    builder.SetInsertPoint(llvm::SplitBlockAndInsertIfThen(builder.CreateIsNotNull(left), &exit, false));
    builder.CreateCall(function.getParent()->getOrInsertFunction(lock.abandon, builder.getVoidTy(), pointer), left);
  }
}

// The second byte of a static's guard is set while its constructor runs.
void LeaveAtUnfinishedStatics(llvm::Function& function, llvm::BasicBlock* too_early) {
  for (llvm::CallInst* take : CallsIn(function, kStaticsGuard.take)) {
    llvm::IRBuilder<> builder(take);
    llvm::Type* byte = builder.getInt8Ty();
    llvm::Value* pending = builder.CreateLoad(byte, builder.CreateConstGEP1_32(byte, take->getArgOperand(0), 1));
    llvm::SplitBlockAndInsertIfThenElse(builder.CreateIsNotNull(pending), take, &too_early, nullptr);
  }
}

void ReturnZeroIfTooEarly(llvm::Function& function) {
  llvm::SmallVector<std::pair<llvm::Instruction*, llvm::Value*>> needs;
  for (llvm::Instruction& instruction : llvm::instructions(function)) {
    if (llvm::Value* pointer = PointerNeededBy(instruction)) needs.emplace_back(&instruction, pointer);
    instruction.dropPoisonGeneratingFlags();  // A member of a null object must still have an address.
  }
  llvm::BasicBlock* too_early = llvm::BasicBlock::Create(function.getContext(), "", &function);
  llvm::ReturnInst* exit =
      llvm::IRBuilder<>(too_early).CreateRet(llvm::Constant::getNullValue(function.getReturnType()));
  for (const auto [instruction, pointer] : needs) {
    llvm::IRBuilder<> builder(instruction);
    llvm::Value* is_null = builder.CreateICmpULT(builder.CreatePtrToInt(pointer, builder.getInt64Ty()),
                                                 builder.getInt64(abi::kImage.begin));
    llvm::SplitBlockAndInsertIfThenElse(is_null, instruction, &too_early, nullptr);
  }
  LeaveAtUnfinishedStatics(function, too_early);
  AbandonBefore(*exit, kMutex);
  AbandonBefore(*exit, kStaticsGuard);
}

// Whether it calls nothing, follows no pointer, and writes only its own variables.
bool OnlyReadsGlobals(const llvm::Function& function) {
  return llvm::all_of(llvm::instructions(function), [](const llvm::Instruction& instruction) {
    if (const llvm::Value* pointer = llvm::getLoadStorePointerOperand(&instruction)) {
      const llvm::Value* object = pointer->stripInBoundsConstantOffsets();
      return llvm::isa<llvm::AllocaInst>(object) ||
             (llvm::isa<llvm::GlobalVariable>(object) && llvm::isa<llvm::LoadInst>(instruction));
    }
    return instruction.isLifetimeStartOrEnd() || llvm::isSafeToSpeculativelyExecute(&instruction) ||
           llvm::isa<llvm::AllocaInst, llvm::BranchInst, llvm::PHINode, llvm::ReturnInst>(instruction);
  });
}

void Guard(llvm::Function* original, llvm::StringRef name) {
  if (original == nullptr || original->isDiscardableIfUnused()) return;
  llvm::ValueToValueMapTy unused;
  llvm::Function* copy = llvm::CloneFunction(original, unused);
  copy->setName(name);
  for (int calls = 0; calls < kMostCallsInlined && InlineNextCall(*copy);) ++calls;
  llvm::stripDebugInfo(*copy);
  if (OnlyReadsGlobals(*copy)) DefineFlag(*copy->getParent(), (name + "_is_harmless").str());
  ReturnZeroIfTooEarly(*copy);
}

}  // namespace

void GuardTimeStamps(llvm::Module& module) {
  Guard(Defined(module, "_Z13sc_time_stampv"), "__tine_guarded_sc_time_stamp");
  Guard(Defined(module, "_Z15vl_time_stamp64v"), "__tine_guarded_vl_time_stamp64");
}

}  // namespace tine
