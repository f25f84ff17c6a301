#include "toolchain/compiler/skip/stray_writes.h"

#include <llvm/IR/DebugInfoMetadata.h>
#include <llvm/IR/IntrinsicInst.h>
#include <llvm/Transforms/Utils/BasicBlockUtils.h>

#include "abi/skipping.h"
#include "toolchain/compiler/pass/runtime_calls.h"
#include "toolchain/compiler/skip/helpers.h"
#include "toolchain/compiler/skip/library_calls.h"

namespace tine::skip {
namespace {

using llvm::dyn_cast;
using llvm::Instruction;
using llvm::isa;
using llvm::Value;

bool IsNamed(const llvm::Type* type, llvm::StringRef name) {
  const auto* record = dyn_cast<llvm::StructType>(type);
  return record != nullptr && record->hasName() && record->getName().split('.').second.split('.').first == name;
}

std::uint64_t WidestVectorBytes(llvm::Type* type, const llvm::DataLayout& layout) {
  std::uint64_t most = IsNamed(type, "VlWide") ? layout.getTypeAllocSize(type).getFixedValue() : 0;
  for (llvm::Type* part : type->subtypes()) most = std::max(most, WidestVectorBytes(part, layout));
  return most;
}

// Verilator's own code hands out the addresses of ports and of public signals, and never steps from one. Its names are
// reserved ones, but for the model's constructors.
bool IsGenerated(const llvm::Function& function) {
  const llvm::DISubprogram* definition = function.getSubprogram();
  return (definition != nullptr && definition->getName().contains("__")) ||
         function.getName().contains("C2EP16VerilatedContext") || function.getName().contains("C2EN7sc_core");
}

// Nothing is done with it but to store to it and to load from it.
bool IsPlainVariable(const Value& place) {
  return isa<llvm::AllocaInst>(place) && llvm::all_of(place.uses(), [](const llvm::Use& use) {
           const auto* user = llvm::cast<Instruction>(use.getUser());
           return isa<llvm::LoadInst>(user) || user->isLifetimeStartOrEnd() ||
                  (isa<llvm::StoreInst>(user) && use.getOperandNo() == llvm::StoreInst::getPointerOperandIndex());
         });
}

Value* LengthOf(Instruction& writer) {
  if (auto* fill = dyn_cast<llvm::MemIntrinsic>(&writer)) return fill->getLength();
  llvm::Type* stored = llvm::cast<llvm::StoreInst>(writer).getValueOperand()->getType();
  return llvm::IRBuilder<>(&writer).getInt64(writer.getDataLayout().getTypeStoreSize(stored));
}

class Finder {
 public:
  Finder(llvm::GetElementPtrInst& member, const llvm::DenseSet<const Instruction*>& chunks_own)
      : member_(member), chunks_own_(chunks_own) {
    if (type_->isIntegerTy() || IsNamed(type_, "VlWide") || IsNamed(type_, "VlUnpacked")) Follow(member, {});
  }

  StrayWrites found;

 private:
  struct Way {
    bool has_moved = false;
    bool is_certain = true;  // The address can have come from nowhere else.
  };

  void Follow(Value& address, Way way) {
    if (!seen_.insert({&address, way.has_moved ? 1 : 0}).second) return;
    for (llvm::Use& use : address.uses()) Follow(use, way);
  }

  void Follow(llvm::Use& use, Way way) {
    auto* user = llvm::cast<Instruction>(use.getUser());
    if (isa<llvm::LoadInst, llvm::ICmpInst>(user) || chunks_own_.contains(user)) return;
    if (isa<llvm::GetElementPtrInst>(user)) return Follow(*user, {true, way.is_certain});
    if (isa<llvm::PHINode, llvm::SelectInst>(user)) return Follow(*user, {way.has_moved, false});
    if (auto* store = dyn_cast<llvm::StoreInst>(user)) {
      if (use.getOperandNo() == llvm::StoreInst::getPointerOperandIndex()) return Write(*store, way);
      if (!IsPlainVariable(*store->getPointerOperand())) return Escape();
      for (llvm::User* load : store->getPointerOperand()->users()) {
        if (isa<llvm::LoadInst>(load)) Follow(*load, {way.has_moved, false});
      }
    } else if (isa<llvm::MemIntrinsic>(user)) {
      if (use.getOperandNo() == 0) Write(*user, way);
    } else if (auto* call = dyn_cast<llvm::CallBase>(user)) {
      FollowIntoCall(*call, way);
    } else {
      Escape();
    }
  }

  void FollowIntoCall(llvm::CallBase& call, Way way) {
    const llvm::StringRef name = call.getCalledOperand()->getName();
    if (IsAccessorInLibrary(name)) return Follow(call, {true, way.is_certain});
    const std::optional<Fate> fate = FateInLibrary(name);
    if (!fate) return Escape();
    // The newest Verilators hand a select its vector in a wrapper.
    if (IsWideSelect(name) || name.starts_with("_ZN9WDataOutPC"))
      found.overhang_bytes = WidestVectorBytes(type_, member_.getDataLayout());
  }

  void Write(Instruction& writer, Way way) {
    const auto* length = dyn_cast<llvm::ConstantInt>(LengthOf(writer));
    if (!way.has_moved && length != nullptr &&
        length->getZExtValue() <= member_.getDataLayout().getTypeAllocSize(type_))
      return;
    if (type_->isIntegerTy()) {
      found.may_be_anywhere = true;
    } else if (way.is_certain) {
      found.indexed.push_back({&member_, &writer});
    }
  }

  void Escape() { found.may_be_anywhere |= type_->isIntegerTy() && !IsGenerated(*member_.getFunction()); }

  llvm::GetElementPtrInst& member_;
  llvm::Type* const type_ = member_.getResultElementType();
  const llvm::DenseSet<const Instruction*>& chunks_own_;
  llvm::DenseSet<std::pair<Value*, int>> seen_;
};

}  // namespace

StrayWrites FindStrayWrites(llvm::GetElementPtrInst& member, const llvm::DenseSet<const Instruction*>& chunks_own) {
  return Finder(member, chunks_own).found;
}

void WakeAllIfOutside(const IndexedWrite& write) {
  llvm::IRBuilder<> builder(write.writer);
  Value* address =
      write.writer->getOperand(isa<llvm::StoreInst>(write.writer) ? llvm::StoreInst::getPointerOperandIndex() : 0);
  Value* size = builder.getInt64(write.member->getDataLayout().getTypeAllocSize(write.member->getResultElementType()));
  Value* begin = builder.CreatePtrDiff(builder.getInt8Ty(), address, write.member);
  Value* end = builder.CreateAdd(begin, builder.CreateZExt(LengthOf(*write.writer), builder.getInt64Ty()));
  Value* is_outside = builder.CreateOr(builder.CreateICmpUGT(begin, size), builder.CreateICmpUGT(end, size));
  CallRuntime(*llvm::SplitBlockAndInsertIfThen(is_outside, write.writer, /*Unreachable=*/false),
              abi::skip::kWakeAllSymbol, {});
}

}  // namespace tine::skip
