#include "compiler/pass/shared_definitions.h"

namespace tine {
namespace {

bool IsVirtualTable(const llvm::GlobalVariable& variable) {
  const llvm::StringRef name = variable.getName();
  return name.starts_with("_ZTV") || name.starts_with("_ZTT") || name.starts_with("_ZTC");
}

// An explicit instantiation is not `linkonce`, and keeps its name: other files refer to it without having a copy.
void RenameIfShared(llvm::GlobalObject& definition, llvm::StringRef suffix) {
  if (!definition.hasLinkOnceODRLinkage()) return;
  const llvm::Comdat* group = definition.getComdat();
  if (group == nullptr || group->getUsers().size() > 1) return;
  definition.setName(definition.getName() + suffix);
  definition.setComdat(definition.getParent()->getOrInsertComdat(definition.getName()));
}

}  // namespace

void SeparateSharedDefinitions(llvm::Module& module, bool with_marks) {
  const llvm::StringRef suffix = with_marks ? ".marked" : ".unmarked";
  for (llvm::Function& function : module) RenameIfShared(function, suffix);
  // Marked tables keep their names, by which gdb finds an object's dynamic type.
  if (with_marks) return;
  for (llvm::GlobalVariable& variable : module.globals()) {
    if (IsVirtualTable(variable)) RenameIfShared(variable, suffix);
  }
}

}  // namespace tine
