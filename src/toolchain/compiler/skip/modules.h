// The classes in which Verilator keeps a model's signals, as the debug information describes them.
#pragma once

#include <llvm/IR/DebugInfoMetadata.h>
#include <llvm/IR/Function.h>

#include <map>
#include <vector>

namespace tine::skip {

struct Member {
  llvm::StringRef name;
  std::uint64_t offset_bytes;
  std::uint64_t size_bytes;
  std::uint64_t word_bytes;  // Of its smallest part, if it is a *signal*: plain data, with no pointer in it. Else 0.
  const llvm::DIType* type;  // Without typedefs and qualifiers.
};

class Modules {
 public:
  // In order of offset. Verilator's nameless groups are opened.
  const std::vector<Member>& MembersOf(const llvm::DICompositeType& type);
  const Member* MemberAt(const llvm::DICompositeType& type, std::uint64_t offset_bytes);

  // Of the widest packed vector in it that has several words. A select from one can hang over its end. Else 0.
  static std::uint64_t WidestVectorBytes(const llvm::DIType* type);

  // Null unless the type is a module's class.
  const llvm::DICompositeType* AsModule(const llvm::DIType* type);
  // What the member points to, if Verilator sets it once: to a module within this one, or to the table of them all.
  const llvm::DICompositeType* FixedTargetOf(const llvm::DICompositeType& module, const Member& member);
  // What its first parameter points to, if that is a module.
  const llvm::DICompositeType* ModuleOf(const llvm::Function& function);

  // The member of a module, or of the class of a model's method, that points to the table of all modules. Or null.
  const Member* TablePointerOf(const llvm::DICompositeType& type);
  const Member* TablePointerOf(const llvm::Function& method);
  static const llvm::DICompositeType* TargetOf(const Member& pointer);
  // In all the modules of such a table.
  std::size_t CountSignals(const llvm::DICompositeType& table);

 private:
  bool NamesInstance(const llvm::DICompositeType& module, const Member& member);
  std::uint64_t WordBytes(const llvm::DIType* type);
  void AddMembers(const llvm::DICompositeType& type, std::uint64_t offset_bytes, std::vector<Member>& members);

  std::map<const llvm::DICompositeType*, std::vector<Member>> members_;
  llvm::DenseMap<const llvm::DIType*, std::uint64_t> word_bytes_;
  llvm::DenseMap<const llvm::DIType*, bool> is_module_;
  llvm::DenseMap<const Member*, bool> is_fixed_;
  llvm::DenseMap<const llvm::DIType*, std::size_t> signal_counts_;
};

// For abi::skip::Scope::module_class.
std::uint64_t HashOfClass(llvm::StringRef name);

}  // namespace tine::skip
