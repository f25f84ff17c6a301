#include "toolchain/compiler/skip/handles.h"

#include <llvm/BinaryFormat/Dwarf.h>
#include <llvm/IR/DebugInfo.h>
#include <llvm/IR/InstIterator.h>
#include <llvm/IR/IntrinsicInst.h>
#include <llvm/IR/Operator.h>

namespace tine::skip {
namespace {

using llvm::dyn_cast;
using llvm::isa;
using llvm::Type;
using llvm::Value;

// The class that a bench makes, such as Vtop.
bool IsModel(const Type& type) {
  return type.isStructTy() &&
         llvm::any_of(type.subtypes(), [](const Type* base) { return ClassNameOf(*base) == "VerilatedModel"; });
}

bool IsTable(const Type& type) { return ClassNameOf(type).ends_with("__Syms"); }

struct Place {
  Type* type;
  std::uint64_t offset_bytes;
};

// The member of a model that is at that address. In a global variable it is a constant, with no types left in it.
std::optional<Place> MemberOfModel(Value* address, const llvm::DataLayout& layout) {
  llvm::APInt offset(64, 0);
  if (auto* member = dyn_cast<llvm::GetElementPtrInst>(address)) {
    if (!IsModel(*member->getSourceElementType()) || !member->accumulateConstantOffset(layout, offset)) return {};
    return Place{member->getSourceElementType(), offset.getZExtValue()};
  }
  const auto* global = dyn_cast<llvm::GlobalVariable>(address->stripAndAccumulateConstantOffsets(layout, offset, true));
  if (global == nullptr || !global->getValueType()->isSized()) return std::nullopt;
  for (Type* type = global->getValueType(); type->isAggregateType();) {
    if (IsModel(*type)) return Place{type, offset.getZExtValue()};
    if (!layout.getGEPIndexForOffset(type, offset)) break;
  }
  return std::nullopt;
}

class Follower {
 public:
  Follower(llvm::Module& module, Modules& modules, std::vector<abi::skip::Exposed>& exposed)
      : module_(module), modules_(modules), exposed_(exposed) {}

  bool Follow(llvm::Instruction& instruction) {
    if (auto* member = dyn_cast<llvm::GetElementPtrInst>(&instruction)) {
      Type* type = member->getResultElementType();
      if (!type->isStructTy() || !IsTable(*member->getSourceElementType()) || !MayBeModule(*type)) return true;
      return FollowHandle(*member, type);
    }
    auto* load = dyn_cast<llvm::LoadInst>(&instruction);
    if (load == nullptr || !load->getType()->isPointerTy()) return true;
    const std::optional<Place> place = MemberOfModel(load->getPointerOperand(), module_.getDataLayout());
    return !place || !MayBeHandle(*place) || FollowHandle(*load, nullptr);
  }

 private:
  // A port is a reference, and the model's table is private.
  bool MayBeHandle(Place place) {
    if (!described_) {
      llvm::DebugInfoFinder finder;
      finder.processModule(module_);
      described_.emplace();
      for (const llvm::DIType* type : finder.types()) {
        const auto* record = dyn_cast<llvm::DICompositeType>(type);
        if (record != nullptr && !record->isForwardDecl()) (*described_)[record->getName()] = record;
      }
    }
    const llvm::DICompositeType* model = described_->lookup(ClassNameOf(*place.type));
    if (model == nullptr) return true;
    const Member* member = modules_.MemberAt(*model, place.offset_bytes);
    return member != nullptr && member->name != "vlSymsp" && member->type->getTag() == llvm::dwarf::DW_TAG_pointer_type;
  }

  bool FollowHandle(Value& handle, const Type* type) {
    if (!seen_.insert(&handle).second) return true;
    return llvm::all_of(handle.uses(), [&](llvm::Use& use) {
      llvm::User* user = use.getUser();
      if (auto* member = dyn_cast<llvm::GetElementPtrInst>(user)) {
        const Type* holder = member->getSourceElementType();
        if (!holder->isStructTy() || member->getNumIndices() < 2) return false;
        // Verilator's own code finds no other handles in this way.
        return type != nullptr || !member->getResultElementType()->isPointerTy() || FollowLoads(*member);
      }
      if (auto* store = dyn_cast<llvm::StoreInst>(user)) {
        Value* place = store->getPointerOperand();
        // The constructors of a model and of its table store the handles that the bench then starts from.
        return isa<llvm::AllocaInst>(place) ? FollowLoads(*place) : type != nullptr && IsInConstructor(*store);
      }
      if (auto* call = dyn_cast<llvm::CallBase>(user)) return FollowIntoCall(*call, type);
      return isa<llvm::ICmpInst>(user);
    });
  }

  bool FollowLoads(Value& variable) {
    return llvm::all_of(variable.uses(), [&](llvm::Use& use) {
      auto* user = llvm::cast<llvm::Instruction>(use.getUser());
      if (isa<llvm::StoreInst>(user)) return use.getOperandNo() == llvm::StoreInst::getPointerOperandIndex();
      return isa<llvm::LoadInst>(user) ? FollowHandle(*user, nullptr) : user->isLifetimeStartOrEnd();
    });
  }

  static bool IsInConstructor(const llvm::StoreInst& store) {
    const llvm::StringRef name = store.getFunction()->getName();
    return name.contains("C2EP16VerilatedContext") || name.contains("C2EN7sc_core") || name.contains("__Syms__ctor");
  }

  bool FollowIntoCall(llvm::CallBase& call, const Type* type) {
    const llvm::StringRef name = call.getCalledOperand()->getName();
    if (name.starts_with("_ZN14VerilatedScope19varsInsertFromTableE")) return type != nullptr && AddTable(call, *type);
    // Verilator's library hands it back to the model's functions for tracing.
    if (name.starts_with("_ZN14VerilatedTrace") || name.contains("9addInitCb")) return true;
    if (type == nullptr) return false;
    // One of the module's own methods or functions.
    const llvm::StringRef own = ClassNameOf(*type);
    const llvm::StringRef rest = name.ltrim("_ZNKL0123456789");
    return rest.starts_with(own) || rest.starts_with("VerilatedModule");
  }

  // varsInsertFromTable(this, entries, count, module). An entry's second field is an offset.
  bool AddTable(const llvm::CallBase& call, const Type& type) {
    const auto* table = dyn_cast<llvm::GlobalVariable>(call.getArgOperand(1));
    if (table == nullptr || !table->isConstant() || !table->hasDefinitiveInitializer()) return false;
    for (unsigned i = 0; const llvm::Constant* entry = table->getInitializer()->getAggregateElement(i); ++i) {
      const auto* offset = llvm::dyn_cast_or_null<llvm::ConstantInt>(entry->getAggregateElement(1U));
      if (offset == nullptr) return false;
      const std::optional<Place> member = MemberAt(type, offset->getZExtValue());
      if (!member) return false;
      exposed_.push_back(
          {HashOfClass(ClassNameOf(type)), offset->getZExtValue() - member->offset_bytes,
           offset->getZExtValue() - member->offset_bytes + module_.getDataLayout().getTypeAllocSize(member->type)});
    }
    return true;
  }

  // With what is left of the offset.
  std::optional<Place> MemberAt(const Type& module_class, std::uint64_t offset_bytes) const {
    auto* type = const_cast<Type*>(&module_class);
    llvm::APInt offset(64, offset_bytes);
    do {
      if (!module_.getDataLayout().getGEPIndexForOffset(type, offset)) return std::nullopt;
    } while (IsNamelessGroup(*type));
    return Place{type, offset.getZExtValue()};
  }

  llvm::Module& module_;
  Modules& modules_;
  std::vector<abi::skip::Exposed>& exposed_;
  std::optional<llvm::StringMap<const llvm::DICompositeType*>> described_;
  llvm::DenseSet<const Value*> seen_;
};

}  // namespace

bool FollowHandles(llvm::Module& module, Modules& modules, std::vector<abi::skip::Exposed>& exposed) {
  const auto has_handles = [](const Type* type) { return IsModel(*type) || IsTable(*type); };
  if (llvm::none_of(module.getIdentifiedStructTypes(), has_handles)) return true;
  Follower follower(module, modules, exposed);
  return llvm::all_of(module, [&](llvm::Function& function) {
    return llvm::all_of(llvm::instructions(function), [&](llvm::Instruction& one) { return follower.Follow(one); });
  });
}

llvm::StringRef ClassNameOf(const Type& type) {
  const auto* record = dyn_cast<llvm::StructType>(&type);
  llvm::StringRef name = record != nullptr && record->hasName() ? record->getName() : "";
  return name.consume_front("class.") ? name.split('.').first : "";
}

bool MayBeModule(const Type& type) {
  const llvm::StringRef name = ClassNameOf(type);
  return name.contains('_') && !name.contains("::") && !IsTable(type);
}

bool IsNamelessGroup(const Type& type) {
  const auto* record = dyn_cast<llvm::StructType>(&type);
  return record != nullptr && record->hasName() && record->getName().starts_with("struct.anon");
}

}  // namespace tine::skip
