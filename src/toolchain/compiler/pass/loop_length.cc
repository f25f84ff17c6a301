#include "toolchain/compiler/pass/loop_length.h"

#include <llvm/Analysis/ScalarEvolutionExpressions.h>
#include <llvm/IR/Dominators.h>
#include <llvm/IR/IRBuilder.h>
#include <llvm/IR/IntrinsicInst.h>
#include <llvm/IR/MDBuilder.h>
#include <llvm/Transforms/Utils/ScalarEvolutionExpander.h>

#include <optional>

namespace tine {
namespace {

using llvm::dyn_cast;
using llvm::ICmpInst;
using llvm::SCEV;

constexpr std::uint64_t kMostShortTurns = 64;
// A constant bound beyond this, such as the wrapping of a 64-bit counter, is how a program says "for ever".
constexpr unsigned kMostBoundBits = 40;

// A test that is made at every turn. The loop goes on while `counter` and `bound` satisfy `stays`.
struct ExitTest {
  const llvm::SCEVAddRecExpr* counter;
  ICmpInst::Predicate stays;
  const SCEV* bound;
  llvm::Value* compared;  // What `counter` describes.
};

std::optional<ExitTest> TestAt(const llvm::BasicBlock& exiting, const llvm::Loop& loop,
                               llvm::ScalarEvolution& evolution, const llvm::DominatorTree& dominators) {
  const auto* branch = dyn_cast<llvm::BranchInst>(exiting.getTerminator());
  const llvm::BasicBlock* latch = loop.getLoopLatch();
  if (branch == nullptr || latch == nullptr || !dominators.dominates(&exiting, latch)) return std::nullopt;
  const auto* compare = dyn_cast<ICmpInst>(branch->getCondition());
  if (compare == nullptr) return std::nullopt;
  ICmpInst::Predicate stays =
      loop.contains(branch->getSuccessor(0)) ? compare->getPredicate() : compare->getInversePredicate();
  const SCEV* left = evolution.getSCEV(compare->getOperand(0));
  const SCEV* right = evolution.getSCEV(compare->getOperand(1));
  const bool is_swapped = evolution.isLoopInvariant(left, &loop);
  if (is_swapped) {
    std::swap(left, right);
    stays = ICmpInst::getSwappedPredicate(stays);
  }
  const auto* counter = dyn_cast<llvm::SCEVAddRecExpr>(left);
  if (counter == nullptr || counter->getLoop() != &loop || !counter->isAffine()) return std::nullopt;
  if (!evolution.isLoopInvariant(right, &loop)) return std::nullopt;
  return ExitTest{counter, stays, right, compare->getOperand(is_swapped ? 1 : 0)};
}

// Scalar evolution assumes that nothing overflows, and so that `for (int i = 0; i != n; i += 2)` ends for any n. This
// says whether the test ends the loop even in a program with such a bug.
bool CannotBeMissed(const ExitTest& test, llvm::ScalarEvolution& evolution) {
  const auto* constant = dyn_cast<llvm::SCEVConstant>(test.counter->getStepRecurrence(evolution));
  if (constant == nullptr) return false;
  const llvm::APInt& step = constant->getAPInt();
  if (test.stays != ICmpInst::ICMP_NE) {
    return (step.isOne() && ICmpInst::isLT(test.stays)) || (step.isAllOnes() && ICmpInst::isGT(test.stays));
  }
  if (step.abs().isOne()) return true;
  const SCEV* distance = evolution.getMinusSCEV(test.bound, test.counter->getStart());
  return step.abs().isPowerOf2() && !llvm::isa<llvm::SCEVCouldNotCompute>(distance) &&
         evolution.getMinTrailingZeros(distance) >= step.countr_zero();
}

}  // namespace

bool CallsNothing(const llvm::Loop& loop) {
  return llvm::all_of(loop.blocks(), [](const llvm::BasicBlock* block) {
    return llvm::none_of(*block, [](const llvm::Instruction& instruction) {
      const auto* call = dyn_cast<llvm::CallBase>(&instruction);
      return call != nullptr && !llvm::isa<llvm::IntrinsicInst>(call) && !call->isInlineAsm();
    });
  });
}

bool IsShort(const llvm::Loop& loop, llvm::ScalarEvolution& evolution, const llvm::DominatorTree& dominators) {
  if (!loop.isInnermost()) return false;
  llvm::SmallVector<llvm::BasicBlock*> exiting_blocks;
  loop.getExitingBlocks(exiting_blocks);
  return llvm::any_of(exiting_blocks, [&](const llvm::BasicBlock* exiting) {
    const std::optional<ExitTest> test = TestAt(*exiting, loop, evolution, dominators);
    const auto* most =
        dyn_cast<llvm::SCEVConstant>(evolution.getExitCount(&loop, exiting, llvm::ScalarEvolution::ConstantMaximum));
    return test && CannotBeMissed(*test, evolution) && most != nullptr && most->getAPInt().ule(kMostShortTurns);
  });
}

std::optional<CountedLoop> ComputeTurns(const llvm::Loop& loop, llvm::ScalarEvolution& evolution,
                                        const llvm::DominatorTree& dominators) {
  // With a second way out, a loop whose bound is huge may well be brief.
  llvm::BasicBlock* exiting = loop.getExitingBlock();
  const std::optional<ExitTest> test =
      exiting == nullptr ? std::nullopt : TestAt(*exiting, loop, evolution, dominators);
  if (!test) return std::nullopt;
  const SCEV* count = evolution.getExitCount(&loop, exiting);
  if (llvm::isa<llvm::SCEVCouldNotCompute>(count) || evolution.getTypeSizeInBits(count->getType()) > 64)
    return std::nullopt;
  const auto* constant = dyn_cast<llvm::SCEVConstant>(count);
  if (constant != nullptr && constant->getAPInt().getActiveBits() > kMostBoundBits) return std::nullopt;

  llvm::Instruction* place = loop.getLoopPreheader()->getTerminator();
  llvm::SCEVExpander expander(evolution, place->getDataLayout(), "turns");
  // Canonical mode would give each outer loop a counter of its own, from which to work out its other variables.
  expander.disableCanonicalMode();
  const SCEV* start = test->counter->getStart();
  const SCEV* step = test->counter->getStepRecurrence(evolution);
  for (const SCEV* needed : {count, start, step, test->bound}) {
    if (!expander.isSafeToExpandAt(needed, place)) return std::nullopt;
  }
  llvm::IRBuilder<> builder(place);
  const auto expand = [&](const SCEV* number) {
    llvm::Value* value = expander.expandCodeFor(number, number->getType(), place);
    return builder.CreateBitOrPointerCast(value, evolution.getEffectiveSCEVType(number->getType()));
  };
  llvm::Value* turns = builder.CreateZExt(expand(count), builder.getInt64Ty());
  const bool is_sure = CannotBeMissed(*test, evolution);
  if (!is_sure) {
    llvm::Value* moved = builder.CreateMul(builder.CreateZExtOrTrunc(turns, step->getType()), expand(step));
    llvm::Value* last = builder.CreateAdd(expand(start), moved);
    llvm::Value* misses = builder.CreateICmp(test->stays, last, expand(test->bound));
    turns = builder.CreateSelect(misses, builder.getInt64(UINT64_MAX), turns);
  }
  const auto* most =
      dyn_cast<llvm::SCEVConstant>(evolution.getExitCount(&loop, exiting, llvm::ScalarEvolution::ConstantMaximum));
  CountedLoop counted = {turns, most == nullptr || most->getAPInt().ugt(kTurnsOfPiece), place};
  if (counted.may_be_long && exiting == loop.getLoopLatch()) {
    counted.test = llvm::cast<llvm::BranchInst>(exiting->getTerminator());
    counted.counter = test->compared;
    counted.start = expander.expandCodeFor(start, start->getType(), place);
    counted.step = expand(step);
  }
  return counted;
}

// Until the loop ends its counter has no value twice. So a piece can end where the counter equals its last.
std::pair<llvm::Instruction*, llvm::Value*> CutIntoPieces(const CountedLoop& loop) {
  llvm::BasicBlock *before = loop.entry->getParent(), *header = loop.entry->getSuccessor(0),
                   *latch = loop.test->getParent();
  llvm::BasicBlock* exit = loop.test->getSuccessor(loop.test->getSuccessor(0) == header ? 1 : 0);
  auto* top = llvm::BasicBlock::Create(header->getContext(), "piece", header->getParent(), header);
  auto* bottom = llvm::BasicBlock::Create(header->getContext(), "piece.end", header->getParent(), latch->getNextNode());
  loop.entry->setSuccessor(0, top);
  header->replacePhiUsesWith(before, top);
  exit->replacePhiUsesWith(latch, bottom);

  llvm::IRBuilder<> builder(top);
  builder.SetCurrentDebugLocation(loop.entry->getDebugLoc());
  const auto carry = [&](llvm::Value* first) {
    llvm::PHINode* carried = builder.CreatePHI(first->getType(), 2);
    carried->addIncoming(first, before);
    return carried;
  };
  const auto advance = [&](llvm::Value* counter, llvm::Value* distance) {
    return counter->getType()->isPointerTy() ? builder.CreatePtrAdd(counter, distance)
                                             : builder.CreateAdd(counter, distance);
  };
  for (llvm::PHINode& variable : header->phis()) {
    llvm::PHINode* carried = carry(variable.getIncomingValueForBlock(top));
    carried->addIncoming(variable.getIncomingValueForBlock(latch), bottom);
    variable.setIncomingValueForBlock(top, carried);
  }
  llvm::PHINode *rest = carry(loop.turns), *first = carry(loop.start);
  llvm::Value* turns = builder.CreateBinaryIntrinsic(llvm::Intrinsic::umin, rest, builder.getInt64(kTurnsOfPiece));
  llvm::Value* last =
      advance(first, builder.CreateMul(builder.CreateZExtOrTrunc(turns, loop.step->getType()), loop.step));
  llvm::Instruction* place = builder.CreateBr(header);

  builder.SetInsertPoint(loop.test);
  if (loop.test->getSuccessor(0) != header) loop.test->swapSuccessors();
  llvm::Value* former = loop.test->getCondition();
  loop.test->setCondition(builder.CreateICmpNE(loop.counter, last));
  loop.test->setSuccessor(1, bottom);
  if (former->use_empty()) llvm::cast<llvm::Instruction>(former)->eraseFromParent();

  builder.SetInsertPoint(bottom);
  rest->addIncoming(builder.CreateSub(rest, builder.getInt64(kTurnsOfPiece + 1)), bottom);
  first->addIncoming(advance(last, loop.step), bottom);
  builder.CreateCondBr(builder.CreateICmpUGT(rest, builder.getInt64(kTurnsOfPiece)), top, exit,
                       llvm::MDBuilder(builder.getContext()).createUnlikelyBranchWeights());
  return {place, turns};
}

}  // namespace tine
