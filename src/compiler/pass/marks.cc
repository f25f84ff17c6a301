#include "compiler/pass/marks.h"

#include <llvm/ADT/DenseMap.h>
#include <llvm/ADT/MapVector.h>
#include <llvm/Analysis/CaptureTracking.h>
#include <llvm/Analysis/ValueTracking.h>
#include <llvm/IR/IRBuilder.h>
#include <llvm/IR/InstIterator.h>
#include <llvm/IR/IntrinsicInst.h>
#include <llvm/IR/IntrinsicsX86.h>
#include <llvm/Transforms/Utils/BasicBlockUtils.h>

#include <bit>

#include "abi/layout.h"

namespace tine {
namespace {

using llvm::dyn_cast;
using llvm::Value;

constexpr unsigned kGsAddressSpace = 256;
constexpr std::uint64_t kWidestStoreBytes = 32;
constexpr std::uint64_t kMostInlineMarkBytes = 8 * kWidestStoreBytes;
constexpr std::size_t kMostOwedBases = 4;  // Each keeps a register busy.
constexpr unsigned kMostUsesToExplore = 10000;

// With one thread, the scope of an atomic operation means nothing. So it is free to say "exempt".
constexpr llvm::SyncScope::ID kExemptScope = llvm::SyncScope::SingleThread;

class Marker {
 public:
  explicit Marker(llvm::Function& function) : layout_(function.getDataLayout()), builder_(function.getContext()) {}

  // The address that an instruction stores to, if it needs a mark.
  Value* VisibleTarget(llvm::Instruction& instruction) {
    Value* target = TargetOf(instruction);
    if (target == nullptr || target->getType()->getPointerAddressSpace() != 0) return nullptr;
    return IsHiddenLocal(target) ? nullptr : target;
  }

  // A plain store's mark is put off until Flush. Others are made at once.
  void Mark(llvm::Instruction& instruction, Value* target) {
    builder_.SetInsertPoint(instruction.getNextNode());
    builder_.SetCurrentDebugLocation(instruction.getDebugLoc());
    if (auto* store = dyn_cast<llvm::StoreInst>(&instruction)) {
      PutOff(target, SizeOf(store->getValueOperand()->getType()));
    } else if (auto* exchange = dyn_cast<llvm::AtomicRMWInst>(&instruction)) {
      PutOff(target, SizeOf(exchange->getType()));
    } else if (auto* compare = dyn_cast<llvm::AtomicCmpXchgInst>(&instruction)) {
      MarkBytesIf(builder_.CreateExtractValue(compare, 1), target, SizeOf(compare->getNewValOperand()->getType()));
    } else if (auto* fill = dyn_cast<llvm::MemIntrinsic>(&instruction)) {
      MarkRange(target, fill->getLength());
    } else {
      MarkLanes(llvm::cast<llvm::IntrinsicInst>(instruction), target);
    }
  }

  // Whether the marks that were put off must be made before an instruction, because it might look at them or leave.
  bool MustFlushBefore(const llvm::Instruction& instruction) const {
    return instruction.isTerminator() || owed_.size() >= kMostOwedBases ||
           (llvm::isa<llvm::CallBase>(instruction) && !llvm::isa<llvm::IntrinsicInst>(instruction));
  }

  // Neighbours share one mark. And processors are slow at stores that alternate between two cache lines.
  void FlushBefore(llvm::Instruction& instruction) {
    builder_.SetInsertPoint(&instruction);
    for (auto& [base, spans] : owed_) {
      llvm::sort(spans);
      for (auto span = spans.begin(); span != spans.end();) {
        auto [begin, end] = *span;
        for (; span != spans.end() && span->first <= end; ++span) end = std::max(end, span->second);
        MarkBytes(base, begin, end - begin);
      }
    }
    owed_.clear();
  }

 private:
  static Value* TargetOf(llvm::Instruction& instruction) {
    if (auto* store = dyn_cast<llvm::StoreInst>(&instruction)) return store->getPointerOperand();
    if (auto* fill = dyn_cast<llvm::MemIntrinsic>(&instruction)) return fill->getRawDest();
    if (auto* change = dyn_cast<llvm::AtomicRMWInst>(&instruction)) {
      return change->getOperation() == llvm::AtomicRMWInst::Xchg ? change->getPointerOperand() : nullptr;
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
        return intrinsic->getArgOperand(0);
      case llvm::Intrinsic::x86_sse2_maskmov_dqu:
        return intrinsic->getArgOperand(2);
      default:
        return nullptr;
    }
  }

  // Whether it points into a local whose address never leaves the function's hands, so that no child can name it.
  bool IsHiddenLocal(const Value* address) {
    const auto* local = dyn_cast<llvm::AllocaInst>(llvm::getUnderlyingObject(address));
    if (local == nullptr) return false;
    const auto [entry, is_new] = hidden_.try_emplace(local);
    if (is_new) entry->second = !llvm::PointerMayBeCaptured(local, true, true, kMostUsesToExplore);
    return entry->second;
  }

  std::uint64_t SizeOf(llvm::Type* type) const { return layout_.getTypeStoreSize(type); }

  // The same address in the %gs segment, computed the same way, so that the mark can share the store's registers.
  Value* InGs(Value* address) {
    if (auto* element = dyn_cast<llvm::GetElementPtrInst>(address)) {
      const llvm::SmallVector<Value*> indices(element->indices());
      return builder_.CreateGEP(element->getSourceElementType(), InGs(element->getPointerOperand()), indices);
    }
    return builder_.CreateIntToPtr(builder_.CreatePtrToInt(address, builder_.getInt64Ty()),
                                   builder_.getPtrTy(kGsAddressSpace));
  }

  void PutOff(Value* address, std::uint64_t size) {
    if (size == 0) return;
    std::int64_t offset = 0;
    Value* base = llvm::GetPointerBaseWithConstantOffset(address, offset, layout_);
    owed_[base].emplace_back(offset, offset + size);
  }

  void MarkBytes(Value* base, std::int64_t offset, std::uint64_t size) {
    Value* marks = InGs(base);
    const std::uint64_t width = std::min(std::bit_floor(size), kWidestStoreBytes);
    llvm::Type* type = width <= 8 ? static_cast<llvm::Type*>(builder_.getIntNTy(8 * width))
                                  : llvm::FixedVectorType::get(builder_.getInt64Ty(), width / 8);
    for (std::uint64_t done = 0; done < size; done += width) {
      Value* place = builder_.CreateConstGEP1_64(builder_.getInt8Ty(), marks, offset + std::min(done, size - width));
      // Volatile, because the code generator sees one address here, and might merge the mark with the store.
      builder_.CreateAlignedStore(llvm::Constant::getAllOnesValue(type), place, llvm::Align(1), /*isVolatile=*/true);
    }
  }

  void MarkBytesIf(Value* condition, Value* address, std::uint64_t size) {
    llvm::Instruction* next = &*builder_.GetInsertPoint();
    builder_.SetInsertPoint(llvm::SplitBlockAndInsertIfThen(condition, next, /*Unreachable=*/false));
    MarkBytes(address, 0, size);
    builder_.SetInsertPoint(next);
  }

  // The marks as ordinary memory, for instructions and functions that cannot take a segment. Also for vectors.
  Value* WithoutSegment(Value* address) {
    llvm::Type* number = layout_.getIntPtrType(address->getType());
    Value* offset = llvm::ConstantInt::get(number, abi::kMarksOffset);
    return builder_.CreateIntToPtr(builder_.CreateAdd(builder_.CreatePtrToInt(address, number), offset),
                                   address->getType());
  }

  void MarkRange(Value* address, Value* size) {
    const auto* known = dyn_cast<llvm::ConstantInt>(size);
    if (known != nullptr && known->getZExtValue() <= kMostInlineMarkBytes) {
      PutOff(address, known->getZExtValue());
    } else {
      builder_.CreateMemSet(WithoutSegment(address), builder_.getInt8(0xFF), size, llvm::Align(1));
    }
  }

  // Repeats a masked store with the same mask, all ones for its values, and the marks for its target.
  void MarkLanes(llvm::IntrinsicInst& store, Value* target) {
    const unsigned values = store.getArgOperand(0) == target ? 2 : 0;
    llvm::Type* type = store.getArgOperand(values)->getType();
    llvm::Constant* ones =
        llvm::Constant::getAllOnesValue(type->isPtrOrPtrVectorTy() ? layout_.getIntPtrType(type) : type);
    auto* mark = llvm::cast<llvm::IntrinsicInst>(store.clone());
    mark->dropUnknownNonDebugMetadata();
    mark->setArgOperand(values, builder_.CreateBitOrPointerCast(ones, type));
    mark->replaceUsesOfWith(target, WithoutSegment(target));
    builder_.Insert(mark);
  }

  const llvm::DataLayout& layout_;
  llvm::IRBuilder<> builder_;
  llvm::DenseMap<const llvm::AllocaInst*, bool> hidden_;
  // The marks that were put off: for each base address, spans of offsets from it.
  llvm::MapVector<Value*, llvm::SmallVector<std::pair<std::int64_t, std::int64_t>>> owed_;
};

}  // namespace

void AddMarks(llvm::Function& function) {
  Marker marker(function);
  // Decide on all of them first: to the analysis, a mark itself lets an address escape.
  llvm::SmallVector<std::pair<llvm::Instruction*, Value*>> targets;
  for (llvm::Instruction& instruction : llvm::instructions(function)) {
    targets.emplace_back(&instruction, marker.VisibleTarget(instruction));
  }
  for (const auto& [instruction, target] : targets) {
    if (marker.MustFlushBefore(*instruction)) marker.FlushBefore(*instruction);
    if (target != nullptr) marker.Mark(*instruction, target);
  }
}

void ExemptReferenceCounts(llvm::Function& function) {
  if (!function.getName().starts_with("_ZNSt16_Sp_counted_base")) return;
  for (llvm::Instruction& instruction : llvm::instructions(function)) {
    if (auto* compare = dyn_cast<llvm::AtomicCmpXchgInst>(&instruction)) compare->setSyncScopeID(kExemptScope);
  }
}

}  // namespace tine
