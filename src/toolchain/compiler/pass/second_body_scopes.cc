#include "toolchain/compiler/pass/second_body_scopes.h"

#include <llvm/BinaryFormat/Dwarf.h>
#include <llvm/IR/CFG.h>
#include <llvm/IR/DebugInfoMetadata.h>
#include <llvm/IR/Dominators.h>
#include <llvm/IR/InstIterator.h>

namespace tine {
namespace {

using llvm::BasicBlock;
using llvm::DbgVariableRecord;
using llvm::DILocation;
using llvm::Instruction;

class OwnScopes {
 public:
  OwnScopes(llvm::DISubprogram& function, const DILocation* start)
      : function_(function),
        start_(start),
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
    // Both bodies begin the first line together.
    if (start_ != nullptr && start_->getScope() == place.getScope() && start_->getLine() == place.getLine())
      return place.getScope();
    llvm::DILocalScope*& scope = scopes_[place.getScope()];
    if (scope != nullptr) return scope;
    scope = llvm::DILexicalBlock::getDistinct(context_, place.getScope(), place.getFile(), place.getLine(), 0);
    auto* empty = llvm::DINamespace::get(context_, nullptr, "__tine_marked", /*ExportSymbols=*/false);
    retained_.push_back(
        llvm::DIImportedEntity::get(context_, llvm::dwarf::DW_TAG_imported_module, scope, empty, nullptr, 0));
    return scope;
  }

  llvm::DISubprogram& function_;
  const DILocation* start_;
  llvm::LLVMContext& context_;
  llvm::SmallVector<llvm::Metadata*> retained_;
  llvm::DenseMap<const DILocation*, DILocation*> calls_;
  llvm::DenseMap<const llvm::DILocalScope*, llvm::DILocalScope*> scopes_;
};

class InlinedVariables {
 public:
  explicit InlinedVariables(llvm::Function& function) : dominators_(function) {
    for (Instruction& instruction : llvm::instructions(function)) {
      for (DbgVariableRecord& record : llvm::filterDbgVars(instruction.getDbgRecordRange())) {
        if (record.getDebugLoc().getInlinedAt() != nullptr) records_[instruction.getParent()].push_back(&record);
      }
    }
  }

  // The records that hold on every path to the block, for the inlined calls that it is in. The latest is first.
  llvm::SmallVector<DbgVariableRecord*> KnownAt(BasicBlock& entrance) {
    const auto calls = CallsAround(entrance);
    llvm::SmallVector<DbgVariableRecord*> known;
    if (calls.empty()) return known;
    llvm::DenseSet<llvm::DebugVariable> found;
    llvm::DenseSet<llvm::DebugVariableAggregate> uncertain;
    llvm::SmallPtrSet<BasicBlock*, 16> passed;
    for (const auto* node = dominators_.getNode(&entrance); node->getIDom() != nullptr; node = node->getIDom()) {
      BasicBlock* above = node->getIDom()->getBlock();
      llvm::SmallVector<BasicBlock*> between(llvm::predecessors(node->getBlock()));
      while (!between.empty()) {
        BasicBlock* block = between.pop_back_val();
        if (block == above || !passed.insert(block).second) continue;
        for (const DbgVariableRecord* record : records_[block]) uncertain.insert(llvm::DebugVariable(record));
        llvm::append_range(between, llvm::predecessors(block));
      }
      for (DbgVariableRecord* record : llvm::reverse(records_[above])) {
        const llvm::DebugVariable variable(record);
        if (calls.contains(variable.getInlinedAt()) && !uncertain.contains(variable) && found.insert(variable).second) {
          known.push_back(record);
        }
      }
    }
    return known;
  }

 private:
  static llvm::SmallPtrSet<const DILocation*, 8> CallsAround(BasicBlock& entrance) {
    llvm::SmallPtrSet<const DILocation*, 8> calls;
    for (const Instruction& instruction : llvm::concat<Instruction>(*entrance.getSinglePredecessor(), entrance)) {
      for (const DILocation* place = instruction.getDebugLoc(); place != nullptr; place = place->getInlinedAt()) {
        if (place->getInlinedAt() != nullptr) calls.insert(place->getInlinedAt());
      }
    }
    return calls;
  }

  llvm::DominatorTree dominators_;
  llvm::DenseMap<const BasicBlock*, llvm::SmallVector<DbgVariableRecord*>> records_;
};

}  // namespace

llvm::SmallVector<llvm::DbgRecord*> RestateInlinedVariables(llvm::ArrayRef<BasicBlock*> entrances) {
  InlinedVariables variables(*entrances.front()->getParent());
  llvm::SmallVector<llvm::DbgRecord*> restated;
  for (BasicBlock* entrance : entrances) {
    for (const DbgVariableRecord* record : variables.KnownAt(*entrance)) {
      entrance->insertDbgRecordBefore(restated.emplace_back(record->clone()), entrance->begin());
    }
  }
  return restated;
}

void GiveOwnScopes(llvm::ArrayRef<BasicBlock*> copies) {
  const llvm::Function& function = *copies.front()->getParent();
  if (function.getSubprogram() == nullptr) return;
  OwnScopes(*function.getSubprogram(), function.getEntryBlock().back().getDebugLoc()).GiveTo(copies);
}

}  // namespace tine
