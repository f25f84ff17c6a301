// How the parts of the pass that know simulators reach the guest runtime.
#pragma once

#include <llvm/ADT/SmallVectorExtras.h>
#include <llvm/IR/IRBuilder.h>
#include <llvm/IR/Module.h>

namespace tine {

// The function may read and write anything. It returns nothing, unless there is a `result`.
inline llvm::CallInst* CallRuntime(llvm::Instruction& before, llvm::StringRef name,
                                   llvm::ArrayRef<llvm::Value*> arguments, llvm::Type* result = nullptr) {
  llvm::IRBuilder<> builder(&before);
  const auto types = llvm::map_to_vector(arguments, [](llvm::Value* argument) { return argument->getType(); });
  auto* type = llvm::FunctionType::get(result == nullptr ? builder.getVoidTy() : result, types, /*isVarArg=*/false);
  llvm::CallInst* call = builder.CreateCall(before.getModule()->getOrInsertFunction(name, type), arguments);
  call->setDoesNotThrow();
  return call;
}

// Null unless the module has its body.
inline llvm::Function* Defined(llvm::Module& module, llvm::StringRef name) {
  llvm::Function* function = module.getFunction(name);
  return function == nullptr || function->isDeclaration() ? nullptr : function;
}

inline llvm::Instruction& StartOf(llvm::Function& function) {
  return *function.getEntryBlock().getFirstNonPHIOrDbgOrAlloca();
}

// Defines a symbol whose mere presence in the program tells the runtime something.
inline void DefineFlag(llvm::Module& module, llvm::StringRef name) {
  llvm::Type* byte = llvm::Type::getInt8Ty(module.getContext());
  auto* flag = llvm::cast<llvm::GlobalVariable>(module.getOrInsertGlobal(name, byte));
  flag->setConstant(true);
  flag->setLinkage(llvm::GlobalValue::WeakAnyLinkage);
  flag->setInitializer(llvm::Constant::getNullValue(byte));
}

// Those that call it directly. None, if it is null.
inline llvm::SmallVector<llvm::CallBase*> CallsOf(llvm::Function* function) {
  llvm::SmallVector<llvm::CallBase*> calls;
  if (function == nullptr) return calls;
  for (llvm::User* user : function->users()) {
    auto* call = llvm::dyn_cast<llvm::CallBase>(user);
    if (call != nullptr && call->getCalledOperand() == function) calls.push_back(call);
  }
  return calls;
}

}  // namespace tine
