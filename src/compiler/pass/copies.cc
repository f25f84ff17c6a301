#include "compiler/pass/copies.h"

#include <llvm/ADT/SetVector.h>
#include <llvm/Analysis/ValueTracking.h>
#include <llvm/IR/IRBuilder.h>
#include <llvm/IR/InstIterator.h>
#include <llvm/IR/IntrinsicInst.h>
#include <llvm/IR/Module.h>

namespace tine {
namespace {

using llvm::dyn_cast;
using llvm::Value;
using Origins = llvm::SmallSetVector<const Value*, 4>;

constexpr unsigned kMostSteps = 32;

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
  bool IsStoredInNewBlock(const llvm::LoadInst& load) const {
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

}  // namespace

void ReportCopies(llvm::Function& function) {
  const Copies copies(function);
  if (!copies.frees_any()) return;
  llvm::IRBuilder<> builder(function.getContext());
  for (llvm::Instruction* instruction : llvm::to_vector(llvm::make_pointer_range(llvm::instructions(function)))) {
    if (auto* load = dyn_cast<llvm::LoadInst>(instruction)) {
      if (!copies.MayBeFreed(load->getPointerOperand()) || !copies.IsStoredInNewBlock(*load)) continue;
      Report(*load, load->getPointerOperand(),
             builder.getInt64(function.getDataLayout().getTypeStoreSize(load->getType())));
    } else if (auto* copy = dyn_cast<llvm::MemTransferInst>(instruction)) {
      if (copies.MayBeFreed(copy->getRawSource()) && copies.MayBeNew(copy->getRawDest())) {
        Report(*copy, copy->getRawSource(), copy->getLength());
      }
    }
  }
}

}  // namespace tine
