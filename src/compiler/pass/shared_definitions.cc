#include "compiler/pass/shared_definitions.h"

namespace tine {
namespace {

bool IsVirtualTable(const llvm::GlobalVariable& variable) {
  const llvm::StringRef name = variable.getName();
  return name.starts_with("_ZTV") || name.starts_with("_ZTT") || name.starts_with("_ZTC");
}

// An explicit instantiation is not `linkonce`, and keeps its name: other files refer to it without having a copy.
bool IsShared(const llvm::GlobalObject& definition) {
  const llvm::Comdat* group = definition.getComdat();
  return definition.hasLinkOnceODRLinkage() && group != nullptr && group->getUsers().size() == 1;
}

// Makes the linker take this copy, or another marked one, wherever it comes on the command line.
void Prefer(llvm::Function& function) {
  // One with C linkage may rightly have an ordinary definition too, in a file of C.
  if (!function.getName().starts_with("_Z")) return;
  function.setLinkage(llvm::GlobalValue::ExternalLinkage);
  function.setComdat(function.getParent()->getOrInsertComdat((function.getName() + ".preferred").str()));
}

void Rename(llvm::GlobalObject& definition, llvm::StringRef suffix) {
  definition.setName(definition.getName() + suffix);
  definition.setComdat(definition.getParent()->getOrInsertComdat(definition.getName()));
}

}  // namespace

void SeparateSharedDefinitions(llvm::Module& module, bool with_marks) {
  const llvm::StringRef suffix = with_marks ? ".marked" : ".unmarked";
  for (llvm::Function& function : module) {
    if (!IsShared(function)) continue;
    const bool has_identity = function.hasAddressTaken() && !function.hasGlobalUnnamedAddr();
    if (!has_identity) Rename(function, suffix);
    if (has_identity && with_marks) Prefer(function);
  }
  // Marked tables keep their names, by which gdb finds an object's dynamic type.
  if (with_marks) return;
  for (llvm::GlobalVariable& variable : module.globals()) {
    if (IsVirtualTable(variable) && IsShared(variable)) Rename(variable, suffix);
  }
}

}  // namespace tine
