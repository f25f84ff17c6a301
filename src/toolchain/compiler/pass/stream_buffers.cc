#include "toolchain/compiler/pass/stream_buffers.h"

#include <llvm/IR/IRBuilder.h>
#include <llvm/IR/Module.h>
#include <llvm/Transforms/Utils/EscapeEnumerator.h>

namespace tine {
namespace {

// Ends of mangled names, narrow and wide. They match thunks too, whose `this` is the one that a stream points to.
constexpr llvm::StringLiteral kPuts[] = {"8overflowEi", "8overflowEj", "6xsputnEPKcl", "6xsputnEPKwl"};
constexpr llvm::StringLiteral kSync = "4syncEv";

// Clang gives `unnamed_addr` to virtual functions, and to no others that could have these names.
bool MayOverride(const llvm::Function& function) {
  return !function.isDeclaration() && function.hasGlobalUnnamedAddr() && function.getReturnType()->isIntegerTy() &&
         !function.arg_empty() && function.getArg(0)->getType()->isPointerTy();
}

void CallBefore(llvm::Instruction& instruction, llvm::StringRef name) {
  llvm::Function& function = *instruction.getFunction();
  llvm::IRBuilder<> builder(&instruction);
  const auto callee = function.getParent()->getOrInsertFunction(name, builder.getVoidTy(), builder.getPtrTy());
  builder.CreateCall(callee, function.getArg(0))->setDoesNotThrow();
}

void CallWhenUnwound(llvm::Function& function, llvm::StringRef name) {
  if (function.doesNotThrow()) return;
  if (!function.hasPersonalityFn()) {
    auto* type = llvm::FunctionType::get(llvm::Type::getInt32Ty(function.getContext()), /*isVarArg=*/true);
    auto personality = function.getParent()->getOrInsertFunction("__gxx_personality_v0", type);
    function.setPersonalityFn(llvm::cast<llvm::Constant>(personality.getCallee()));
  }
  llvm::EscapeEnumerator exits(function);
  while (llvm::IRBuilder<>* exit = exits.Next()) {
    if (llvm::isa<llvm::ResumeInst>(*exit->GetInsertPoint())) CallBefore(*exit->GetInsertPoint(), name);
  }
}

}  // namespace

void ReportStreamBufferUse(llvm::Function& function) {
  const llvm::StringRef name = function.getName();
  const bool puts = llvm::any_of(kPuts, [&](llvm::StringRef put) { return name.ends_with(put); });
  if ((!puts && !name.ends_with(kSync)) || !MayOverride(function)) return;
  CallBefore(*function.getEntryBlock().getFirstNonPHIOrDbgOrAlloca(),
             puts ? "__tine_buffer_putting" : "__tine_buffer_syncing");
  CallWhenUnwound(function, puts ? "__tine_buffer_left_put" : "__tine_buffer_left_sync");
  // As it returns, because each of these may call the others.
  for (llvm::BasicBlock& block : function) {
    if (!llvm::isa<llvm::ReturnInst>(block.getTerminator())) continue;
    llvm::Instruction* tail_call = block.getTerminatingMustTailCall();
    CallBefore(tail_call != nullptr ? *tail_call : *block.getTerminator(),
               puts ? "__tine_buffer_took_text" : "__tine_buffer_synced");
  }
}

}  // namespace tine
