#include "toolchain/compiler/pass/mark_checks.h"

#include <llvm/ADT/PostOrderIterator.h>
#include <llvm/Analysis/CallGraph.h>
#include <llvm/Analysis/ValueTracking.h>
#include <llvm/IR/InstIterator.h>
#include <llvm/IR/IntrinsicInst.h>
#include <llvm/IR/PatternMatch.h>
#include <llvm/Support/KnownBits.h>

#include "toolchain/compiler/pass/assembly.h"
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

// On each path to one of those, the instruction after the last call that may have forked; or else the start.
llvm::SmallVector<Instruction*> PossibleChangesBefore(llvm::SmallVector<Instruction*> pending, const Instruction& start,
                                                      const Forks& forks) {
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
    if (place == &start || llvm::any_of(earlier, [&](const Instruction* one) { return forks.MayFork(*one); })) {
      found.push_back(place);
    } else {
      llvm::append_range(pending, earlier);
    }
  }
  return found;
}

}  // namespace

Forks::Forks(llvm::Module& module) {
  llvm::CallGraph calls(module);
  for (const llvm::CallGraphNode* node : llvm::post_order(&calls)) {
    const llvm::Function* function = node->getFunction();
    if (function == nullptr || function->isDeclarationForLinker() || function->isInterposable()) continue;
    if (llvm::none_of(llvm::instructions(*function), [&](const Instruction& one) { return MayFork(one); })) {
      harmless_.insert(function);
    }
  }
}

bool Forks::MayFork(const Instruction& instruction) const {
  const auto* call = dyn_cast<llvm::CallBase>(&instruction);
  if (call == nullptr || llvm::isa<llvm::IntrinsicInst>(call)) return false;
  if (call->isInlineAsm()) return HasAssemblyText(*call);
  // For a signal's handler at the end of a slice, see guest/marked_places.h.
  return !IsEndOfSlice(*call) && !call->onlyReadsMemory() && !call->onlyAccessesInaccessibleMemOrArgMem() &&
         !harmless_.contains(call->getCalledFunction());
}

std::vector<Check> PlanChecks(llvm::ArrayRef<Instruction*> marks, Instruction& start, const Forks& forks) {
  // Each pointer is compared as soon as it is known.
  Reaches at_start;
  llvm::MapVector<Instruction*, Reaches> later;
  for (const auto& [base, reach] : LocateAll(marks)) {
    auto* computed = dyn_cast<Instruction>(base);
    const bool is_early =
        computed == nullptr || (computed->getParent()->isEntryBlock() && computed->comesBefore(&start));
    (is_early ? at_start : later[&*computed->getInsertionPointAfterDef().value()]).insert({base, reach});
  }
  // Only kEverywhere has this.
  auto* null = llvm::ConstantPointerNull::get(llvm::PointerType::getUnqual(start.getContext()));
  if (at_start.empty() && !later.empty()) at_start.insert({null, {}});

  llvm::SmallVector<Instruction*> reliant(marks);
  llvm::append_range(reliant, llvm::make_first_range(later));
  std::vector<Check> checks;
  if (!at_start.empty()) checks.push_back({.before = &start, .compared = at_start});
  for (Instruction* place : PossibleChangesBefore(std::move(reliant), start, forks)) {
    if (place != &start || at_start.empty()) checks.push_back({.before = place, .compared = {}});
  }
  for (const auto& [place, some] : later) checks.push_back({.before = place, .compared = some});
  return checks;
}

}  // namespace tine
