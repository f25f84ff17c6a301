#include "toolchain/compiler/pass/copies.h"

#include <llvm/ADT/SetVector.h>
#include <llvm/Analysis/ValueTracking.h>
#include <llvm/IR/IRBuilder.h>
#include <llvm/IR/InstIterator.h>
#include <llvm/IR/IntrinsicInst.h>
#include <llvm/IR/Module.h>
#include <llvm/Transforms/Utils/Cloning.h>

namespace tine {
namespace {

using llvm::dyn_cast;
using llvm::Value;
using Origins = llvm::SmallSetVector<const Value*, 4>;

constexpr unsigned kMostSteps = 32;
constexpr llvm::StringLiteral kCopies = "tine.copies";  // On a load or a copy that is to be reported.

// Where a pointer may have come from. Two loads of one variable count as one.
Origins OriginsOf(const Value* pointer) {
  llvm::SmallVector<const Value*> objects;
  llvm::getUnderlyingObjects(pointer, objects, nullptr, kMostSteps);
  Origins origins;
  for (const Value* object : objects) {
    if (llvm::isa<llvm::AllocaInst, llvm::Constant>(object)) continue;
    const auto* load = dyn_cast<llvm::LoadInst>(object);
    origins.insert(load == nullptr ? object : load->getPointerOperand());
  }
  return origins;
}

bool Frees(llvm::StringRef name) { return name == "free" || name.starts_with("_ZdlPv") || name.starts_with("_ZdaPv"); }

class Copies {
 public:
  explicit Copies(llvm::Function& function) : is_optimised_(!function.hasOptNone()) {
    Origins reported;
    for (llvm::Instruction& instruction : llvm::instructions(function)) {
      const auto* call = dyn_cast<llvm::CallBase>(&instruction);
      if (call == nullptr || call->getCalledFunction() == nullptr || call->arg_empty()) continue;
      const llvm::StringRef name = call->getCalledFunction()->getName();
      if (Frees(name)) freed_.set_union(OriginsOf(call->getArgOperand(0)));
      if (name == "__tine_moving_buffer") reported.set_union(OriginsOf(call->getArgOperand(0)));
    }
    freed_.set_subtract(reported);
  }

  bool frees_any() const { return !freed_.empty(); }

  // Without the optimiser each pointer goes through memory, and nothing can be ruled out.
  bool MayBeFreed(const Value* from) const {
    return llvm::any_of(OriginsOf(from),
                        [&](const Value* origin) { return !is_optimised_ || freed_.contains(origin); });
  }

  bool MayBeNew(const Value* to) const {
    return !is_optimised_ || llvm::any_of(OriginsOf(to), llvm::IsaPred<llvm::CallBase>);
  }

  // As it is, or after some arithmetic.
  bool IsStoredInNewBlock(const llvm::Instruction& load) const {
    Origins values;
    values.insert(&load);
    for (std::size_t i = 0; i < std::min<std::size_t>(values.size(), kMostSteps); ++i) {
      for (const llvm::User* user : values[i]->users()) {
        if (const auto* store = dyn_cast<llvm::StoreInst>(user)) {
          if (store->getValueOperand() == values[i] && MayBeNew(store->getPointerOperand())) return true;
        } else if (!llvm::cast<llvm::Instruction>(user)->mayReadOrWriteMemory()) {
          values.insert(user);
        }
      }
    }
    return false;
  }

  // The same of a pointer in the function that `call` calls, which may find it in an argument, a member or a global.
  bool MayBeFreed(const Value* from, const llvm::CallBase& call) const {
    const llvm::DataLayout& layout = call.getDataLayout();
    return llvm::any_of(OriginsOf(from), [&](const Value* origin) {
      llvm::APInt offset(64, 0);
      const Value* base = origin->stripAndAccumulateConstantOffsets(layout, offset, /*AllowNonInbounds=*/true);
      if (const auto* argument = dyn_cast<llvm::Argument>(base)) {
        const Value* given = call.getArgOperand(argument->getArgNo());
        if (base == origin && MayBeFreed(given)) return true;
        base = given->stripAndAccumulateConstantOffsets(layout, offset, /*AllowNonInbounds=*/true);
      }
      return llvm::any_of(freed_, [&](const Value* freed) {
        llvm::APInt at(64, 0);
        return freed->stripAndAccumulateConstantOffsets(layout, at, /*AllowNonInbounds=*/true) == base && at == offset;
      });
    });
  }

  bool MayBeNew(const Value* to, const llvm::CallBase& call) const {
    return llvm::any_of(OriginsOf(to), [&](const Value* origin) {
      const auto* argument = dyn_cast<llvm::Argument>(origin);
      return argument != nullptr ? MayBeNew(call.getArgOperand(argument->getArgNo()))
                                 : llvm::isa<llvm::CallBase>(origin);
    });
  }

  // Only a plain copy counts in a function that is called, so that one which computes is not slowed.
  bool CopiesFor(const llvm::CallBase& call, const llvm::Instruction& instruction) const {
    if (const auto* copy = dyn_cast<llvm::MemTransferInst>(&instruction))
      return MayBeFreed(copy->getRawSource(), call) && MayBeNew(copy->getRawDest(), call);
    const auto* load = dyn_cast<llvm::LoadInst>(&instruction);
    if (load == nullptr || !MayBeFreed(load->getPointerOperand(), call)) return false;
    Origins values;
    values.insert(load);
    for (std::size_t i = 0; i < std::min<std::size_t>(values.size(), kMostSteps); ++i) {
      for (const llvm::User* user : values[i]->users()) {
        if (llvm::isa<llvm::CastInst, llvm::PHINode, llvm::InsertValueInst>(user)) values.insert(user);
        if (llvm::isa<llvm::ReturnInst>(user) && IsStoredInNewBlock(call)) return true;
        const auto* store = dyn_cast<llvm::StoreInst>(user);
        if (store != nullptr && store->getValueOperand() == values[i] && MayBeNew(store->getPointerOperand(), call))
          return true;
      }
    }
    return false;
  }

 private:
  bool is_optimised_;
  Origins freed_;
};

void Report(llvm::Instruction& copy, Value* from, Value* size_bytes) {
  if (from->getType()->getPointerAddressSpace() != 0) return;
  llvm::IRBuilder<> builder(copy.getNextNode());
  builder.SetCurrentDebugLocation(copy.getDebugLoc());
  const auto copied = copy.getModule()->getOrInsertFunction("__tine_copied", builder.getVoidTy(), builder.getPtrTy(),
                                                            builder.getInt64Ty());
  builder.CreateCall(copied, {from, builder.CreateZExt(size_bytes, builder.getInt64Ty())})->setDoesNotThrow();
}

// Assembly may define a label, and a block whose address is taken has just one.
bool CanBeCloned(const llvm::Function& function) {
  return !function.isDeclaration() && !function.isInterposable() && !function.hasOptNone() &&
         llvm::none_of(llvm::instructions(function), [](const llvm::Instruction& instruction) {
           const auto* call = dyn_cast<llvm::CallBase>(&instruction);
           return instruction.getParent()->hasAddressTaken() ||
                  (call != nullptr && (call->isInlineAsm() || call->cannotDuplicate()));
         });
}

void FollowCall(const Copies& caller, llvm::CallBase& call) {
  llvm::Function* callee = call.getCalledFunction();
  if (callee == nullptr || callee == call.getFunction() || !CanBeCloned(*callee)) return;
  llvm::ValueToValueMapTy clone_of;
  llvm::Function* clone = nullptr;
  for (const llvm::Instruction& instruction : llvm::instructions(*callee)) {
    if (!caller.CopiesFor(call, instruction)) continue;
    if (clone == nullptr) clone = llvm::CloneFunction(callee, clone_of);
    llvm::cast<llvm::Instruction>(clone_of[&instruction])
        ->setMetadata(kCopies, llvm::MDNode::get(call.getContext(), {}));
  }
  if (clone == nullptr) return;
  clone->setLinkage(llvm::GlobalValue::InternalLinkage);
  clone->setComdat(nullptr);
  clone->removeFnAttr(llvm::Attribute::Memory);
  call.setCalledFunction(clone);
}

}  // namespace

void CloneCopiers(llvm::Module& module) {
  for (llvm::Function* function : llvm::to_vector(llvm::make_pointer_range(module))) {
    const Copies copies(*function);
    if (!copies.frees_any() || function->hasOptNone()) continue;
    for (llvm::Instruction& instruction : llvm::instructions(*function)) {
      if (auto* call = dyn_cast<llvm::CallBase>(&instruction)) FollowCall(copies, *call);
    }
  }
}

void ReportCopies(llvm::Function& function) {
  const Copies copies(function);
  llvm::IRBuilder<> builder(function.getContext());
  for (llvm::Instruction* instruction : llvm::to_vector(llvm::make_pointer_range(llvm::instructions(function)))) {
    const bool for_caller = instruction->hasMetadata(kCopies);
    if (!for_caller && !copies.frees_any()) continue;
    if (auto* load = dyn_cast<llvm::LoadInst>(instruction)) {
      if (for_caller || (copies.MayBeFreed(load->getPointerOperand()) && copies.IsStoredInNewBlock(*load))) {
        Report(*load, load->getPointerOperand(),
               builder.getInt64(function.getDataLayout().getTypeStoreSize(load->getType())));
      }
    } else if (auto* copy = dyn_cast<llvm::MemTransferInst>(instruction)) {
      if (for_caller || (copies.MayBeFreed(copy->getRawSource()) && copies.MayBeNew(copy->getRawDest()))) {
        Report(*copy, copy->getRawSource(), copy->getLength());
      }
    }
  }
}

}  // namespace tine
