#include "toolchain/compiler/pass/debug_notes.h"

#include <llvm/ADT/SetVector.h>
#include <llvm/BinaryFormat/Dwarf.h>
#include <llvm/IR/DebugInfoMetadata.h>
#include <llvm/Support/FileSystem.h>
#include <llvm/Support/Path.h>

#include "abi/source_notes.h"

namespace tine {
namespace {

void AddNote(llvm::DICompileUnit* unit, const std::string& name) {
  if (unit == nullptr) return;
  auto* note = llvm::DIBasicType::get(unit->getContext(), llvm::dwarf::DW_TAG_unspecified_type, name);
  if (llvm::is_contained(unit->getRetainedTypes(), note)) return;
  llvm::SmallVector<llvm::Metadata*> types(unit->getRetainedTypes().begin(), unit->getRetainedTypes().end());
  types.push_back(note);
  unit->replaceRetainedTypes(llvm::MDTuple::get(unit->getContext(), types));
}

// Clang takes the sum only for DWARF 5.
std::string SumOf(const llvm::DIFile& file) {
  if (const auto sum = file.getChecksum(); sum && sum->Kind == llvm::DIFile::CSK_MD5) return sum->Value.str();
  llvm::SmallString<0> path = file.getFilename();
  llvm::sys::fs::make_absolute(file.getDirectory(), path);
  const llvm::ErrorOr<llvm::MD5::MD5Result> sum = llvm::sys::fs::md5_contents(path);
  return sum ? sum->digest().str().str() : "";
}

}  // namespace

void NoteIndexTemplate(const llvm::Function& function) {
  const llvm::DISubprogram* definition = function.getSubprogram();
  if (definition == nullptr || !definition->getName().starts_with("operator[]<") || !definition->getScope()) return;
  AddNote(definition->getUnit(), "__tine_own_index_of_" + definition->getScope()->getName().str());
}

void NoteSources(const llvm::Module& module) {
  for (llvm::DICompileUnit* unit : module.debug_compile_units()) {
    llvm::SetVector<const llvm::DIFile*> files;
    for (const llvm::Function& function : module) {
      const llvm::DISubprogram* definition = function.isDeclaration() ? nullptr : function.getSubprogram();
      if (definition != nullptr && !definition->isArtificial()) files.insert(definition->getFile());
    }
    for (const auto* variable : unit->getGlobalVariables()) files.insert(variable->getVariable()->getFile());
    for (const llvm::DIFile* file : files) {
      if (file == nullptr || !file->getFilename().ends_with(".cpp")) continue;
      AddNote(unit, std::string(abi::kSourceNotePrefix) + SumOf(*file) + " " +
                        llvm::sys::path::filename(file->getFilename()).str());
    }
  }
}

}  // namespace tine
