#include "toolchain/compiler/pass/loop_length.h"

#include <llvm/Analysis/ScalarEvolutionExpressions.h>
#include <llvm/IR/Dominators.h>
#include <llvm/IR/IRBuilder.h>
#include <llvm/IR/IntrinsicInst.h>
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
  if (evolution.isLoopInvariant(left, &loop)) {
    std::swap(left, right);
    stays = ICmpInst::getSwappedPredicate(stays);
  }
  const auto* counter = dyn_cast<llvm::SCEVAddRecExpr>(left);
  if (counter == nullptr || counter->getLoop() != &loop || !counter->isAffine()) return std::nullopt;
  if (!evolution.isLoopInvariant(right, &loop)) return std::nullopt;
  return ExitTest{counter, stays, right};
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

llvm::Value* ComputeTurns(const llvm::Loop& loop, llvm::ScalarEvolution& evolution,
                          const llvm::DominatorTree& dominators) {
  // With a second way out, a loop whose bound is huge may well be brief.
  const llvm::BasicBlock* exiting = loop.getExitingBlock();
  const std::optional<ExitTest> test =
      exiting == nullptr ? std::nullopt : TestAt(*exiting, loop, evolution, dominators);
  if (!test) return nullptr;
  const SCEV* count = evolution.getExitCount(&loop, exiting);
  if (llvm::isa<llvm::SCEVCouldNotCompute>(count) || evolution.getTypeSizeInBits(count->getType()) > 64) return nullptr;
  const auto* constant = dyn_cast<llvm::SCEVConstant>(count);
  if (constant != nullptr && constant->getAPInt().getActiveBits() > kMostBoundBits) return nullptr;

  llvm::Instruction* place = loop.getLoopPreheader()->getTerminator();
  llvm::SCEVExpander expander(evolution, place->getDataLayout(), "turns");
  // Canonical mode would give each outer loop a counter of its own, from which to work out its other variables.
  expander.disableCanonicalMode();
  const SCEV* start = test->counter->getStart();
  const SCEV* step = test->counter->getStepRecurrence(evolution);
  for (const SCEV* needed : {count, start, step, test->bound}) {
    if (!expander.isSafeToExpandAt(needed, place)) return nullptr;
  }
  llvm::IRBuilder<> builder(place);
  const auto expand = [&](const SCEV* number) {
    llvm::Value* value = expander.expandCodeFor(number, number->getType(), place);
    return builder.CreateBitOrPointerCast(value, evolution.getEffectiveSCEVType(number->getType()));
  };
  llvm::Value* turns = builder.CreateZExt(expand(count), builder.getInt64Ty());
  if (CannotBeMissed(*test, evolution)) return turns;
  llvm::Value* moved = builder.CreateMul(builder.CreateZExtOrTrunc(turns, step->getType()), expand(step));
  llvm::Value* last = builder.CreateAdd(expand(start), moved);
  llvm::Value* misses = builder.CreateICmp(test->stays, last, expand(test->bound));
  return builder.CreateSelect(misses, builder.getInt64(UINT64_MAX), turns);
}

}  // namespace tine
