#include "toolchain/compiler/skip/evaluations.h"

#include <llvm/Transforms/Utils/EscapeEnumerator.h>

#include "abi/skipping.h"
#include "toolchain/compiler/pass/runtime_calls.h"

namespace tine::skip {

void ReportEvaluations(llvm::Function& eval_step, std::uint64_t audit_period) {
  CallRuntime(StartOf(eval_step), abi::skip::kBeginSymbol,
              {llvm::IRBuilder<>(eval_step.getContext()).getInt64(audit_period)});
  // ReportSimulatedTime has made an exception one of these.
  llvm::EscapeEnumerator ways_out(eval_step);
  while (const llvm::IRBuilder<>* last = ways_out.Next())
    CallRuntime(*last->GetInsertPoint(), abi::skip::kEndSymbol, {});
}

void ReportDestruction(llvm::Function& function) {
  if (function.isDeclaration() || !function.getName().ends_with("__SymsD2Ev")) return;
  llvm::Value* size_bytes = llvm::IRBuilder<>(function.getContext()).getInt64(function.getParamDereferenceableBytes(0));
  CallRuntime(StartOf(function), abi::skip::kForgetSymbol, {function.getArg(0), size_bytes});
}

}  // namespace tine::skip
