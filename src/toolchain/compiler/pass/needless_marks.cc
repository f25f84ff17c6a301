#include "toolchain/compiler/pass/needless_marks.h"

#include <llvm/ADT/DepthFirstIterator.h>
#include <llvm/ADT/SmallVectorExtras.h>
#include <llvm/IR/DebugInfoMetadata.h>
#include <llvm/IR/IRBuilder.h>
#include <llvm/IR/InstIterator.h>
#include <llvm/IR/MDBuilder.h>
#include <llvm/Transforms/Utils/BasicBlockUtils.h>
#include <llvm/Transforms/Utils/Local.h>

#include "abi/marked_places.h"
#include "toolchain/compiler/pass/copied_function.h"
#include "toolchain/compiler/pass/long_functions.h"
#include "toolchain/compiler/pass/mark_checks.h"
#include "toolchain/compiler/pass/marks.h"
#include "toolchain/compiler/pass/second_body.h"
#include "toolchain/compiler/skip/outline.h"

namespace tine {
namespace {

using llvm::BasicBlock;
using llvm::dyn_cast;
using llvm::Instruction;
using llvm::Value;

// Puts them at the very start, so that both bodies have the same. Returns what follows.
Instruction& GatherLocals(llvm::Function& function) {
  BasicBlock& entry = function.getEntryBlock();
  Instruction& start = *entry.getFirstNonPHIOrDbgOrAlloca();
  for (Instruction& later : llvm::make_early_inc_range(llvm::make_range(start.getIterator(), entry.end()))) {
    const auto* local = dyn_cast<llvm::AllocaInst>(&later);
    if (local != nullptr && local->isStaticAlloca()) later.moveBefore(&start);
  }
  return start;
}

// In the function's own source.
const llvm::DILocation* FirstLineOf(const BasicBlock& block) {
  for (const Instruction& instruction : block) {
    const llvm::DILocation* place = instruction.getDebugLoc();
    while (place != nullptr && place->getInlinedAt() != nullptr) place = place->getInlinedAt();
    if (place != nullptr && place->getLine() != 0) return place;
  }
  return nullptr;
}

const llvm::DILocation* FirstLineFrom(const BasicBlock& first) {
  for (const BasicBlock* block : llvm::depth_first(&first)) {
    if (const llvm::DILocation* place = FirstLineOf(*block)) return place;
  }
  return nullptr;
}

class TwoBodies {
 public:
  TwoBodies(llvm::Function& function, const Forks& forks)
      : function_(function), forks_(forks), start_(GatherLocals(function)), builder_(function.getContext()) {}

  void Make(llvm::ArrayRef<Instruction*> marks) {
    const std::vector<Check> checks = PlanChecks(marks, start_, forks_);
    const bool lies_apart = skip::IsChunk(function_) && checks.size() == 1 && checks.front().before == &start_;
    BasicBlock* apart = lies_apart ? CallOfColdCopy() : nullptr;
    const auto rests = llvm::map_to_vector(
        checks, [](const Check& check) { return check.before->getParent()->splitBasicBlock(check.before); });
    const auto connect = [&](llvm::ArrayRef<BasicBlock*> copies) {
      for (const auto [check, rest, marked] : llvm::zip(checks, rests, copies)) AddCheck(check, rest, marked);
    };
    lies_apart ? connect(apart) : AddSecondBody(rests, connect);
    for (Instruction* mark : marks) {
      llvm::SmallVector<llvm::WeakTrackingVH> operands(mark->operand_values());
      mark->eraseFromParent();
      llvm::RecursivelyDeleteTriviallyDeadInstructionsPermissive(operands);
    }
  }

 private:
  // Chunks are small, and run in the order in which they lie. Bodies between them would spoil the fetching of code.
  BasicBlock* CallOfColdCopy() {
    llvm::Function* copy = CopyFunction(function_, ".marked");
    GiveOwnLines(*copy, *function_.getSubprogram());
    copy->addFnAttr(llvm::Attribute::Cold);
    builder_.SetInsertPoint(NewBlock());
    builder_.SetCurrentDebugLocation(llvm::DILocation::get(function_.getContext(), 0, 0, function_.getSubprogram()));
    llvm::CallInst* call =
        builder_.CreateCall(copy, llvm::to_vector_of<Value*>(llvm::make_pointer_range(function_.args())));
    call->setTailCall();
    return builder_.CreateRet(call)->getParent();
  }

  void AddCheck(const Check& check, BasicBlock* rest, BasicBlock* marked) {
    BasicBlock* head = rest->getSinglePredecessor();
    head->getTerminator()->eraseFromParent();
    builder_.SetInsertPoint(head);
    // A breakpoint on the function is set at the first instruction that has a line, which both bodies must pass.
    builder_.SetCurrentDebugLocation(head->isEntryBlock() && FirstLineOf(*head) == nullptr ? FirstLineFrom(*rest)
                                                                                           : nullptr);
    Value* places = LoadPlaces();
    if (check.compared.empty()) return BranchSeldom(builder_.CreateICmpNE(places, places_at_start_), marked, rest);
    if (check.before == &start_) places_at_start_ = places;
    BasicBlock* comparing = NewBlock();
    BranchSeldom(builder_.CreateIsNotNull(places), comparing, rest);
    builder_.SetInsertPoint(comparing);
    builder_.SetCurrentDebugLocation({});
    for (const auto& [base, reach] : check.compared) LeaveIfMarked(places, base, reach, marked);
    builder_.CreateBr(rest);
  }

  BasicBlock* NewBlock() { return BasicBlock::Create(function_.getContext(), "", &function_); }

  Value* LoadPlaces() {
    auto* variable = llvm::cast<llvm::GlobalValue>(
        function_.getParent()->getOrInsertGlobal(abi::kMarkedPlacesSymbol, builder_.getPtrTy()));
    variable->setDSOLocal(true);
    return builder_.CreateLoad(builder_.getPtrTy(), variable);
  }

  void BranchSeldom(Value* condition, BasicBlock* seldom, BasicBlock* usually) {
    builder_.CreateCondBr(condition, seldom, usually,
                          llvm::MDBuilder(function_.getContext()).createUnlikelyBranchWeights());
  }

  // while (place->last < base + reach.first) ++place;
  // if (place->first <= base + reach.last) goto exit;
  void LeaveIfMarked(Value* places, Value* base, Reach reach, BasicBlock* exit) {
    const auto after = [&](Value* place, std::size_t offset) {
      return builder_.CreateConstGEP1_64(builder_.getInt8Ty(), place, offset);
    };
    Value* address = builder_.CreatePtrToInt(base, builder_.getInt64Ty());
    Value* first = builder_.CreateAdd(address, builder_.getInt64(reach.first));
    BasicBlock* before = builder_.GetInsertBlock();
    BasicBlock* loop = NewBlock();
    BasicBlock* found = NewBlock();
    BasicBlock* apart = NewBlock();
    builder_.CreateBr(loop);

    builder_.SetInsertPoint(loop);
    llvm::PHINode* place = builder_.CreatePHI(builder_.getPtrTy(), 2);
    const auto load = [&](std::size_t offset) {
      return builder_.CreateLoad(builder_.getInt64Ty(), after(place, offset));
    };
    place->addIncoming(places, before);
    place->addIncoming(after(place, sizeof(abi::MarkedPlace)), loop);
    builder_.CreateCondBr(builder_.CreateICmpSLT(load(offsetof(abi::MarkedPlace, last)), first), loop, found);

    builder_.SetInsertPoint(found);
    Value* last = builder_.CreateAdd(address, builder_.getInt64(reach.last));
    BranchSeldom(builder_.CreateICmpSLE(load(offsetof(abi::MarkedPlace, first)), last), exit, apart);
    builder_.SetInsertPoint(apart);
  }

  llvm::Function& function_;
  const Forks& forks_;
  Instruction& start_;
  llvm::IRBuilder<> builder_;
  Value* places_at_start_ = llvm::ConstantPointerNull::get(builder_.getPtrTy());
};

}  // namespace

void SkipNeedlessMarks(llvm::Module& module) {
  const Forks forks(module);
  for (llvm::Function& function : module) {
    if (function.isDeclarationForLinker() || function.hasOptNone() || function.hasFnAttribute(llvm::Attribute::Cold) ||
        !CanHaveSecondBody(function) || IsMostlyCalls(function)) {
      continue;
    }
    llvm::EliminateUnreachableBlocks(function);
    llvm::SmallVector<Instruction*> marks;
    for (Instruction& instruction : llvm::instructions(function)) {
      if (IsMark(instruction)) marks.push_back(&instruction);
    }
    if (!marks.empty()) TwoBodies(function, forks).Make(marks);
  }
}

}  // namespace tine
