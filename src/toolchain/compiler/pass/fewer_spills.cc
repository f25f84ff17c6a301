#include "toolchain/compiler/pass/fewer_spills.h"

#include <llvm/Analysis/PostDominators.h>
#include <llvm/IR/Dominators.h>
#include <llvm/IR/IRBuilder.h>
#include <llvm/Transforms/Utils/Local.h>

#include "toolchain/compiler/pass/signal_accesses.h"

namespace tine {
namespace {

using llvm::dyn_cast;
using llvm::Instruction;

// A value that is not used for this many instructions has probably lost its register.
constexpr int kFar = 30;

// The loads and stores that show that a signal holds the value.
llvm::SmallVector<Instruction*> AccessesTo(llvm::Value& value) {
  llvm::SmallVector<Instruction*> accesses;
  if (!llvm::isa<Instruction>(value) || !value.getType()->isIntegerTy()) return accesses;
  if (SignalAccesses::SignalOf(value)) accesses.push_back(llvm::cast<Instruction>(&value));
  for (llvm::User* user : value.users()) {
    if (SignalAccesses::SignalOf(*user)) accesses.push_back(llvm::cast<Instruction>(user));
  }
  return accesses;
}

// Whether one machine instruction makes it from a signal.
bool IsViewOfSignal(Instruction& value) {
  const bool is_view = llvm::isa<llvm::ZExtInst, llvm::TruncInst>(value) ||
                       (llvm::isa<llvm::ICmpInst>(value) && llvm::isa<llvm::Constant>(value.getOperand(1)));
  return is_view && AccessesTo(value).empty() && !AccessesTo(*value.getOperand(0)).empty();
}

llvm::Value* AddressAgain(Instruction& access, Instruction& before) {
  llvm::IRBuilder<> builder(&before);
  const std::int64_t offset = SignalAccesses::SignalOf(access).value_or(SignalAccesses::Signal()).begin;
  return builder.CreateConstGEP1_64(builder.getInt8Ty(), access.getFunction()->getArg(0), offset);
}

// One pass over the function as it now is.
class Shortener {
 public:
  Shortener(llvm::Function& function, llvm::AAResults& aliases, const llvm::DominatorTree& dominators)
      : accesses_(function, aliases), dominators_(dominators) {}

  void StoreEarly(const llvm::PostDominatorTree& post_dominators) {
    llvm::SmallVector<std::pair<llvm::StoreInst*, Instruction*>> moves;
    for (Instruction* instruction : accesses_.in_order()) {
      auto* store = dyn_cast<llvm::StoreInst>(instruction);
      if (store == nullptr || !SignalAccesses::SignalOf(*store)) continue;
      if (Instruction* place = EarlierPlaceFor(*store, post_dominators)) moves.emplace_back(store, place);
    }
    // Copies, since one store may be another's place.
    for (const auto& [store, place] : moves) {
      Instruction* copy = store->clone();
      copy->setOperand(llvm::StoreInst::getPointerOperandIndex(), AddressAgain(*store, *place));
      copy->insertBefore(place);
    }
    for (const auto& [store, place] : moves) store->eraseFromParent();
  }

  void ConvertAgain() {
    for (Instruction* value : accesses_.in_order()) {
      if (!IsViewOfSignal(*value)) continue;
      MakeAgainIfFar(*value, NeedsOf(*value), [&](const Need& need) {
        Instruction* copy = value->clone();
        copy->insertBefore(need.before);
        copy->setDebugLoc(need.before->getDebugLoc());
        return copy;
      });
    }
    llvm::RecursivelyDeleteTriviallyDeadInstructionsPermissive(replaced_);
  }

  void LoadAgain() {
    for (Instruction* value : accesses_.in_order()) LoadAgain(*value);
    llvm::RecursivelyDeleteTriviallyDeadInstructionsPermissive(replaced_);
  }

 private:
  struct Need {
    llvm::Use* use;
    Instruction* before;
    int number;
  };

  // Null unless that is near to where its value is computed, and far from where it is.
  Instruction* EarlierPlaceFor(llvm::StoreInst& store, const llvm::PostDominatorTree& post_dominators) {
    const auto* value = dyn_cast<Instruction>(store.getValueOperand());
    if (value == nullptr || !accesses_.RunsAtMostOnce(*store.getParent())) return nullptr;
    const int computed = accesses_.NumberOf(*value);
    const int end = std::min(accesses_.NumberOf(store) - kFar, computed + (2 * kFar));
    if (end <= computed) return nullptr;
    for (int number = accesses_.LastUse(store, computed) + 1; number < end; ++number) {
      Instruction* place = accesses_.in_order()[number];
      const llvm::BasicBlock* block = place->getParent();
      if (!llvm::isa<llvm::PHINode>(place) && !place->isEHPad() && accesses_.RunsAtMostOnce(*block) &&
          dominators_.dominates(block, store.getParent()) && post_dominators.dominates(store.getParent(), block)) {
        return place;
      }
    }
    return nullptr;
  }

  void LoadAgain(Instruction& value) {
    const auto accesses = AccessesTo(value);
    const auto needs = accesses.empty() ? llvm::SmallVector<Need>() : NeedsOf(value);
    if (needs.empty() || needs.back().number - accesses_.NumberOf(value) <= kFar) return;
    llvm::SmallVector<std::pair<Instruction*, int>> holds_until;
    for (Instruction* access : accesses) {
      if (!accesses_.RunsAtMostOnce(*access->getParent())) continue;
      holds_until.emplace_back(access, accesses_.NextWrite(*access, needs.back().number));
    }
    MakeAgainIfFar(value, needs, [&](const Need& need) -> Instruction* {
      for (const auto& [access, until] : holds_until) {
        if (need.number <= accesses_.NumberOf(*access) || need.number > until || !Reaches(*access, need)) continue;
        llvm::LoadInst* load = llvm::IRBuilder<>(need.before)
                                   .CreateAlignedLoad(value.getType(), AddressAgain(*access, *need.before),
                                                      llvm::getLoadStoreAlignment(access));
        load->setAAMetadata(access->getAAMetadata());
        return load;
      }
      return &value;
    });
  }

  // Those outside loops, in order.
  llvm::SmallVector<Need> NeedsOf(Instruction& value) const {
    llvm::SmallVector<Need> needs;
    for (llvm::Use& use : value.uses()) {
      auto* before = llvm::cast<Instruction>(use.getUser());
      if (auto* phi = dyn_cast<llvm::PHINode>(before)) before = phi->getIncomingBlock(use)->getTerminator();
      if (accesses_.RunsAtMostOnce(*before->getParent())) needs.push_back({&use, before, accesses_.NumberOf(*before)});
    }
    std::ranges::sort(needs, {}, &Need::number);
    return needs;
  }

  // Whether every path to the need passes that earlier instruction.
  bool Reaches(const Instruction& earlier, const Need& need) const {
    return dominators_.dominates(earlier.getParent(), need.before->getParent());
  }

  void MakeAgainIfFar(Instruction& value, llvm::ArrayRef<Need> needs,
                      llvm::function_ref<Instruction*(const Need&)> make) {
    Instruction* latest = &value;
    int last_needed = accesses_.NumberOf(value);
    for (const Need& need : needs) {
      if (need.number - last_needed > kFar || !Reaches(*latest, need)) latest = make(need);
      need.use->set(latest);
      last_needed = need.number;
    }
    replaced_.emplace_back(&value);
  }

  SignalAccesses accesses_;
  const llvm::DominatorTree& dominators_;
  llvm::SmallVector<llvm::WeakTrackingVH> replaced_;  // Perhaps in all their uses.
};

}  // namespace

void KeepSignalsInModule(llvm::Function& function, llvm::AAResults& aliases) {
  const llvm::DominatorTree dominators(function);
  Shortener(function, aliases, dominators).StoreEarly(llvm::PostDominatorTree(function));
  Shortener(function, aliases, dominators).ConvertAgain();
  Shortener(function, aliases, dominators).LoadAgain();
}

}  // namespace tine
