#include "toolchain/compiler/pass/visible_stores.h"

#include <llvm/Analysis/CaptureTracking.h>
#include <llvm/Analysis/ValueTracking.h>
#include <llvm/IR/InstIterator.h>
#include <llvm/IR/IntrinsicInst.h>
#include <llvm/IR/IntrinsicsX86.h>
#include <llvm/Transforms/Utils/Cloning.h>

namespace tine {
namespace {

using llvm::dyn_cast;
using llvm::Value;

constexpr unsigned kMostUsesToExplore = 10000;

// With one thread, the scope of an atomic operation means nothing. So it is free to say "exempt".
constexpr llvm::SyncScope::ID kExemptScope = llvm::SyncScope::SingleThread;

// Two tasks' sums that changed different bytes merge to the exact sum, and others conflict.
bool IsAddition(const llvm::AtomicRMWInst& change) {
  const auto* constant = dyn_cast<llvm::ConstantInt>(change.getValOperand());
  const bool adds_zero =  // As the optimiser writes that.
      change.getOperation() == llvm::AtomicRMWInst::Or && constant != nullptr && constant->isZero();
  return adds_zero || change.getOperation() == llvm::AtomicRMWInst::Add ||
         change.getOperation() == llvm::AtomicRMWInst::Sub;
}

Value* StoredAddress(llvm::Instruction& instruction) {
  if (auto* store = dyn_cast<llvm::StoreInst>(&instruction)) return store->getPointerOperand();
  if (auto* fill = dyn_cast<llvm::MemIntrinsic>(&instruction)) return fill->getRawDest();
  if (auto* change = dyn_cast<llvm::AtomicRMWInst>(&instruction)) {
    return IsAddition(*change) ? nullptr : change->getPointerOperand();
  }
  if (auto* compare = dyn_cast<llvm::AtomicCmpXchgInst>(&instruction)) {
    return compare->getSyncScopeID() == kExemptScope ? nullptr : compare->getPointerOperand();
  }
  auto* intrinsic = dyn_cast<llvm::IntrinsicInst>(&instruction);
  switch (intrinsic == nullptr ? llvm::Intrinsic::not_intrinsic : intrinsic->getIntrinsicID()) {
    case llvm::Intrinsic::masked_store:
    case llvm::Intrinsic::masked_scatter:
    case llvm::Intrinsic::masked_compressstore:
      return intrinsic->getArgOperand(1);
    case llvm::Intrinsic::x86_avx_maskstore_ps:
    case llvm::Intrinsic::x86_avx_maskstore_ps_256:
    case llvm::Intrinsic::x86_avx_maskstore_pd:
    case llvm::Intrinsic::x86_avx_maskstore_pd_256:
    case llvm::Intrinsic::x86_avx2_maskstore_d:
    case llvm::Intrinsic::x86_avx2_maskstore_d_256:
    case llvm::Intrinsic::x86_avx2_maskstore_q:
    case llvm::Intrinsic::x86_avx2_maskstore_q_256:
    case llvm::Intrinsic::x86_mmx_movnt_dq:
      return intrinsic->getArgOperand(0);
    case llvm::Intrinsic::x86_mmx_maskmovq:
    case llvm::Intrinsic::x86_sse2_maskmov_dqu:
      return intrinsic->getArgOperand(2);
    default:
      return nullptr;
  }
}

// The members of std::atomic are always inlined, but only later.
void InlineWhatAlwaysIs(llvm::Function& function) {
  llvm::SmallVector<llvm::CallBase*> calls;
  for (llvm::Instruction& instruction : llvm::instructions(function)) {
    if (auto* call = dyn_cast<llvm::CallBase>(&instruction)) calls.push_back(call);
  }
  while (!calls.empty()) {
    llvm::CallBase* call = calls.pop_back_val();
    const llvm::Function* callee = call->getCalledFunction();
    if (callee == nullptr || callee->isDeclaration() || !callee->hasFnAttribute(llvm::Attribute::AlwaysInline))
      continue;
    llvm::InlineFunctionInfo inlined;
    if (llvm::InlineFunction(*call, inlined).isSuccess()) calls.append(inlined.InlinedCallSites);
  }
}

}  // namespace

Value* VisibleStores::TargetOf(llvm::Instruction& instruction) {
  Value* target = StoredAddress(instruction);
  if (target == nullptr || target->getType()->getPointerAddressSpace() != 0) return nullptr;
  const auto* local = dyn_cast<llvm::AllocaInst>(llvm::getUnderlyingObject(target));
  if (local == nullptr) return target;
  const auto [entry, is_new] = escapes_.try_emplace(local);
  if (is_new) entry->second = llvm::PointerMayBeCaptured(local, true, true, kMostUsesToExplore);
  return entry->second ? target : nullptr;
}

void ExemptReferenceCounts(llvm::Function& function) {
  const llvm::StringRef name = function.getName();
  if (name.starts_with("_ZNKSt10_Sp_atomic") && name.contains("13_Atomic_count4lockE")) {
    InlineWhatAlwaysIs(function);
  } else if (!name.starts_with("_ZNSt16_Sp_counted_base")) {
    return;
  }
  for (llvm::Instruction& instruction : llvm::instructions(function)) {
    if (auto* compare = dyn_cast<llvm::AtomicCmpXchgInst>(&instruction)) compare->setSyncScopeID(kExemptScope);
  }
}

}  // namespace tine
