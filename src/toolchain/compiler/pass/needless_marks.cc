#include "toolchain/compiler/pass/needless_marks.h"

#include <llvm/ADT/DepthFirstIterator.h>
#include <llvm/ADT/MapVector.h>
#include <llvm/ADT/PostOrderIterator.h>
#include <llvm/ADT/SmallVectorExtras.h>
#include <llvm/Analysis/CallGraph.h>
#include <llvm/Analysis/ValueTracking.h>
#include <llvm/IR/DebugInfoMetadata.h>
#include <llvm/IR/IRBuilder.h>
#include <llvm/IR/InstIterator.h>
#include <llvm/IR/IntrinsicInst.h>
#include <llvm/IR/MDBuilder.h>
#include <llvm/IR/PatternMatch.h>
#include <llvm/Support/KnownBits.h>
#include <llvm/Transforms/Utils/BasicBlockUtils.h>
#include <llvm/Transforms/Utils/Local.h>

#include "abi/marked_places.h"
#include "toolchain/compiler/pass/assembly.h"
#include "toolchain/compiler/pass/marks.h"
#include "toolchain/compiler/pass/second_body.h"
#include "toolchain/compiler/pass/ticks.h"

namespace tine {
namespace {

using llvm::BasicBlock;
using llvm::dyn_cast;
using llvm::Instruction;
using llvm::Value;

// Comparing one pointer with the places costs about as much as this many marks.
constexpr std::size_t kMarksWorthAComparison = 8;
// An index is bounded only by its bits, so a wider one would reach far past its object.
constexpr std::uint64_t kMostIndexedBytes = 4096;
constexpr unsigned kMostOffsetBits = 40;

// Distances from a pointer, inclusive.
struct Reach {
  std::int64_t first = 0;
  std::int64_t last = 0;
};
using Reaches = llvm::MapVector<Value*, Reach>;

std::optional<Reach> OffsetsOf(const llvm::GEPOperator& element, const llvm::DataLayout& layout) {
  llvm::MapVector<Value*, llvm::APInt> strides;
  llvm::APInt constant(64, 0);
  if (!element.collectOffset(layout, 64, strides, constant) || !constant.isSignedIntN(kMostOffsetBits)) return {};
  std::uint64_t indexed_bytes = 0;
  for (const auto& [index, stride] : strides) {
    const llvm::KnownBits bits = llvm::computeKnownBits(index, layout);
    if (!bits.isNonNegative()) return {};
    indexed_bytes += bits.getMaxValue().getLimitedValue(UINT16_MAX) * stride.getLimitedValue(UINT16_MAX);
  }
  if (indexed_bytes > kMostIndexedBytes) return {};
  return Reach{.first = constant.getSExtValue(), .last = (constant + indexed_bytes).getSExtValue()};
}

// A pointer that other marks are likely to share, and where this one lies from it.
std::pair<Value*, Reach> Locate(llvm::StoreInst& mark) {
  namespace pattern = llvm::PatternMatch;
  const llvm::DataLayout& layout = mark.getDataLayout();
  Value* base = mark.getPointerOperand();
  Reach reach = {.last = static_cast<std::int64_t>(layout.getTypeStoreSize(mark.getValueOperand()->getType())) - 1};
  while (true) {
    if (pattern::match(base, pattern::m_IntToPtr(pattern::m_PtrToInt(pattern::m_Value(base))))) continue;
    auto* element = dyn_cast<llvm::GEPOperator>(base);
    const std::optional<Reach> offsets = element == nullptr ? std::nullopt : OffsetsOf(*element, layout);
    if (!offsets) return {base, reach};
    reach = {.first = reach.first + offsets->first, .last = reach.last + offsets->last};
    base = element->getPointerOperand();
  }
}

// Where all the marks fall. Empty if that is not worth comparing.
Reaches LocateAll(llvm::ArrayRef<Instruction*> marks) {
  Reaches reaches;
  for (Instruction* mark : marks) {
    if (!llvm::isa<llvm::StoreInst>(mark)) return {};
    const auto [base, reach] = Locate(*llvm::cast<llvm::StoreInst>(mark));
    Reach& all = reaches.insert({base, reach}).first->second;
    all = {.first = std::min(all.first, reach.first), .last = std::max(all.last, reach.last)};
  }
  return reaches.size() * kMarksWorthAComparison <= marks.size() ? reaches : Reaches();
}

// Tells which calls may change `__tine_marked_places`.
class Forks {
 public:
  explicit Forks(llvm::Module& module) {
    llvm::CallGraph calls(module);
    for (const llvm::CallGraphNode* node : llvm::post_order(&calls)) {
      const llvm::Function* function = node->getFunction();
      if (function == nullptr || function->isDeclarationForLinker() || function->isInterposable()) continue;
      if (llvm::none_of(llvm::instructions(*function), [&](const Instruction& one) { return MayFork(one); })) {
        harmless_.insert(function);
      }
    }
  }

  bool MayFork(const Instruction& instruction) const {
    const auto* call = dyn_cast<llvm::CallBase>(&instruction);
    if (call == nullptr || llvm::isa<llvm::IntrinsicInst>(call)) return false;
    if (call->isInlineAsm()) return HasAssemblyText(*call);
    // For a signal's handler at the end of a slice, see guest/marked_places.h.
    return !IsEndOfSlice(*call) && !call->onlyReadsMemory() && !call->onlyAccessesInaccessibleMemOrArgMem() &&
           !harmless_.contains(call->getCalledFunction());
  }

 private:
  llvm::SmallPtrSet<const llvm::Function*, 32> harmless_;
};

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
    const std::vector<Check> checks = PlanChecks(marks);
    const auto rests = llvm::map_to_vector(
        checks, [](const Check& check) { return check.before->getParent()->splitBasicBlock(check.before); });
    AddSecondBody(rests, [&](llvm::ArrayRef<BasicBlock*> copies) {
      for (const auto [check, rest, marked] : llvm::zip(checks, rests, copies)) AddCheck(check, rest, marked);
    });
    for (Instruction* mark : marks) {
      llvm::SmallVector<llvm::WeakTrackingVH> operands(mark->operand_values());
      mark->eraseFromParent();
      llvm::RecursivelyDeleteTriviallyDeadInstructionsPermissive(operands);
    }
  }

 private:
  // It leaves for the marked body if any of `compared` is in a marked place. If there are none, it leaves unless the
  // places are those that the function compared with as it started, or else null.
  struct Check {
    Instruction* before;
    Reaches compared;
  };

  std::vector<Check> PlanChecks(llvm::ArrayRef<Instruction*> marks) {
    // Each pointer is compared as soon as it is known.
    Reaches at_start;
    llvm::MapVector<Instruction*, Reaches> later;
    for (const auto& [base, reach] : LocateAll(marks)) {
      auto* computed = dyn_cast<Instruction>(base);
      const bool is_early =
          computed == nullptr || (computed->getParent()->isEntryBlock() && computed->comesBefore(&start_));
      (is_early ? at_start : later[&*computed->getInsertionPointAfterDef().value()]).insert({base, reach});
    }
    // Only kEverywhere has this.
    if (at_start.empty() && !later.empty()) at_start.insert({llvm::ConstantPointerNull::get(builder_.getPtrTy()), {}});

    std::vector<Check> checks;
    if (!at_start.empty()) checks.push_back({.before = &start_, .compared = at_start});
    llvm::SmallVector<Instruction*> reliant(marks);
    llvm::append_range(reliant, llvm::make_first_range(later));
    for (Instruction* place : PossibleChangesBefore(std::move(reliant))) {
      if (place != &start_ || at_start.empty()) checks.push_back({.before = place, .compared = {}});
    }
    for (const auto& [place, some] : later) checks.push_back({.before = place, .compared = some});
    return checks;
  }

  // On each path to one of those, the instruction after the last call that may have forked; or else the start.
  llvm::SmallVector<Instruction*> PossibleChangesBefore(llvm::SmallVector<Instruction*> pending) const {
    llvm::SmallVector<Instruction*> found;
    llvm::DenseSet<const Instruction*> seen;
    while (!pending.empty()) {
      Instruction* place = pending.pop_back_val();
      if (!seen.insert(place).second) continue;
      llvm::SmallVector<Instruction*> earlier;
      if (place != &*place->getParent()->getFirstInsertionPt()) {
        earlier.push_back(place->getPrevNode());
      } else {
        for (BasicBlock* block : llvm::predecessors(place->getParent())) earlier.push_back(block->getTerminator());
      }
      if (place == &start_ || llvm::any_of(earlier, [&](const Instruction* one) { return forks_.MayFork(*one); })) {
        found.push_back(place);
      } else {
        llvm::append_range(pending, earlier);
      }
    }
    return found;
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
        !CanHaveSecondBody(function)) {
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
