// Defines the tables that the runtime reads.
#pragma once

#include <llvm/IR/Constants.h>
#include <llvm/IR/Module.h>

#include <vector>

namespace tine::skip {

inline llvm::GlobalVariable* DefineConstant(llvm::Module& module, llvm::Constant* value) {
  auto* variable = new llvm::GlobalVariable(module, value->getType(), true, llvm::GlobalValue::PrivateLinkage, value);
  variable->setAlignment(llvm::Align(alignof(std::uint64_t)));
  return variable;
}

template <class T>
llvm::Constant* DefineArray(llvm::Module& module, const std::vector<T>& elements) {
  static_assert(std::has_unique_object_representations_v<T>);
  const llvm::StringRef bytes(reinterpret_cast<const char*>(elements.data()), elements.size() * sizeof(T));
  return DefineConstant(module, llvm::ConstantDataArray::getString(module.getContext(), bytes, /*AddNull=*/false));
}

}  // namespace tine::skip
