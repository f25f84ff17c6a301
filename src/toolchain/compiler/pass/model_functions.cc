#include "toolchain/compiler/pass/model_functions.h"

#include <llvm/Support/Regex.h>

namespace tine {

llvm::StructType* EvaluatedModuleOf(const llvm::Function& function) {
  // CLASS___REGION...(CLASS*)
  static const llvm::Regex kMangled("^_Z[0-9]+(.+)___(nba|act|ico|eval)(.*)P[0-9]+(.+)$");
  llvm::SmallVector<llvm::StringRef, 5> parts;
  if (function.isDeclaration() || function.hasOptNone() || function.arg_size() != 1 ||
      !function.getArg(0)->getType()->isPointerTy() || !function.getName().contains("___") ||
      !kMangled.match(function.getName(), &parts) || parts[1] != parts[4]) {
    return nullptr;
  }
  // Verilator's belong to its root, or name a scope under TOP. Any other is the user's, and may be given a null.
  if (!parts[1].ends_with("___024root") && !parts[3].contains("__TOP__")) return nullptr;
  auto* type = llvm::StructType::getTypeByName(function.getContext(), ("class." + parts[1]).str());
  return type != nullptr && type->isSized() ? type : nullptr;
}

void DeclareSignalsReadable(llvm::Function& function) {
  llvm::StructType* type = EvaluatedModuleOf(function);
  if (type == nullptr || function.isPresplitCoroutine()) return;  // A process may be destroyed after its module.
  function.addDereferenceableParamAttr(0, function.getDataLayout().getTypeAllocSize(type));
  // Each module holds a pointer.
  function.addParamAttr(0, llvm::Attribute::getWithAlignment(function.getContext(), llvm::Align(alignof(void*))));
}

void FavourSpeedInSimulator(llvm::Module& module) {
  const auto is_verilators = [](const llvm::StructType* type) {
    return type->getName().starts_with("class.Verilated") || type->getName().ends_with("___024root");
  };
  if (llvm::none_of(module.getIdentifiedStructTypes(), is_verilators)) return;
  for (llvm::Function& function : module) {
    if (!function.hasOptSize() || function.hasMinSize() || function.hasFnAttribute(llvm::Attribute::Cold)) continue;
    function.removeFnAttr(llvm::Attribute::OptimizeForSize);
    if (!function.isDiscardableIfUnused() || function.hasFnAttribute(llvm::Attribute::NoInline)) continue;
    function.addFnAttr(llvm::Attribute::InlineHint);
  }
}

}  // namespace tine
