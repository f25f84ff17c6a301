#include "toolchain/compiler/pass/counted_errors.h"

#include "toolchain/compiler/pass/runtime_calls.h"

namespace tine {
namespace {

// Passes on the context, and the method's argument. One that has none sets it to something other than 0.
void ReportSetter(llvm::Function* method, llvm::StringRef hook) {
  if (method == nullptr) return;
  llvm::Instruction& first = StartOf(*method);
  llvm::IRBuilder<> builder(&first);
  llvm::Value* value =
      method->arg_size() > 1 ? builder.CreateZExt(method->getArg(1), builder.getInt32Ty()) : builder.getInt32(1);
  CallRuntime(first, hook, {method->getArg(0), value});
}

}  // namespace

void ReportCountedErrors(llvm::Module& module) {
  ReportSetter(Defined(module, "_ZN16VerilatedContext13errorCountIncEv"), "__tine_on_error_count");
  ReportSetter(Defined(module, "_ZN16VerilatedContext10errorCountEi"), "__tine_on_error_count");
  ReportSetter(Defined(module, "_ZN16VerilatedContext8gotErrorEb"), "__tine_on_got_error");
  if (llvm::Function* destructor = Defined(module, "_ZN16VerilatedContextD2Ev")) {
    CallRuntime(StartOf(*destructor), "__tine_on_errors_end", destructor->getArg(0));
  }
}

}  // namespace tine
