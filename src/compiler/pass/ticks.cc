#include "compiler/pass/ticks.h"

#include <llvm/ADT/SCCIterator.h>
#include <llvm/ADT/SetVector.h>
#include <llvm/Analysis/CFG.h>
#include <llvm/Analysis/CallGraph.h>
#include <llvm/Analysis/LoopInfo.h>
#include <llvm/Analysis/ScalarEvolution.h>
#include <llvm/Analysis/ScalarEvolutionExpressions.h>
#include <llvm/Analysis/TargetLibraryInfo.h>
#include <llvm/IR/Dominators.h>
#include <llvm/IR/IRBuilder.h>
#include <llvm/IR/InstIterator.h>
#include <llvm/IR/IntrinsicInst.h>
#include <llvm/IR/MDBuilder.h>
#include <llvm/Transforms/Utils/BasicBlockUtils.h>
#include <llvm/Transforms/Utils/LoopUtils.h>
#include <llvm/Transforms/Utils/PromoteMemToReg.h>

namespace tine {
namespace {

using llvm::dyn_cast;
using Places = llvm::SmallSetVector<llvm::Instruction*, 8>;

// A loop whose only bound is a constant beyond this, such as the wrapping of a 64-bit counter, is as good as endless.
constexpr unsigned kMostBoundBits = 40;

bool IsFinite(const llvm::Loop& loop, llvm::ScalarEvolution& evolution) {
  const llvm::SCEV* bound = evolution.getSymbolicMaxBackedgeTakenCount(&loop);
  if (llvm::isa<llvm::SCEVCouldNotCompute>(bound)) bound = evolution.getConstantMaxBackedgeTakenCount(&loop);
  if (const auto* constant = dyn_cast<llvm::SCEVConstant>(bound)) {
    return constant->getAPInt().getActiveBits() <= kMostBoundBits;
  }
  return !llvm::isa<llvm::SCEVCouldNotCompute>(bound);
}

using Blocks = llvm::SmallSetVector<llvm::BasicBlock*, 2>;

// A place that is passed on each jump from `sources` to `top`. If it can be helped, entering the loop does not pass it:
// simulators are full of loops that mostly run once.
llvm::Instruction* PlaceOnEdges(const Blocks& sources, llvm::BasicBlock* top) {
  const auto is_plain = [](const llvm::BasicBlock* source) {
    return !llvm::isa<llvm::IndirectBrInst, llvm::CallBrInst>(source->getTerminator());
  };
  if (top->isEHPad() || !llvm::all_of(sources, is_plain)) return &*top->getFirstInsertionPt();
  llvm::Instruction* jump = llvm::SplitBlockPredecessors(top, sources.getArrayRef(), ".tick")->getTerminator();
  // So that a failure can say which loop hung.
  const llvm::DebugLoc& line = sources.front()->getTerminator()->getDebugLoc();
  if (line && line.getLine() != 0) jump->setDebugLoc(line);
  return jump;
}

// Every cycle has an edge that a depth-first search finds going back, even one made with goto that is not a loop.
void PlanLoops(llvm::Function& function, llvm::FunctionAnalysisManager& analyses, Places& places) {
  llvm::SmallVector<std::pair<const llvm::BasicBlock*, const llvm::BasicBlock*>> back_edges;
  llvm::FindFunctionBackedges(function, back_edges);
  llvm::MapVector<llvm::BasicBlock*, Blocks> sources;
  for (const auto& [from, to] : back_edges) {
    const llvm::Loop* loop = analyses.getResult<llvm::LoopAnalysis>(function).getLoopFor(to);
    const bool is_turn = loop != nullptr && loop->getHeader() == to && loop->contains(from);
    if (is_turn && IsFinite(*loop, analyses.getResult<llvm::ScalarEvolutionAnalysis>(function))) continue;
    sources[const_cast<llvm::BasicBlock*>(to)].insert(const_cast<llvm::BasicBlock*>(from));
  }
  for (const auto& [top, blocks] : sources) places.insert(PlaceOnEdges(blocks, top));
}

// Whether nothing that makes code comes between an instruction and the return.
bool IsLastAction(const llvm::Instruction& instruction) {
  llvm::SmallPtrSet<const llvm::BasicBlock*, 4> seen;
  for (const llvm::Instruction* next = instruction.getNextNode(); !llvm::isa<llvm::ReturnInst>(next);) {
    if (const auto* branch = dyn_cast<llvm::BranchInst>(next); branch != nullptr && branch->isUnconditional()) {
      if (!seen.insert(branch->getSuccessor(0)).second) return false;
      next = &branch->getSuccessor(0)->front();
    } else if (next->isTerminator() || (next->mayHaveSideEffects() && !llvm::isa<llvm::IntrinsicInst>(next))) {
      return false;
    } else {
      next = next->getNextNode();
    }
  }
  return true;
}

// A function, and those in its file that it calls and is called by, directly or not.
using Cycle = llvm::SmallPtrSet<llvm::Function*, 4>;

// Whether a chain of jumps from this call might come back to it with no other tick on the way.
bool MayLeadBack(const llvm::CallInst& call, const Cycle& cycle, const llvm::TargetLibraryInfo& library) {
  llvm::Function* callee = call.getCalledFunction();
  if (callee == nullptr || callee->isInterposable()) return true;
  llvm::LibFunc known{};
  return callee->isDeclaration() ? !library.getLibFunc(*callee, known) : cycle.contains(callee);
}

void PlanCalls(llvm::Function& function, const Cycle& cycle, const llvm::TargetLibraryInfo& library, Places& places) {
  for (llvm::Instruction& instruction : llvm::instructions(function)) {
    auto* call = dyn_cast<llvm::CallInst>(&instruction);
    if (call == nullptr || call->isInlineAsm()) continue;
    if (call->canReturnTwice() || call->getIntrinsicID() == llvm::Intrinsic::eh_sjlj_setjmp) {
      places.insert(call->getNextNode());
    }
    if (!call->isTailCall() || llvm::isa<llvm::IntrinsicInst>(call)) continue;
    if (!MayLeadBack(*call, cycle, library)) continue;
    if (call->isMustTailCall() || IsLastAction(*call)) {
      places.insert(call);
    } else {
      call->setTailCallKind(llvm::CallInst::TCK_None);  // So that the code generator cannot think otherwise.
    }
  }
}

// Whether code outside the loop cannot run, and so cannot see the counter, before the loop is left by a plain branch.
bool IsSelfContained(const llvm::Loop& loop) {
  return llvm::all_of(loop.blocks(), [](const llvm::BasicBlock* block) {
    return llvm::isa<llvm::BranchInst, llvm::SwitchInst>(block->getTerminator()) &&
           llvm::none_of(*block, [](const llvm::Instruction& instruction) {
             return llvm::isa<llvm::CallBase>(instruction) && !llvm::isa<llvm::IntrinsicInst>(instruction);
           });
  });
}

// Decrementing memory makes each turn wait for the last one's store. So a loop that calls nothing counts in a register.
class Ticker {
 public:
  Ticker(llvm::Function& function, llvm::Constant* counter, llvm::FunctionCallee out_of_ticks)
      : function_(function),
        counter_(counter),
        out_of_ticks_(out_of_ticks),
        dominators_(function),
        loops_(dominators_) {}

  void TickBefore(llvm::ArrayRef<llvm::Instruction*> places) {
    llvm::SmallVector<llvm::Value*> counters;
    for (llvm::Instruction* place : places) counters.push_back(CounterFor(place->getParent()));
    for (const auto [place, counter] : llvm::zip(places, counters)) Tick(place, counter);

    llvm::SmallVector<llvm::AllocaInst*> copies;
    for (const auto& [loop, copy] : copies_) copies.push_back(copy);
    dominators_.recalculate(function_);
    llvm::PromoteMemToReg(copies, dominators_);
  }

 private:
  llvm::Value* CounterFor(llvm::BasicBlock* block) {
    llvm::Loop* outermost = nullptr;
    for (llvm::Loop* loop = loops_.getLoopFor(block); loop != nullptr && IsSelfContained(*loop);
         loop = loop->getParentLoop()) {
      outermost = loop;
    }
    if (outermost == nullptr || function_.hasOptNone()) return counter_;
    if (llvm::AllocaInst* copy = copies_.lookup(outermost)) return copy;
    if (outermost->getLoopPreheader() == nullptr &&
        llvm::InsertPreheaderForLoop(outermost, &dominators_, &loops_, nullptr, false) == nullptr) {
      return counter_;
    }
    llvm::formDedicatedExitBlocks(outermost, &dominators_, &loops_, nullptr, false);
    return copies_[outermost] = CopyCounterAround(*outermost);
  }

  llvm::AllocaInst* CopyCounterAround(const llvm::Loop& loop) {
    llvm::IRBuilder<> builder(&function_.getEntryBlock().front());
    llvm::AllocaInst* copy = builder.CreateAlloca(builder.getInt64Ty());
    builder.SetInsertPoint(loop.getLoopPreheader()->getTerminator());
    builder.CreateStore(builder.CreateLoad(builder.getInt64Ty(), counter_), copy);
    llvm::SmallVector<llvm::BasicBlock*> exits;
    loop.getUniqueExitBlocks(exits);
    for (llvm::BasicBlock* exit : exits) {
      builder.SetInsertPoint(exit, exit->getFirstInsertionPt());
      builder.CreateStore(builder.CreateLoad(builder.getInt64Ty(), copy), counter_);
    }
    return copy;
  }

  void Tick(llvm::Instruction* place, llvm::Value* counter) {
    llvm::IRBuilder<> builder(place);
    llvm::Value* left = builder.CreateSub(builder.CreateLoad(builder.getInt64Ty(), counter), builder.getInt64(1));
    builder.CreateStore(left, counter);
    llvm::MDNode* unlikely = llvm::MDBuilder(builder.getContext()).createUnlikelyBranchWeights();
    builder.SetInsertPoint(llvm::SplitBlockAndInsertIfThen(builder.CreateIsNeg(left), place, true, unlikely));
    builder.SetCurrentDebugLocation(place->getDebugLoc());
    builder.CreateCall(out_of_ticks_)->addFnAttr(llvm::Attribute::NoMerge);
  }

  llvm::Function& function_;
  llvm::Constant* counter_;
  llvm::FunctionCallee out_of_ticks_;
  llvm::DominatorTree dominators_;
  llvm::LoopInfo loops_;
  llvm::MapVector<llvm::Loop*, llvm::AllocaInst*> copies_;
};

}  // namespace

TickPlan PlanTicks(llvm::Module& module, llvm::FunctionAnalysisManager& analyses) {
  TickPlan plan;
  llvm::CallGraph calls(module);
  for (auto group = llvm::scc_begin(&calls); !group.isAtEnd(); ++group) {
    Cycle cycle;
    for (const llvm::CallGraphNode* node : *group) cycle.insert(node->getFunction());
    for (const llvm::CallGraphNode* node : *group) {
      llvm::Function* function = node->getFunction();
      if (function == nullptr || function->isDeclaration()) continue;
      Places places;
      PlanLoops(*function, analyses, places);
      PlanCalls(*function, cycle, analyses.getResult<llvm::TargetLibraryAnalysis>(*function), places);
      if (!places.empty()) plan[function].assign(places.begin(), places.end());
    }
  }
  return plan;
}

void AddTicks(llvm::Module& module, const TickPlan& plan) {
  if (plan.empty()) return;
  llvm::LLVMContext& context = module.getContext();
  auto* counter =
      llvm::cast<llvm::GlobalValue>(module.getOrInsertGlobal("__tine_ticks_left", llvm::Type::getInt64Ty(context)));
  counter->setDSOLocal(true);
  const auto attributes =
      llvm::AttributeList::get(context, llvm::AttributeList::FunctionIndex,
                               {llvm::Attribute::NoReturn, llvm::Attribute::NoUnwind, llvm::Attribute::Cold});
  const llvm::FunctionCallee out_of_ticks =
      module.getOrInsertFunction("__tine_out_of_ticks", attributes, llvm::Type::getVoidTy(context));
  for (const auto& [function, places] : plan) Ticker(*function, counter, out_of_ticks).TickBefore(places);
}

}  // namespace tine
