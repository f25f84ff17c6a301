#include "compiler/pass/closure_parts.h"

#include <llvm/ADT/SmallPtrSet.h>
#include <llvm/ADT/StringExtras.h>
#include <llvm/IR/Constants.h>
#include <llvm/IR/InstIterator.h>
#include <llvm/IR/Instructions.h>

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

// Without the number that tells apart the types of one name in a file.
llvm::StringRef ClassOf(const llvm::Type* type) { return NameOf(type).split('.').second.split('.').first; }

// The file that has the copy constructor defines it, and a closure's refers to it weakly.
std::string CountedSymbol(const llvm::Type* type, std::uint64_t position) {
  std::string name = ("__tine_counted." + ClassOf(type) + "." + llvm::Twine(position)).str();
  std::ranges::replace_if(name, [](char c) { return !llvm::isAlnum(c) && c != '.'; }, '_');
  return name;
}

llvm::GlobalVariable* FindOrDeclare(llvm::Module& module, const std::string& symbol) {
  llvm::GlobalVariable* known = module.getNamedGlobal(symbol);
  return known != nullptr ? known
                          : new llvm::GlobalVariable(module, llvm::Type::getInt8Ty(module.getContext()), true,
                                                     llvm::GlobalValue::ExternalWeakLinkage, nullptr, symbol);
}

bool IsTheProgramsOwn(const llvm::Function* function) {
  return function != nullptr && !function->isDeclaration() && !function->getName().starts_with("_ZS") &&
         !function->getName().starts_with("_ZNS") && !function->getName().starts_with("_ZNKS");
}

bool PrintsOrAllocates(llvm::StringRef name) {
  return name.contains("printf") || name.starts_with("_ZNSo") || name.starts_with("_ZStls") ||
         name.starts_with("_Zn") || name.contains("9to_string") ||
         llvm::is_contained({"puts", "fputs", "malloc", "calloc"}, name);
}

// Whether `value` may pick what is written, as in `++counts[value]`, or is given to code that cannot be seen. One that
// is only copied, compared, added up or printed names nothing. `is_local` if it is the address of a copy of that.
bool MayPickACount(const llvm::Value& value, bool is_local, llvm::SmallPtrSetImpl<const llvm::Value*>& seen) {
  constexpr unsigned kMostValues = 1000;
  if (!seen.insert(&value).second) return false;
  return seen.size() > kMostValues || llvm::any_of(value.uses(), [&](const llvm::Use& use) {
           const llvm::User* user = use.getUser();
           if (const auto* store = dyn_cast<llvm::StoreInst>(user)) {
             const llvm::Value* place = store->getPointerOperand();
             if (place == &value) return !is_local;
             if (llvm::isa<llvm::AllocaInst>(place)) return MayPickACount(*place, true, seen);
             return llvm::isa<llvm::LoadInst>(place) || llvm::isa<llvm::AllocaInst>(place->stripInBoundsOffsets());
           }
           if (const auto* call = dyn_cast<llvm::CallBase>(user)) {
             const llvm::Function* callee = call->getCalledFunction();
             if (callee == nullptr) return true;
             if (callee->isIntrinsic()) return MayPickACount(*call, false, seen);
             if (PrintsOrAllocates(callee->getName())) return false;
             if (!IsTheProgramsOwn(callee) || use.getOperandNo() >= callee->arg_size()) return true;
             return MayPickACount(*callee->getArg(use.getOperandNo()), false, seen);
           }
           if (llvm::isa<llvm::CmpInst, llvm::SwitchInst>(user) || user->getType()->isIntegerTy(1)) return false;
           return llvm::isa<llvm::AtomicRMWInst, llvm::AtomicCmpXchgInst, llvm::ReturnInst>(user) ||
                  MayPickACount(*user, false, seen);
         });
}

// Those members of the constructor's class by which `function`, or one that it calls, may pick a count.
void DefineCounted(llvm::Function& constructor, const llvm::Function& function, int calls_left) {
  for (const llvm::Instruction& instruction : llvm::instructions(function)) {
    if (const auto* call = dyn_cast<llvm::CallBase>(&instruction)) {
      if (calls_left > 0 && IsTheProgramsOwn(call->getCalledFunction()))
        DefineCounted(constructor, *call->getCalledFunction(), calls_left - 1);
    }
    const auto* load = dyn_cast<llvm::LoadInst>(&instruction);
    const auto* member = load != nullptr ? dyn_cast<llvm::GetElementPtrInst>(load->getPointerOperand()) : nullptr;
    if (member == nullptr || member->getNumIndices() != 2) continue;
    const auto* position = dyn_cast<llvm::ConstantInt>(member->getOperand(2));
    const llvm::StringRef full = ClassOf(member->getSourceElementType()), name = full.substr(full.rfind(':') + 1);
    if (position == nullptr || name.empty() || !constructor.getName().contains((llvm::Twine(name.size()) + name).str()))
      continue;
    if (llvm::SmallPtrSet<const llvm::Value*, 16> seen; !MayPickACount(*load, /*is_local=*/false, seen)) continue;
    llvm::Module& module = *constructor.getParent();
    llvm::GlobalVariable* flag =
        FindOrDeclare(module, CountedSymbol(member->getSourceElementType(), position->getZExtValue()));
    flag->setInitializer(llvm::Constant::getNullValue(flag->getValueType()));
    flag->setLinkage(llvm::GlobalValue::WeakODRLinkage);
    flag->setComdat(module.getOrInsertComdat(flag->getName()));
  }
}

class Walk {
 public:
  explicit Walk(llvm::Module& module) : module_(module), layout_(module.getDataLayout()) {}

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
    Parts members;
    for (unsigned i = 0; i < type->getNumElements(); ++i) {
      Visit(type->getElementType(i), at + layout_.getStructLayout(type)->getElementOffset(i), copies, members);
      if (type->getElementType(i)->isIntOrPtrTy() && !ClassOf(type).starts_with("std::"))
        members.back().counted = FindOrDeclare(module_, CountedSymbol(type, i));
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

  llvm::Module& module_;
  const llvm::DataLayout& layout_;
  Parts reversed_;
};

}  // namespace

void DefineCountedMembers(llvm::Function& function) {
  if (IsTheProgramsOwn(&function) && function.arg_size() == 2 && function.getName().contains("C2ERKS"))
    DefineCounted(function, function, /*calls_left=*/2);
}

llvm::Constant* PartsOfClosure(llvm::Type* type, llvm::Module& module) {
  Walk walk(module);
  Parts members;
  walk.Visit(type, 0, 1, members);
  walk.AddObject(type, 0, members);
  llvm::Constant* const null = llvm::ConstantPointerNull::get(llvm::PointerType::getUnqual(module.getContext()));
  std::vector<llvm::Constant*> rows;
  for (const ClosurePart& part : walk.Result()) {
    const llvm::StringRef numbers(reinterpret_cast<const char*>(&part), offsetof(ClosurePart, counted));
    auto* const counted = static_cast<llvm::GlobalVariable*>(const_cast<void*>(part.counted));  // Until the link.
    rows.push_back(llvm::ConstantStruct::getAnon(
        {llvm::ConstantDataArray::getString(module.getContext(), numbers, /*AddNull=*/false),
         counted ? counted : null}));
  }
  return rows.empty() ? nullptr : llvm::ConstantArray::get(llvm::ArrayType::get(rows[0]->getType(), rows.size()), rows);
}

}  // namespace tine
