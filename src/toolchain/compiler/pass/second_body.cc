#include "toolchain/compiler/pass/second_body.h"

#include <llvm/ADT/DepthFirstIterator.h>
#include <llvm/ADT/SmallVectorExtras.h>
#include <llvm/BinaryFormat/Dwarf.h>
#include <llvm/IR/DebugInfo.h>
#include <llvm/IR/DebugInfoMetadata.h>
#include <llvm/IR/Dominators.h>
#include <llvm/IR/InstIterator.h>
#include <llvm/Transforms/Utils/Cloning.h>
#include <llvm/Transforms/Utils/SSAUpdater.h>

#include "toolchain/compiler/pass/assembly.h"
#include "toolchain/compiler/pass/ticks.h"

namespace tine {
namespace {

using llvm::BasicBlock;
using llvm::DILocation;
using llvm::Instruction;

// gdb sets a line's breakpoint at only one address in each scope. So the second body has scopes of its own.
class OwnScopes {
 public:
  explicit OwnScopes(llvm::DISubprogram& function)
      : function_(function),
        context_(function.getContext()),
        retained_(function.getRetainedNodes().begin(), function.getRetainedNodes().end()) {}

  void GiveTo(llvm::ArrayRef<BasicBlock*> blocks) {
    for (BasicBlock* block : blocks) {
      for (Instruction& instruction : *block) {
        if (const DILocation* place = instruction.getDebugLoc()) instruction.setDebugLoc(Move(*place, DILocation::get));
        for (llvm::DbgRecord& record : instruction.getDbgRecordRange()) {
          const DILocation* place = record.getDebugLoc();
          if (place->getInlinedAt() != nullptr) record.setDebugLoc(Move(*place, DILocation::get));
        }
      }
    }
    function_.replaceRetainedNodes(llvm::MDTuple::get(context_, retained_));
  }

 private:
  using Make = DILocation* (*)(llvm::LLVMContext&, unsigned, unsigned, llvm::DILocalScope*, DILocation*, bool);

  DILocation* Move(const DILocation& place, Make make) {
    const DILocation* call = place.getInlinedAt();
    if (call != nullptr && !calls_.contains(call)) {
      DILocation* moved = Move(*call, DILocation::getDistinct);
      calls_[call] = moved;
    }
    return make(context_, place.getLine(), place.getColumn(), call != nullptr ? place.getScope() : ScopeWithin(place),
                calls_.lookup(call), place.isImplicitCode());
  }

  // A scope that declares nothing would be dropped, so each uses an empty namespace.
  llvm::DILocalScope* ScopeWithin(const DILocation& place) {
    llvm::DILocalScope*& scope = scopes_[place.getScope()];
    if (scope != nullptr) return scope;
    scope = llvm::DILexicalBlock::getDistinct(context_, place.getScope(), place.getFile(), place.getLine(), 0);
    auto* empty = llvm::DINamespace::get(context_, nullptr, "__tine_marked", /*ExportSymbols=*/false);
    retained_.push_back(
        llvm::DIImportedEntity::get(context_, llvm::dwarf::DW_TAG_imported_module, scope, empty, nullptr, 0));
    return scope;
  }

  llvm::DISubprogram& function_;
  llvm::LLVMContext& context_;
  llvm::SmallVector<llvm::Metadata*> retained_;
  llvm::DenseMap<const DILocation*, DILocation*> calls_;
  llvm::DenseMap<const llvm::DILocalScope*, llvm::DILocalScope*> scopes_;
};

// In the function's order.
llvm::SmallVector<BasicBlock*> BlocksAfter(llvm::ArrayRef<BasicBlock*> entrances) {
  llvm::df_iterator_default_set<BasicBlock*> reached;
  for (BasicBlock* entrance : entrances) {
    llvm::for_each(llvm::depth_first_ext(entrance, reached), [](BasicBlock* /*block*/) {});
  }
  llvm::SmallVector<BasicBlock*> blocks;
  for (BasicBlock& block : *entrances.front()->getParent()) {
    if (reached.contains(&block)) blocks.push_back(&block);
  }
  return blocks;
}

void DropOtherPredecessors(BasicBlock& block) {
  const llvm::SmallPtrSet<BasicBlock*, 8> own(llvm::pred_begin(&block), llvm::pred_end(&block));
  for (llvm::PHINode& phi : block.phis()) {
    phi.removeIncomingValueIf([&](unsigned i) { return !own.contains(phi.getIncomingBlock(i)); });
  }
}

// Those that may be reached through an entrance, with the value that the first body computed.
llvm::SmallVector<llvm::Use*> UsesPastEntrances(Instruction& copy, const llvm::DominatorTree& dominators) {
  llvm::SmallVector<llvm::Use*> uses;
  for (llvm::Use& use : copy.uses()) {
    if (!dominators.dominates(&copy, use)) uses.push_back(&use);
  }
  return uses;
}

// The code generator folds an address into its uses. One that was handed over would take a register in both bodies.
void ComputeAgainIfAddress(llvm::Value& value, const llvm::DominatorTree& dominators) {
  auto* address = llvm::dyn_cast<llvm::GetElementPtrInst>(&value);
  if (address == nullptr) return;
  const auto uses = UsesPastEntrances(*address, dominators);
  for (llvm::Use* use : uses) {
    if (llvm::isa<llvm::PHINode>(use->getUser())) continue;
    Instruction* again = address->clone();
    again->insertBefore(llvm::cast<Instruction>(use->getUser()));
    again->dropLocation();
    use->set(again);
  }
  if (!uses.empty()) ComputeAgainIfAddress(*address->getPointerOperand(), dominators);
}

void JoinValues(Instruction& original, Instruction& copy, const llvm::DominatorTree& dominators) {
  const auto uses = UsesPastEntrances(copy, dominators);
  llvm::SSAUpdater updater;
  if (!uses.empty()) {
    updater.Initialize(copy.getType(), copy.getName());
    updater.AddAvailableValue(original.getParent(), &original);
    updater.AddAvailableValue(copy.getParent(), &copy);
    for (llvm::Use* use : uses) updater.RewriteUse(*use);
  }
  if (!copy.isUsedByMetadata()) return;
  llvm::SmallVector<llvm::DbgValueInst*> none;
  llvm::SmallVector<llvm::DbgVariableRecord*> records;
  llvm::findDbgValues(none, &copy, &records);
  for (llvm::DbgVariableRecord* record : records) {
    BasicBlock* block = record->getParent();
    if (dominators.dominates(copy.getParent(), block)) continue;
    llvm::Value* joined = uses.empty() ? nullptr : updater.FindValueForBlock(block);
    record->replaceVariableLocationOp(&copy, joined != nullptr ? joined : llvm::PoisonValue::get(copy.getType()));
  }
}

}  // namespace

bool CanHaveSecondBody(const llvm::Function& function) {
  if (llvm::any_of(function, [](const BasicBlock& block) { return block.hasAddressTaken(); })) return false;
  return llvm::none_of(llvm::instructions(function), [](const Instruction& instruction) {
    const auto* call = llvm::dyn_cast<llvm::CallBase>(&instruction);
    // Assembly may define a label.
    return call != nullptr && (HasAssemblyText(*call) || MayReturnAgain(*call) || call->cannotDuplicate() ||
                               call->getType()->isTokenTy() || llvm::isa<llvm::CallBrInst>(call));
  });
}

void AddSecondBody(llvm::ArrayRef<BasicBlock*> entrances,
                   llvm::function_ref<void(llvm::ArrayRef<BasicBlock*>)> connect) {
  llvm::Function& function = *entrances.front()->getParent();
  llvm::ValueToValueMapTy copy_of;
  llvm::SmallVector<BasicBlock*> copies;
  llvm::SmallVector<std::pair<Instruction*, Instruction*>> values;
  for (BasicBlock* block : BlocksAfter(entrances)) {
    copy_of[block] = copies.emplace_back(llvm::CloneBasicBlock(block, copy_of, ".marked", &function));
    for (auto [original, copy] : llvm::zip(*block, *copies.back())) values.emplace_back(&original, &copy);
  }
  llvm::remapInstructionsInBlocks(copies, copy_of);
  connect(llvm::map_to_vector(entrances, [&](BasicBlock* block) { return llvm::cast<BasicBlock>(copy_of[block]); }));
  for (BasicBlock* copy : copies) DropOtherPredecessors(*copy);
  const llvm::DominatorTree dominators(function);
  for (const auto& [original, copy] : values) ComputeAgainIfAddress(*copy, dominators);
  for (const auto& [original, copy] : values) JoinValues(*original, *copy, dominators);
  if (llvm::DISubprogram* described = function.getSubprogram()) OwnScopes(*described).GiveTo(copies);
}

}  // namespace tine
