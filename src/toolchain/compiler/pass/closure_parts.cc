#include "toolchain/compiler/pass/closure_parts.h"

#include <llvm/IR/Constants.h>

#include <algorithm>
#include <vector>

#include "abi/closure_parts.h"

namespace tine {
namespace {

using abi::ClosurePart;
using llvm::dyn_cast;
using Parts = std::vector<ClosurePart>;

constexpr std::uint64_t kMostElements = 4096;  // Of nested arrays of objects. A longer one is taken for storage.

llvm::StringRef NameOf(const llvm::Type* type) {
  const auto* object = dyn_cast<llvm::StructType>(type);
  return object != nullptr && object->hasName() ? object->getName() : "";
}

// Its containers and streams own only by pointers to the heap. A `unique_ptr` or a lock may own anything.
bool IsTheLibrarysOwn(llvm::StringRef name) {
  name = name.split('.').second;
  return (name.starts_with("std::") || name.starts_with("__gnu_cxx::")) && !name.starts_with("std::_Head_base") &&
         !name.starts_with("std::array") && !name.starts_with("std::unique_lock") &&
         !name.starts_with("std::shared_lock");
}

class Walk {
 public:
  Walk(const llvm::DataLayout& layout, const NumberUses& uses, const llvm::Value& move)
      : layout_(layout), uses_(uses), in_the_move_(ReachedFrom(move)) {}

  // Adds to `members` those that belong to the enclosing object. `copies` is how many of it the closure has.
  void Visit(llvm::Type* type, std::uint32_t at, std::uint64_t copies, Parts& members) {
    const std::uint32_t size_bytes = BytesOf(type);
    llvm::Type* element = type;
    while (element->isArrayTy()) element = element->getArrayElementType();
    if (size_bytes == 0 || NameOf(element).starts_with("class.std::__cxx11::basic_string.") ||
        NameOf(element) == "class.std::__cxx11::basic_string")
      return;
    const std::uint32_t step = BytesOf(element), count = size_bytes / step;
    if (NameOf(element).starts_with("union.") || (count > 1 && step == 1) ||
        (element->isStructTy() && copies * count > kMostElements)) {
      members.push_back({.kind = ClosurePart::kStorage, .at = at, .element_bytes = size_bytes, .count = 1});
    } else if (auto* object = dyn_cast<llvm::StructType>(element)) {
      for (std::uint32_t i = 0; i < count; ++i) VisitObject(object, at + i * step, copies * count, members);
    } else if (element->isIntOrPtrTy()) {
      const auto kind = element->isPointerTy() ? ClosurePart::kPointer : ClosurePart::kNumber;
      members.push_back({.kind = kind, .at = at, .element_bytes = step, .count = count});
    }
  }

  void AddObject(llvm::Type* type, std::uint32_t at, const Parts& members) {
    for (ClosurePart member : llvm::reverse(members)) {
      member.object_at = at, member.object_bytes = BytesOf(type);
      reversed_.push_back(member);
    }
  }

  Parts Result() const { return {reversed_.rbegin(), reversed_.rend()}; }

 private:
  std::uint32_t BytesOf(llvm::Type* type) const { return layout_.getTypeAllocSize(type); }

  void VisitObject(llvm::StructType* type, std::uint32_t at, std::uint64_t copies, Parts& outer) {
    const auto [known, is_new] = may_be_copied_.try_emplace(type);
    if (is_new) known->second = MayCopy(in_the_move_, type);
    const bool may_be_copied = known->second;
    Parts members;
    for (unsigned i = 0; i < type->getNumElements(); ++i) {
      Visit(type->getElementType(i), at + layout_.getStructLayout(type)->getElementOffset(i), copies, members);
      if (!type->getElementType(i)->isIntOrPtrTy() || NameOf(type).contains(".std::")) continue;
      if (may_be_copied) members.back().by_copy = uses_.Of(NumberUses::By::kCopy, type, i);
      members.back().by_assignment = uses_.Of(NumberUses::By::kAssignment, type, i);
      members.back().by_destructor = uses_.Of(NumberUses::By::kDestructor, type, i);
    }
    const auto is_storage = [](const ClosurePart& part) { return part.kind == ClosurePart::kStorage; };
    // Storage belongs with the number that says what is in it.
    if (llvm::all_of(members, is_storage)) return void(outer.insert(outer.end(), members.begin(), members.end()));
    if (IsTheLibrarysOwn(NameOf(type))) {
      if (llvm::none_of(members, is_storage)) return;
      std::erase_if(members, [](const ClosurePart& part) { return part.kind == ClosurePart::kPointer; });
      for (ClosurePart& part : members) part.kind = is_storage(part) ? part.kind : ClosurePart::kTag;
    }
    AddObject(type, at, members);
  }

  const llvm::DataLayout& layout_;
  const NumberUses& uses_;
  const ReachedFunctions in_the_move_;
  llvm::DenseMap<const llvm::Type*, bool> may_be_copied_;
  Parts reversed_;
};

}  // namespace

llvm::Constant* PartsOfClosure(llvm::Type* type, const llvm::Value& move, const NumberUses& uses,
                               llvm::Module& module) {
  Walk walk(module.getDataLayout(), uses, move);
  Parts members;
  walk.Visit(type, 0, 1, members);
  walk.AddObject(type, 0, members);
  llvm::Constant* const null = llvm::ConstantPointerNull::get(llvm::PointerType::getUnqual(module.getContext()));
  // Until the link, a part points to the compiler's own constants.
  const auto table = [&](const void* uses) {
    return uses != nullptr ? static_cast<llvm::Constant*>(const_cast<void*>(uses)) : null;
  };
  std::vector<llvm::Constant*> rows;
  for (const ClosurePart& part : walk.Result()) {
    const llvm::StringRef numbers(reinterpret_cast<const char*>(&part), offsetof(ClosurePart, by_copy));
    rows.push_back(llvm::ConstantStruct::getAnon(
        {llvm::ConstantDataArray::getString(module.getContext(), numbers, /*AddNull=*/false), table(part.by_copy),
         table(part.by_assignment), table(part.by_destructor)}));
  }
  return rows.empty() ? nullptr : llvm::ConstantArray::get(llvm::ArrayType::get(rows[0]->getType(), rows.size()), rows);
}

}  // namespace tine
