#include "toolchain/compiler/pass/waveform_calls.h"

#include <llvm/ADT/StringSwitch.h>
#include <llvm/IR/InstIterator.h>
#include <llvm/IR/Instructions.h>
#include <llvm/Transforms/Utils/BasicBlockUtils.h>

#include <optional>

#include "toolchain/compiler/pass/runtime_calls.h"

namespace tine {
namespace {

// GTKWave's library, which a bench may call itself. It does nothing if it is given null.
void ReportFstapiCalls(llvm::Function& function) {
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
  llvm::SmallVector<llvm::Value*, 2> arguments = {writer};
  if (function.getName() == "fstWriterClose") arguments.push_back(llvm::Constant::getNullValue(writer->getType()));
  llvm::CallInst* checked = CallRuntime(StartOf(function), hook, arguments, writer->getType());
  writer->replaceUsesWithIf(checked, [&](const llvm::Use& use) { return use.getUser() != checked; });
}

llvm::CallInst* ReportThis(llvm::Function& method, llvm::StringRef hook) {
  return CallRuntime(StartOf(method), hook, {method.getArg(0)}, method.getArg(0)->getType());
}

void ReturnIfNull(llvm::CallInst* answer) {
  llvm::Instruction* next = answer->getNextNode();
  llvm::Instruction* end =
      llvm::SplitBlockAndInsertIfThen(llvm::IRBuilder<>(next).CreateIsNull(answer), next, /*Unreachable=*/true);
  llvm::IRBuilder<>(end).CreateRetVoid();
  end->eraseFromParent();
}

// Of the pointer that `close` clears, by which the waveform knows that it is open.
std::optional<std::uint64_t> OffsetOfWriter(llvm::Function& close) {
  for (llvm::Instruction& instruction : llvm::instructions(close)) {
    auto* store = llvm::dyn_cast<llvm::StoreInst>(&instruction);
    if (store == nullptr || !llvm::isa<llvm::ConstantPointerNull>(store->getValueOperand())) continue;
    auto* member = llvm::dyn_cast<llvm::GetElementPtrInst>(store->getPointerOperand());
    llvm::APInt offset(64, 0);
    if (member != nullptr && member->accumulateConstantOffset(close.getParent()->getDataLayout(), offset))
      return offset.getZExtValue();
  }
  return std::nullopt;
}

// Verilator's own class, whichever library is beneath it.
void ReportVerilatedFstCalls(llvm::Function& method) {
  if (method.arg_empty() || !method.getReturnType()->isVoidTy()) return;
  const llvm::StringRef name = method.getName();
  if (name == "_ZN12VerilatedFst4openEPKc") ReportThis(method, "__tine_on_fst_create");
  if (name == "_ZN12VerilatedFst14emitTimeChangeEm") ReportThis(method, "__tine_on_fst_dump");
  if (name == "_ZN12VerilatedFst5flushEv") ReturnIfNull(ReportThis(method, "__tine_on_fst_flush"));
  if (name != "_ZN12VerilatedFst5closeEv") return;
  if (const std::optional<std::uint64_t> offset = OffsetOfWriter(method)) {
    llvm::Instruction& start = StartOf(method);
    llvm::IRBuilder<> builder(&start);
    llvm::Value* handle = builder.CreateConstGEP1_64(builder.getInt8Ty(), method.getArg(0), *offset);
    ReturnIfNull(CallRuntime(start, "__tine_on_fst_close", {method.getArg(0), handle}, handle->getType()));
  }
}

void ReportVerilatedVcdCalls(llvm::Function& method) {
  const llvm::StringRef name = method.getName();
  const bool dumps = name.starts_with("_ZN14VerilatedTraceI12VerilatedVcd") && name.ends_with("4dumpEm");
  const bool closes = name == "_ZN12VerilatedVcd5closeEv";
  if (!dumps && !closes && name != "_ZN12VerilatedVcd4openEPKc") return;
  if (!closes) CallRuntime(StartOf(method), "__tine_on_vcd_use", {method.getArg(0)});
  const char* hook = closes ? "__tine_on_vcd_closed" : dumps ? "__tine_on_vcd_dumped" : "__tine_on_vcd_opened";
  for (llvm::BasicBlock& block : method) {
    if (llvm::isa<llvm::ReturnInst>(block.getTerminator()))
      CallRuntime(*block.getTerminator(), hook, {method.getArg(0)});
  }
}

}  // namespace

void ReportWaveformCalls(llvm::Function& function) {
  if (function.isDeclaration()) return;
  ReportFstapiCalls(function);
  ReportVerilatedFstCalls(function);
  ReportVerilatedVcdCalls(function);
}

}  // namespace tine
