#include "toolchain/compiler/pass/fst_calls.h"

#include <llvm/ADT/StringSwitch.h>
#include <llvm/IR/Instructions.h>

#include "toolchain/compiler/pass/runtime_calls.h"

namespace tine {

void ReportFstCalls(llvm::Function& function) {
  if (function.isDeclaration()) return;
  if (function.getName() == "fstWriterCreate" && function.getReturnType()->isPointerTy()) {
    for (llvm::BasicBlock& block : function) {
      auto* exit = llvm::dyn_cast<llvm::ReturnInst>(block.getTerminator());
      if (exit != nullptr) CallRuntime(*exit, "__tine_on_fst_create", exit->getReturnValue(), function.getReturnType());
    }
  }
  const char* hook = llvm::StringSwitch<const char*>(function.getName())
                         .Case("fstWriterEmitTimeChange", "__tine_on_fst_dump")
                         .Case("fstWriterFlushContext", "__tine_on_fst_flush")
                         .Case("fstWriterClose", "__tine_on_fst_close")
                         .Default(nullptr);
  if (hook == nullptr || function.arg_empty()) return;
  llvm::Argument* writer = function.getArg(0);
  llvm::CallInst* checked = CallRuntime(StartOf(function), hook, {writer}, writer->getType());
  writer->replaceUsesWithIf(checked, [&](const llvm::Use& use) { return use.getUser() != checked; });
}

}  // namespace tine
