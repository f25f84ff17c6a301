#include "toolchain/compiler/pass/second_body.h"

#include <llvm/ADT/DepthFirstIterator.h>
#include <llvm/ADT/SmallVectorExtras.h>
#include <llvm/IR/DebugInfo.h>
#include <llvm/IR/Dominators.h>
#include <llvm/IR/InstIterator.h>
#include <llvm/Transforms/Utils/Cloning.h>
#include <llvm/Transforms/Utils/SSAUpdater.h>

#include "toolchain/compiler/pass/assembly.h"
#include "toolchain/compiler/pass/second_body_scopes.h"
#include "toolchain/compiler/pass/ticks.h"

namespace tine {
namespace {

using llvm::BasicBlock;
using llvm::Instruction;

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
  const auto restated = RestateInlinedVariables(entrances);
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
  for (llvm::DbgRecord* record : restated) record->eraseFromParent();
  GiveOwnScopes(copies);
}

}  // namespace tine
