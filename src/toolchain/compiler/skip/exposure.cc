#include "toolchain/compiler/skip/exposure.h"

#include <llvm/IR/DebugInfo.h>
#include <llvm/IR/InstIterator.h>
#include <llvm/IR/IntrinsicInst.h>
#include <llvm/IR/Operator.h>
#include <llvm/Support/Regex.h>
#include <llvm/Transforms/Utils/ModuleUtils.h>

#include <set>

#include "abi/skipping.h"
#include "toolchain/compiler/pass/runtime_calls.h"
#include "toolchain/compiler/skip/handles.h"
#include "toolchain/compiler/skip/library_calls.h"
#include "toolchain/compiler/skip/stray_writes.h"

namespace tine::skip {
namespace {

using abi::skip::Exposed;
using llvm::dyn_cast;
using llvm::Instruction;
using llvm::isa;

bool SetsModelUp(const llvm::Function& function) {
  static const llvm::Regex kName(
      "___(ctor_var_reset|eval_static|eval_initial|eval_settle|eval_stl|stl_)|__Vdeserialize");
  return !function.isPresplitCoroutine() && kName.match(function.getName());
}

class Lister {
 public:
  Lister(llvm::Module& module, const KnownAccesses& known) : layout_(module.getDataLayout()), known_(known) {}

  void Add(llvm::Function& function) {
    sets_up_ = SetsModelUp(function);
    has_set_up_ = false;
    for (Instruction& instruction : llvm::instructions(function)) {
      auto* member = dyn_cast<llvm::GetElementPtrInst>(&instruction);
      if (member == nullptr) continue;
      const auto [entry, is_new] = classes_.try_emplace(member->getSourceElementType());
      if (is_new && MayBeModule(*entry->first)) entry->second = HashOfClass(ClassNameOf(*entry->first));
      if (entry->second != 0) AddMember(*member, entry->second, 0);
    }
    if (has_set_up_) WakeAllThroughout(function);
    for (const IndexedWrite& write : std::exchange(indexed_writes_, {})) WakeAllIfOutside(write);
  }

  std::vector<Exposed> Merged() const {
    std::vector<Exposed> merged;
    for (const auto& [module_class, begin, end] : exposed_) {
      if (merged.empty() || merged.back().module_class != module_class || merged.back().end < begin) {
        merged.push_back({module_class, begin, end});
      }
      merged.back().end = std::max(merged.back().end, end);
    }
    return merged;
  }

 private:
  struct Callee {
    bool is_accessor;
    std::optional<Fate> fate;
  };

  const Callee& Describe(const llvm::CallBase& call) {
    const llvm::Value* callee = call.getCalledOperand();
    const auto [entry, is_new] = callees_.try_emplace(callee);
    if (is_new) entry->second = {IsAccessorInLibrary(callee->getName()), FateInLibrary(callee->getName())};
    return entry->second;
  }

  void AddMember(llvm::GetElementPtrInst& member, std::uint64_t module_class, std::uint64_t group_offset) {
    llvm::APInt offset(64, 0);
    if (!member.accumulateConstantOffset(layout_, offset) || member.getNumIndices() < 2) {
      exposed_.emplace(module_class, 0, UINT64_MAX);
      return;
    }
    const std::uint64_t begin = group_offset + offset.getZExtValue();
    llvm::Type* type = member.getResultElementType();
    Fate fate = Fate::kRead;
    llvm::SmallPtrSet<llvm::Value*, 4> seen;
    for (llvm::Use& use : member.uses()) {
      auto* inner = dyn_cast<llvm::GetElementPtrInst>(use.getUser());
      if (inner != nullptr && inner->getSourceElementType() == type && IsNamelessGroup(*type)) {
        AddMember(*inner, module_class, begin);
      } else {
        fate = std::max(fate, FateOf(use, seen));
      }
    }
    if (fate == Fate::kWritten && sets_up_) {
      has_set_up_ = true;
    } else if (fate != Fate::kRead) {
      const StrayWrites strays = FindStrayWrites(member, known_.writers);
      llvm::append_range(indexed_writes_, strays.indexed);
      exposed_.emplace(module_class, begin, begin + layout_.getTypeAllocSize(type) + strays.overhang_bytes);
      if (strays.may_be_anywhere) exposed_.emplace(module_class, 0, UINT64_MAX);
    }
  }

  Fate FateOfAll(llvm::Value& address, llvm::SmallPtrSetImpl<llvm::Value*>& seen) {
    Fate fate = Fate::kRead;
    if (!seen.insert(&address).second) return fate;
    for (llvm::Use& use : address.uses()) fate = std::max(fate, FateOf(use, seen));
    return fate;
  }

  Fate FateOf(llvm::Use& use, llvm::SmallPtrSetImpl<llvm::Value*>& seen) {
    auto* user = llvm::cast<Instruction>(use.getUser());
    if (isa<llvm::LoadInst, llvm::ICmpInst>(user) || known_.read_arguments.contains(&use)) return Fate::kRead;
    if (isa<llvm::GetElementPtrInst, llvm::PHINode, llvm::SelectInst>(user)) return FateOfAll(*user, seen);
    if (isa<llvm::StoreInst>(user) && use.getOperandNo() != llvm::StoreInst::getPointerOperandIndex())
      return Fate::kKept;
    if (isa<llvm::MemTransferInst>(user) && use.getOperandNo() == 1) return Fate::kRead;
    if (known_.writers.contains(user)) return Fate::kRead;
    if (isa<llvm::StoreInst, llvm::MemIntrinsic>(user)) return Fate::kWritten;
    const auto* call = dyn_cast<llvm::CallBase>(user);
    if (call == nullptr) return Fate::kKept;
    const Callee callee = Describe(*call);
    const Fate own = callee.is_accessor ? Fate::kRead : callee.fate.value_or(Fate::kKept);
    return call->getType()->isPointerTy() ? std::max(own, FateOfAll(*user, seen)) : own;
  }

  // Everything is then awake whenever the function's own code runs.
  void WakeAllThroughout(llvm::Function& function) {
    llvm::SmallVector<Instruction*> places = {&StartOf(function)};
    for (Instruction& instruction : llvm::instructions(function)) {
      auto* call = dyn_cast<llvm::CallBase>(&instruction);
      if (call == nullptr || isa<llvm::IntrinsicInst>(call) || Describe(*call).fate) continue;
      auto* invoke = dyn_cast<llvm::InvokeInst>(call);
      places.push_back(invoke == nullptr ? call->getNextNode() : &*invoke->getNormalDest()->getFirstInsertionPt());
    }
    for (Instruction* place : places) CallRuntime(*place, abi::skip::kWakeAllSymbol, {});
  }

  const llvm::DataLayout& layout_;
  const KnownAccesses& known_;
  llvm::DenseMap<llvm::Type*, std::uint64_t> classes_;  // 0 for one that is no module.
  llvm::DenseMap<const llvm::Value*, Callee> callees_;
  std::set<std::tuple<std::uint64_t, std::uint64_t, std::uint64_t>> exposed_;
  std::vector<IndexedWrite> indexed_writes_;  // Of this function.
  bool sets_up_ = false;
  bool has_set_up_ = false;
};

void Define(llvm::Module& module, llvm::ArrayRef<Exposed> exposed) {
  const llvm::ArrayRef words(reinterpret_cast<const std::uint64_t*>(exposed.data()),
                             exposed.size() * sizeof(Exposed) / 8);
  llvm::Constant* value = llvm::ConstantDataArray::get(module.getContext(), words);
  auto* list = new llvm::GlobalVariable(module, value->getType(), true, llvm::GlobalValue::PrivateLinkage, value,
                                        "tine.exposed");
  list->setSection(abi::skip::kExposedSection);
  list->setAlignment(llvm::Align(alignof(Exposed)));
  llvm::appendToCompilerUsed(module, {list});
}

}  // namespace

void ListExposedSignals(llvm::Module& module, Modules& modules, const KnownAccesses& known) {
  std::vector<Exposed> exposed;
  if (!FollowHandles(module, modules, exposed)) return ExposeEverything(module);
  Lister lister(module, known);
  for (llvm::Function& function : module) {
    if (!function.isDeclaration() && !known.ordinary_functions.contains(&function)) lister.Add(function);
  }
  llvm::append_range(exposed, lister.Merged());
  Define(module, exposed);
}

void ExposeEverything(llvm::Module& module) { Define(module, Exposed{Exposed::kEveryClass, 0, UINT64_MAX}); }

}  // namespace tine::skip
