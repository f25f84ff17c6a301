#include "toolchain/compiler/pass/ticks.h"

#include <llvm/ADT/SCCIterator.h>
#include <llvm/ADT/SetVector.h>
#include <llvm/Analysis/CFG.h>
#include <llvm/Analysis/CallGraph.h>
#include <llvm/Analysis/LoopInfo.h>
#include <llvm/Analysis/ScalarEvolution.h>
#include <llvm/Analysis/TargetLibraryInfo.h>
#include <llvm/IR/Dominators.h>
#include <llvm/IR/IRBuilder.h>
#include <llvm/IR/InstIterator.h>
#include <llvm/IR/IntrinsicInst.h>
#include <llvm/IR/MDBuilder.h>
#include <llvm/Transforms/Utils/BasicBlockUtils.h>
#include <llvm/Transforms/Utils/LoopUtils.h>
#include <llvm/Transforms/Utils/PromoteMemToReg.h>

#include "abi/skipping.h"
#include "abi/ticks.h"
#include "toolchain/compiler/pass/loop_length.h"
#include "toolchain/compiler/skip/dispatch.h"

namespace tine {
namespace {

using llvm::dyn_cast;

constexpr llvm::StringLiteral kEndOfSlice = "__tine_end_of_slice";
constexpr llvm::StringLiteral kWorkLeft = "__tine_work_left", kWorkInReserve = "__tine_work_in_reserve";

void Charge(Charges& charges, llvm::Instruction* place, std::uint64_t work = abi::kWorkPerTick) {
  charges.insert({place, llvm::ConstantInt::get(llvm::Type::getInt64Ty(place->getContext()), work)});
}

// For each loop that calls nothing, and is short or has a known length. Nothing for a short one.
using KnownLoops = llvm::MapVector<const llvm::Loop*, std::optional<CountedLoop>>;

KnownLoops FindKnownLoops(llvm::Function& function, llvm::FunctionAnalysisManager& analyses) {
  auto& loops = analyses.getResult<llvm::LoopAnalysis>(function);
  auto& dominators = analyses.getResult<llvm::DominatorTreeAnalysis>(function);
  auto candidates = loops.getLoopsInPreorder();
  llvm::erase_if(candidates, [&](llvm::Loop* loop) {
    return !CallsNothing(*loop) || (loop->getLoopPreheader() == nullptr &&
                                    llvm::InsertPreheaderForLoop(loop, &dominators, &loops, nullptr, false) == nullptr);
  });
  auto& evolution = analyses.getResult<llvm::ScalarEvolutionAnalysis>(function);
  evolution.forgetAllLoops();
  KnownLoops known;
  for (const llvm::Loop* loop : candidates) {
    if (IsShort(*loop, evolution, dominators)) {
      known[loop] = std::nullopt;
    } else if (const std::optional<CountedLoop> counted = ComputeTurns(*loop, evolution, dominators)) {
      // So that a failure can say which loop would have hung.
      if (const llvm::DebugLoc line = loop->getStartLoc()) counted->entry->setDebugLoc(line);
      known[loop] = counted;
    }
  }
  return known;
}

llvm::Constant* WorkVariable(llvm::Module& module, llvm::StringRef name) {
  auto* variable =
      llvm::cast<llvm::GlobalValue>(module.getOrInsertGlobal(name, llvm::Type::getInt64Ty(module.getContext())));
  variable->setDSOLocal(true);
  return variable;
}

// A long loop pays as it goes. But one that is sure to pass the cap is charged for all its turns before it starts.
void ChargeIfHopeless(const CountedLoop& loop, Charges& charges) {
  llvm::IRBuilder<> builder(loop.entry);
  llvm::Value* is_long = builder.CreateICmpUGT(loop.turns, builder.getInt64(kTurnsOfPiece));
  llvm::MDNode* unlikely = llvm::MDBuilder(builder.getContext()).createUnlikelyBranchWeights();
  llvm::Instruction* place = llvm::SplitBlockAndInsertIfThen(is_long, loop.entry, false, unlikely);
  builder.SetInsertPoint(place);
  const auto load = [&](llvm::StringRef name) {
    return builder.CreateLoad(builder.getInt64Ty(), WorkVariable(*place->getModule(), name));
  };
  llvm::Value* in_slice = load(kWorkLeft);
  llvm::Value* is_hopeless = builder.CreateICmpUGT(loop.turns, builder.CreateAdd(in_slice, load(kWorkInReserve)));
  charges.insert({place, builder.CreateSelect(is_hopeless, loop.turns, builder.getInt64(0))});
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
void PlanLoops(llvm::Function& function, llvm::FunctionAnalysisManager& analyses, Charges& charges) {
  const KnownLoops known = FindKnownLoops(function, analyses);
  llvm::SmallVector<std::pair<const llvm::BasicBlock*, const llvm::BasicBlock*>> back_edges;
  llvm::FindFunctionBackedges(function, back_edges);
  llvm::MapVector<llvm::BasicBlock*, Blocks> sources;
  llvm::SmallPtrSet<const llvm::BasicBlock*, 8> tops_of_unknown;
  for (const auto& [from, to] : back_edges) {
    const llvm::Loop* loop = analyses.getResult<llvm::LoopAnalysis>(function).getLoopFor(to);
    const bool is_turn = loop != nullptr && loop->getHeader() == to && loop->contains(from);
    if (!is_turn || !known.contains(loop)) {
      tops_of_unknown.insert(to);
    } else if (const auto counted = known.lookup(loop); !counted || !counted->may_be_long || counted->test != nullptr) {
      continue;
    }
    sources[const_cast<llvm::BasicBlock*>(to)].insert(const_cast<llvm::BasicBlock*>(from));
  }
  for (const auto& [top, blocks] : sources)
    Charge(charges, PlaceOnEdges(blocks, top), tops_of_unknown.contains(top) ? abi::kWorkPerTick : 1);
  for (const auto& [loop, counted] : known) {
    if (!counted) continue;
    if (!counted->may_be_long) charges.insert({counted->entry, counted->turns});
    if (counted->may_be_long) ChargeIfHopeless(*counted, charges);
    if (counted->test != nullptr) charges.insert(CutIntoPieces(*counted));
  }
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

using Functions = llvm::SmallPtrSet<const llvm::Function*, 4>;

// Whether the call goes to code that this file cannot see, and that may call anything.
bool IsOpaque(const llvm::CallBase& call, const llvm::TargetLibraryInfo& library) {
  if (call.isInlineAsm() || llvm::isa<llvm::IntrinsicInst>(call)) return false;
  const llvm::Function* callee = call.getCalledFunction();
  if (callee == nullptr || callee->isInterposable()) return true;
  if (callee->getName().starts_with(abi::skip::kSymbolPrefix)) return false;  // The ordinary build has no such calls.
  llvm::LibFunc known{};
  return callee->isDeclarationForLinker() && !library.getLibFunc(*callee, known);
}

// `cycle` is the function, and those in its file that it calls and is called by, directly or not.
void PlanCalls(llvm::Function& function, const Functions& cycle, const llvm::TargetLibraryInfo& library,
               Charges& charges) {
  for (llvm::Instruction& instruction : llvm::instructions(function)) {
    auto* call = dyn_cast<llvm::CallInst>(&instruction);
    if (call == nullptr || call->isInlineAsm()) continue;
    if (MayReturnAgain(*call)) Charge(charges, call->getNextNode());
    if (!call->isTailCall() || llvm::isa<llvm::IntrinsicInst>(call)) continue;
    if (!IsOpaque(*call, library) && !cycle.contains(call->getCalledFunction())) continue;
    if (call->isMustTailCall() || IsLastAction(*call)) {
      Charge(charges, call);
    } else {
      call->setTailCallKind(llvm::CallInst::TCK_None);  // So that the code generator cannot think otherwise.
    }
  }
}

// A stream loops in the prebuilt library for as long as its buffer has more to give, or room to take. If the buffer is
// the program's own, these are all of the program that such a loop calls.
void PlanStreamBuffer(llvm::Function& function, Charges& charges) {
  constexpr llvm::StringLiteral kRefills[] = {"9underflowEv", "5uflowEv", "8overflowEi", "8overflowEj"};
  if (llvm::any_of(kRefills, [&](llvm::StringRef refill) { return function.getName().ends_with(refill); })) {
    Charge(charges, &*function.getEntryBlock().getFirstNonPHIOrDbgOrAlloca());
  }
}

// What a call of a function may lead to before any work is counted.
struct Uncounted {
  std::uint64_t calls = 0;
  std::uint64_t opaque_calls = 0;
};
using UncountedByFunction = llvm::DenseMap<const llvm::Function*, Uncounted>;

// The stack bounds the depth of calls but not their number, which can grow exponentially: in a recursion, or in a nest
// of loops that were unrolled. A recursion through other files or through pointers cannot be seen, so a function counts
// if it has two opaque calls. With only one, the calls form a chain.
Uncounted PlanBranching(llvm::Function& function, const Functions& cycle, const llvm::TargetLibraryInfo& library,
                        const UncountedByFunction& callees, Charges& charges) {
  constexpr std::uint64_t kMostUncountedCalls = 2 * abi::kWorkPerTick;
  // A chunk is reached only through an evaluation, which counts. So cutting a function up adds no ticks.
  if (skip::IsCut(function)) return {};
  Uncounted total;
  llvm::SmallVector<llvm::CallBase*> calls;
  for (llvm::Instruction& instruction : llvm::instructions(function)) {
    auto* call = dyn_cast<llvm::CallBase>(&instruction);
    if (call == nullptr) continue;
    if (cycle.contains(call->getCalledFunction())) Charge(charges, call);
    const bool is_opaque = IsOpaque(*call, library);
    if (charges.contains(call) || call->doesNotReturn()) continue;
    if (!is_opaque && !callees.contains(call->getCalledFunction())) continue;
    const Uncounted below = is_opaque ? Uncounted{.opaque_calls = 1} : callees.lookup(call->getCalledFunction());
    total.calls += 1 + below.calls;
    total.opaque_calls += below.opaque_calls;
    calls.push_back(call);
  }
  if (total.calls <= kMostUncountedCalls && total.opaque_calls <= 1) return total;

  const llvm::DominatorTree dominators(function);
  llvm::Instruction* before_all = calls.front();
  for (llvm::CallBase* call : calls) before_all = dominators.findNearestCommonDominator(before_all, call);
  llvm::IRBuilder<> builder(before_all);
  llvm::Value* work = builder.getInt64(total.calls);
  llvm::Value*& charge = charges[before_all];  // A loop that follows may have one there.
  charge = charge == nullptr ? work : builder.CreateBinaryIntrinsic(llvm::Intrinsic::uadd_sat, charge, work);
  return {};
}

// Whether code outside the loop cannot run, and so cannot see the counter, before the loop is left by a plain branch.
bool IsSelfContained(const llvm::Loop& loop) {
  return llvm::all_of(loop.blocks(), [](const llvm::BasicBlock* block) {
    return llvm::isa<llvm::BranchInst, llvm::SwitchInst>(block->getTerminator()) &&
           llvm::none_of(*block, [](const llvm::Instruction& instruction) {
             if (const auto* fill = dyn_cast<llvm::MemIntrinsic>(&instruction)) {  // It may become a call that counts.
               const auto* size = dyn_cast<llvm::ConstantInt>(fill->getLength());
               return size == nullptr || size->getZExtValue() >= abi::kBytesPerWork;
             }
             return llvm::isa<llvm::CallBase>(instruction) && !llvm::isa<llvm::IntrinsicInst>(instruction);
           });
  });
}

// Decrementing memory makes each turn wait for the last one's store. So a loop that calls nothing counts in a register.
class Ticker {
 public:
  Ticker(llvm::Function& function, llvm::Constant* counter, llvm::FunctionCallee end_of_slice)
      : function_(function),
        counter_(counter),
        end_of_slice_(end_of_slice),
        dominators_(function),
        loops_(dominators_) {}

  void Add(const Charges& charges) {
    llvm::SmallVector<llvm::Value*> counters;
    for (const auto& [place, work] : charges) counters.push_back(CounterFor(place->getParent()));
    for (const auto [charge, counter] : llvm::zip(charges, counters)) Spend(charge.first, charge.second, counter);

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
    // Always a new one, since there may be a charge at the end of the old.
    if (llvm::InsertPreheaderForLoop(outermost, &dominators_, &loops_, nullptr, false) == nullptr) return counter_;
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

  void Spend(llvm::Instruction* place, llvm::Value* work, llvm::Value* counter) {
    llvm::IRBuilder<> builder(place);
    llvm::Value* before = builder.CreateLoad(builder.getInt64Ty(), counter);
    llvm::Value* after = builder.CreateSub(before, work);
    builder.CreateStore(after, counter);
    // The counter is below 2^63. Testing the sign, where that will do, saves an instruction.
    const auto* constant = dyn_cast<llvm::ConstantInt>(work);
    llvm::Value* ran_out = constant != nullptr && !constant->isNegative() ? builder.CreateIsNeg(after)
                                                                          : builder.CreateICmpULT(before, work);
    llvm::MDNode* unlikely = llvm::MDBuilder(builder.getContext()).createUnlikelyBranchWeights();
    builder.SetInsertPoint(llvm::SplitBlockAndInsertIfThen(ran_out, place, false, unlikely));
    builder.SetCurrentDebugLocation(place->getDebugLoc());
    if (counter != counter_) builder.CreateStore(after, counter_);
    llvm::CallInst* call = builder.CreateCall(end_of_slice_);
    call->setCallingConv(llvm::CallingConv::PreserveAll);
    call->addFnAttr(llvm::Attribute::NoMerge);
    if (counter != counter_) builder.CreateStore(builder.CreateLoad(builder.getInt64Ty(), counter_), counter);
  }

  llvm::Function& function_;
  llvm::Constant* counter_;
  llvm::FunctionCallee end_of_slice_;
  llvm::DominatorTree dominators_;
  llvm::LoopInfo loops_;
  llvm::MapVector<llvm::Loop*, llvm::AllocaInst*> copies_;
};

}  // namespace

// Under -fno-builtin or -ffreestanding clang does not say that setjmp returns twice. Switching contexts needs no
// such care: it makes a system call, which counts.
bool MayReturnAgain(const llvm::CallBase& call) {
  constexpr llvm::StringLiteral kNames[] = {"setjmp", "_setjmp", "__sigsetjmp"};
  if (call.hasFnAttr(llvm::Attribute::ReturnsTwice) || call.getIntrinsicID() == llvm::Intrinsic::eh_sjlj_setjmp)
    return true;
  const llvm::Function* callee = call.getCalledFunction();
  // Nothing may follow a call that must be a tail call.
  return callee != nullptr && !call.isMustTailCall() && llvm::is_contained(kNames, callee->getName());
}

bool IsEndOfSlice(const llvm::CallBase& call) { return call.getCalledOperand()->getName() == kEndOfSlice; }

TickPlan PlanTicks(llvm::Module& module, llvm::FunctionAnalysisManager& analyses) {
  TickPlan plan;
  UncountedByFunction uncounted;
  llvm::CallGraph calls(module);
  for (auto group = llvm::scc_begin(&calls); !group.isAtEnd(); ++group) {
    Functions cycle;
    for (const llvm::CallGraphNode* node : *group) cycle.insert(node->getFunction());
    cycle.erase(nullptr);
    for (const llvm::CallGraphNode* node : *group) {
      llvm::Function* function = node->getFunction();
      if (function == nullptr || function->isDeclaration()) continue;
      const auto& library = analyses.getResult<llvm::TargetLibraryAnalysis>(*function);
      Charges charges;
      PlanLoops(*function, analyses, charges);
      PlanCalls(*function, cycle, library, charges);
      PlanStreamBuffer(*function, charges);
      const Uncounted below = PlanBranching(*function, cycle, library, uncounted, charges);
      if (!skip::IsCut(*function)) uncounted[function] = below;
      if (!charges.empty()) plan[function] = std::move(charges);
    }
  }
  return plan;
}

void AddTicks(llvm::Module& module, const TickPlan& plan) {
  if (plan.empty()) return;
  llvm::LLVMContext& context = module.getContext();
  llvm::Constant* counter = WorkVariable(module, kWorkLeft);
  const auto attributes = llvm::AttributeList::get(context, llvm::AttributeList::FunctionIndex,
                                                   {llvm::Attribute::NoUnwind, llvm::Attribute::Cold});
  llvm::FunctionCallee end_of_slice =
      module.getOrInsertFunction(kEndOfSlice, attributes, llvm::Type::getVoidTy(context));
  // So that no loop spills a register for the sake of it.
  llvm::cast<llvm::Function>(end_of_slice.getCallee())->setCallingConv(llvm::CallingConv::PreserveAll);
  for (const auto& [function, charges] : plan) Ticker(*function, counter, end_of_slice).Add(charges);
}

}  // namespace tine
