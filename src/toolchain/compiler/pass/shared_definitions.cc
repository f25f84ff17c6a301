#include "toolchain/compiler/pass/shared_definitions.h"

#include <llvm/IR/IRBuilder.h>
#include <llvm/Transforms/Utils/BasicBlockUtils.h>

namespace tine {
namespace {

constexpr llvm::StringRef kMarked = ".marked";
constexpr llvm::StringRef kUnmarked = ".unmarked";
constexpr llvm::StringRef kPreferred = ".preferred";

bool IsVirtualTable(const llvm::GlobalVariable& variable) {
  const llvm::StringRef name = variable.getName();
  return name.starts_with("_ZTV") || name.starts_with("_ZTT") || name.starts_with("_ZTC");
}

// An explicit instantiation is not `linkonce`, and keeps its name: other files refer to it without having a copy.
bool IsShared(const llvm::GlobalObject& definition) {
  const llvm::Comdat* group = definition.getComdat();
  return definition.hasLinkOnceODRLinkage() && group != nullptr && group->getUsers().size() == 1;
}

// Whether the linker may take another file's copy of it.
bool IsReplaceable(const llvm::GlobalValue& definition) {
  return definition.getComdat() != nullptr && (definition.hasLinkOnceODRLinkage() || definition.hasWeakODRLinkage());
}

bool HasCLinkage(const llvm::GlobalValue& definition) { return !definition.getName().starts_with("_Z"); }

// Takes it, and all that must be kept or dropped with it, out of the group that an unmarked file's copy may displace.
void MoveToOwnGroup(llvm::GlobalObject& definition) {
  const llvm::Comdat& group = *definition.getComdat();
  if (group.getName().ends_with(kPreferred)) return;
  llvm::Comdat* own = definition.getParent()->getOrInsertComdat((group.getName() + kPreferred).str());
  for (llvm::GlobalObject* member : llvm::to_vector(group.getUsers())) member->setComdat(own);
}

// Makes the linker take this copy, or another marked one, wherever it comes on the command line.
void Prefer(llvm::GlobalObject& definition) {
  MoveToOwnGroup(definition);
  if (HasCLinkage(definition)) {
    // It may rightly have an ordinary definition too, in a file of C, so it must stay weak. See ForwardToMarkedCopy.
    llvm::GlobalAlias::create(llvm::GlobalValue::WeakODRLinkage, definition.getName() + kMarked, &definition);
  } else {
    definition.setLinkage(llvm::GlobalValue::ExternalLinkage);
  }
}

// Starts an unmarked function with: if the program has a marked copy, return what that does.
void ForwardToMarkedCopy(llvm::Function& function) {
  auto* marked = llvm::Function::Create(function.getFunctionType(), llvm::GlobalValue::ExternalWeakLinkage,
                                        function.getName() + kMarked, function.getParent());
  llvm::IRBuilder<> builder(&*function.getEntryBlock().getFirstNonPHIOrDbgOrAlloca());
  llvm::Instruction* placeholder =
      llvm::SplitBlockAndInsertIfThen(builder.CreateIsNotNull(marked), builder.GetInsertPoint(), /*Unreachable=*/true);
  builder.SetInsertPoint(placeholder);
  llvm::CallInst* call =
      builder.CreateCall(marked, llvm::to_vector_of<llvm::Value*>(llvm::make_pointer_range(function.args())));
  call->setAttributes(function.getAttributes().removeFnAttributes(function.getContext()));
  call->setCallingConv(function.getCallingConv());
  if (function.isVarArg()) call->setTailCallKind(llvm::CallInst::TCK_MustTail);  // Which passes on the rest.
  call->getType()->isVoidTy() ? builder.CreateRetVoid() : builder.CreateRet(call);
  placeholder->eraseFromParent();
}

void Rename(llvm::GlobalObject& definition, llvm::StringRef suffix) {
  definition.setName(definition.getName() + suffix);
  definition.setComdat(definition.getParent()->getOrInsertComdat(definition.getName()));
}

}  // namespace

void SeparateSharedDefinitions(llvm::Module& module, bool with_marks) {
  for (llvm::Function& function : module) {
    if (!IsReplaceable(function)) continue;
    const bool has_identity = function.hasAddressTaken() && !function.hasGlobalUnnamedAddr();
    if (IsShared(function) && !has_identity) {
      Rename(function, with_marks ? kMarked : kUnmarked);
    } else if (with_marks) {
      Prefer(function);
    } else if (HasCLinkage(function)) {
      ForwardToMarkedCopy(function);
    }
  }
  // An explicit instantiation's constructors and destructors have two names each.
  for (llvm::GlobalAlias& alias : module.aliases()) {
    if (IsReplaceable(alias) && !HasCLinkage(alias) && alias.getComdat()->getName().ends_with(kPreferred)) {
      alias.setLinkage(llvm::GlobalValue::ExternalLinkage);
    }
  }
  for (llvm::GlobalVariable& table : module.globals()) {
    if (!IsVirtualTable(table) || !IsReplaceable(table)) continue;
    // Marked tables keep their names, by which gdb finds an object's dynamic type.
    if (with_marks) Prefer(table);
    if (!with_marks && IsShared(table)) Rename(table, kUnmarked);
  }
}

}  // namespace tine
