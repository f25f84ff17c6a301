#include "toolchain/compiler/pass/model_functions.h"

#include <llvm/IR/IntrinsicInst.h>
#include <llvm/Support/Regex.h>

namespace tine {
namespace {

// What it runs before its first choice. Later Verilators begin with a `do {} while (false)`, which makes empty blocks.
llvm::SmallVector<const llvm::Instruction*> OpeningOf(const llvm::Function& function) {
  llvm::SmallVector<const llvm::Instruction*> opening;
  const llvm::BasicBlock* block = &function.getEntryBlock();
  do {
    llvm::append_range(opening, llvm::make_pointer_range(*block));
    block = block->getSingleSuccessor();
  } while (block != nullptr && block->getSinglePredecessor() != nullptr);
  return opening;
}

// Whether it uses the object behind its one argument before it could test that for null. A name is no proof.
bool StartsByUsingArgument(const llvm::Function& function, const llvm::StructType* type) {
  const auto opening = OpeningOf(function);
  const llvm::Value* variable = nullptr;
  const auto is_argument = [&](const llvm::Value* value) {
    const auto* load = llvm::dyn_cast<llvm::LoadInst>(value);
    return load != nullptr && load->getPointerOperand() == variable;
  };
  for (const llvm::Instruction& instruction : llvm::make_pointee_range(opening)) {
    if (const auto* store = llvm::dyn_cast<llvm::StoreInst>(&instruction)) {
      if (store->getPointerOperand() == variable) return false;
      if (store->getValueOperand() == function.getArg(0)) variable = store->getPointerOperand();
    } else if (const auto* member = llvm::dyn_cast<llvm::GetElementPtrInst>(&instruction)) {
      if (member->getSourceElementType() == type && is_argument(member->getPointerOperand())) return true;
    } else if (llvm::isa<llvm::CallBase>(instruction) && !llvm::isa<llvm::IntrinsicInst>(instruction)) {
      // Later Verilators begin with std::ref(*vlSelf). Any other call might not return.
      const auto& call = llvm::cast<llvm::CallBase>(instruction);
      return call.arg_size() == 1 && is_argument(call.getArgOperand(0)) && call.getParamDereferenceableBytes(0) != 0;
    }
  }
  return false;
}

}  // namespace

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
  if (!StartsByUsingArgument(function, type)) return;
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
