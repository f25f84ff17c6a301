#include "toolchain/compiler/pass/long_functions.h"

#include <llvm/Analysis/LoopInfo.h>
#include <llvm/IR/DebugInfo.h>
#include <llvm/IR/Dominators.h>
#include <llvm/IR/InstIterator.h>
#include <llvm/IR/Instructions.h>

#include "toolchain/compiler/pass/marks.h"
#include "toolchain/compiler/pass/model_functions.h"
#include "toolchain/compiler/skip/outline.h"

namespace tine {
namespace {

// Both count the calls after which something may have to be cleaned up.
constexpr std::ptrdiff_t kCallsOfLongMethod = 8;
constexpr std::ptrdiff_t kCallsOfLongFunction = 100;

bool EndsInCall(const llvm::BasicBlock* block) { return llvm::isa<llvm::InvokeInst>(block->getTerminator()); }

bool IsLong(const llvm::Function& function, std::ptrdiff_t calls) {
  return llvm::count_if(llvm::make_pointer_range(function), EndsInCall) >= calls;
}

// That is how Verilator spells the :: before a class's name.
bool IsLongMethod(const llvm::Function& function) {
  return function.getName().contains("__03a__03a") && IsLong(function, kCallsOfLongMethod);
}

bool IsLongCode(const llvm::Function& function) {
  if (!IsLongMethod(function) && !IsLong(function, kCallsOfLongFunction)) return false;
  return EvaluatedModuleOf(function) == nullptr && !skip::IsChunk(function);
}

// Clang follows each assignment to a variable through each block, which takes time as their product.
void DeclareVariablesInFrame(llvm::Function& function) {
  for (llvm::Instruction& local : function.getEntryBlock()) {
    if (!llvm::isa<llvm::AllocaInst>(local)) continue;
    for (llvm::DbgVariableRecord* first : llvm::at::getDVRAssignmentMarkers(&local)) {
      llvm::DbgVariableRecord::createDVRDeclare(&local, first->getVariable(), first->getExpression(),
                                                first->getDebugLoc(), *first);
    }
  }
  llvm::at::deleteAll(&function);
}

bool IsKernel(const llvm::Loop* loop) {
  const auto has_mark = [](const llvm::BasicBlock* block) { return llvm::any_of(*block, IsMark); };
  return llvm::none_of(loop->blocks(), EndsInCall) && llvm::any_of(loop->blocks(), has_mark);
}

bool IsInStandardLibrary(const llvm::DIScope* scope) {
  for (; scope != nullptr; scope = scope->getScope()) {
    if (llvm::isa<llvm::DINamespace>(scope) && scope->getName() == "std") return true;
  }
  return false;
}

}  // namespace

void PrepareIfLong(llvm::Function& function) {
  if (function.hasOptSize() && IsLongMethod(function)) function.addFnAttr(llvm::Attribute::MinSize);
  if (IsLongCode(function)) DeclareVariablesInFrame(function);
}

bool IsMostlyCalls(llvm::Function& function) {
  if (!IsLongCode(function)) return false;
  const llvm::LoopInfo loops{llvm::DominatorTree(function)};
  return llvm::none_of(loops.getLoopsInPreorder(), IsKernel);
}

void ForgetInlinedLibraryVariables(llvm::Function& function) {
  if (!IsMostlyCalls(function)) return;
  for (llvm::Instruction& instruction : llvm::instructions(function)) {
    for (llvm::DbgRecord& record : llvm::make_early_inc_range(instruction.getDbgRecordRange())) {
      const llvm::DILocation* place = record.getDebugLoc();
      if (place->getInlinedAt() != nullptr && IsInStandardLibrary(place->getScope())) record.eraseFromParent();
    }
  }
}

}  // namespace tine
