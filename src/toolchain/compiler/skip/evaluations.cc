#include "toolchain/compiler/skip/evaluations.h"

#include <llvm/Transforms/Utils/EscapeEnumerator.h>

#include "toolchain/compiler/pass/runtime_calls.h"
#include "toolchain/compiler/skip/activity.h"
#include "toolchain/compiler/skip/constants.h"

namespace tine::skip {

void ReportEvaluations(llvm::Function& eval_step, Modules& modules, std::uint64_t audit_period, bool samples) {
  llvm::Module& module = *eval_step.getParent();
  llvm::IRBuilder<> builder(module.getContext());
  const Member* table = modules.TablePointerOf(eval_step);
  const std::vector<abi::activity::Signal> signals =
      samples && table != nullptr ? SignalsToSample(*Modules::TargetOf(*table), modules) : std::vector<abi::activity::Signal>();
  llvm::Constant* model = DefineConstant(
      module, llvm::ConstantStruct::getAnon({builder.getInt64(audit_period),
                                             builder.getInt64(table == nullptr ? 0 : table->offset_bytes),
                                             DefineArray(module, signals), builder.getInt64(signals.size())}));
  CallRuntime(StartOf(eval_step), abi::skip::kBeginSymbol, {model, eval_step.getArg(0)});
  // ReportSimulatedTime has made an exception one of these.
  llvm::EscapeEnumerator ways_out(eval_step);
  while (const llvm::IRBuilder<>* last = ways_out.Next()) CallRuntime(*last->GetInsertPoint(), abi::skip::kEndSymbol, {});
}

void ReportDestruction(llvm::Function& function) {
  if (function.isDeclaration() || !function.getName().ends_with("__SymsD2Ev")) return;
  llvm::Value* size_bytes = llvm::IRBuilder<>(function.getContext()).getInt64(function.getParamDereferenceableBytes(0));
  CallRuntime(StartOf(function), abi::skip::kForgetSymbol, {function.getArg(0), size_bytes});
}

}  // namespace tine::skip
