#include "toolchain/compiler/pass/marks.h"

#include <llvm/ADT/MapVector.h>
#include <llvm/Analysis/ValueTracking.h>
#include <llvm/IR/IRBuilder.h>
#include <llvm/IR/InlineAsm.h>
#include <llvm/IR/InstIterator.h>
#include <llvm/IR/IntrinsicInst.h>
#include <llvm/IR/IntrinsicsX86.h>
#include <llvm/IR/Module.h>
#include <llvm/Transforms/Utils/BasicBlockUtils.h>

#include <bit>

#include "toolchain/compiler/pass/assembly.h"
#include "toolchain/compiler/pass/visible_stores.h"

namespace tine {
namespace {

using llvm::dyn_cast;
using llvm::Value;

constexpr llvm::StringLiteral kMarkTag = "tine.mark";
constexpr unsigned kGsAddressSpace = 256;
constexpr std::uint64_t kWidestStoreBytes = 32;
constexpr std::uint64_t kMostInlineMarkBytes = 8 * kWidestStoreBytes;
constexpr std::uint64_t kCacheLineBytes = 64;
constexpr std::uint64_t kPrefetchAheadBytes = 1024;
constexpr std::size_t kMostOwedBases = 4;  // Each keeps a register busy.

void TagIfMark(llvm::Instruction* made) {
  const auto is_in_gs = [](const Value* operand) {
    return operand->getType()->isPtrOrPtrVectorTy() && operand->getType()->getPointerAddressSpace() == kGsAddressSpace;
  };
  if (made->getType()->isVoidTy() && llvm::any_of(made->operand_values(), is_in_gs)) {
    made->setMetadata(kMarkTag, llvm::MDNode::get(made->getContext(), {}));
  }
}

class Marker {
 public:
  explicit Marker(llvm::Function& function)
      : layout_(function.getDataLayout()),
        builder_(function.getContext(), llvm::ConstantFolder(), llvm::IRBuilderCallbackInserter(TagIfMark)) {}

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
      MarkFill(*fill);
    } else if (llvm::cast<llvm::IntrinsicInst>(instruction).getIntrinsicID() == llvm::Intrinsic::x86_mmx_movnt_dq) {
      PutOff(target, sizeof(std::uint64_t));
    } else {
      MarkLanes(llvm::cast<llvm::IntrinsicInst>(instruction), target);
    }
  }

  void MarkAfter(llvm::Instruction& assembly, const MemoryOutput& output) {
    if (assembly.isTerminator()) {  // `asm goto` has no one place after it.
      builder_.SetInsertPoint(&assembly);
    } else {
      builder_.SetInsertPoint(assembly.getNextNode());
    }
    builder_.SetCurrentDebugLocation(assembly.getDebugLoc());
    if (output.size_bytes == 0) return;
    if (output.size_bytes <= kMostInlineMarkBytes) return MarkBytes(output.address, 0, output.size_bytes);
    const auto mark = assembly.getModule()->getOrInsertFunction("__tine_mark", builder_.getVoidTy(),
                                                                builder_.getPtrTy(), builder_.getInt64Ty());
    builder_.CreateCall(mark, {output.address, builder_.getInt64(output.size_bytes)});
  }

  // Whether the marks that were put off must be made before an instruction, because it might look at them or leave.
  bool MustFlushBefore(const llvm::Instruction& instruction) const {
    return instruction.isTerminator() || owed_.size() >= kMostOwedBases ||
           (llvm::isa<llvm::CallBase>(instruction) && !llvm::isa<llvm::IntrinsicInst>(instruction));
  }

  // Neighbours share one mark. And processors are slow at stores that alternate between two cache lines.
  void FlushBefore(llvm::Instruction& instruction) {
    builder_.SetInsertPoint(&instruction);
    const bool is_tight_loop = llvm::is_contained(llvm::successors(instruction.getParent()), instruction.getParent());
    for (auto& [base, spans] : owed_) {
      llvm::sort(spans);
      for (auto span = spans.begin(); span != spans.end();) {
        auto [begin, end] = *span;
        for (; span != spans.end() && span->first <= end; ++span) end = std::max(end, span->second);
        MarkBytes(base, begin, end - begin);
        if (is_tight_loop) PrefetchMarksAfter(base, begin, end - begin);
      }
    }
    owed_.clear();
  }

 private:
  std::uint64_t SizeOf(llvm::Type* type) const { return layout_.getTypeStoreSize(type); }

  // The same address in the %gs segment, computed the same way, so that the mark can share the store's registers.
  // It may be a vector of addresses.
  Value* InGs(Value* address) {
    if (auto* element = dyn_cast<llvm::GetElementPtrInst>(address)) {
      const llvm::SmallVector<Value*> indices(element->indices());
      return builder_.CreateGEP(element->getSourceElementType(), InGs(element->getPointerOperand()), indices);
    }
    return builder_.CreateIntToPtr(builder_.CreatePtrToInt(address, layout_.getIntPtrType(address->getType())),
                                   address->getType()->getWithNewType(builder_.getPtrTy(kGsAddressSpace)));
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

  // A loop that marks a whole cache line in each turn is probably sweeping an array. The processor prefetches for
  // loads, but marks are never loaded.
  void PrefetchMarksAfter(Value* base, std::int64_t offset, std::uint64_t size) {
    for (std::uint64_t done = 0; done + kCacheLineBytes <= size; done += kCacheLineBytes) {
      Value* ahead = builder_.CreateConstGEP1_64(builder_.getInt8Ty(), InGs(base), offset + done + kPrefetchAheadBytes);
      // For reading, into the nearest cache, data: prefetcht0.
      builder_.CreateIntrinsic(llvm::Intrinsic::prefetch, {ahead->getType()},
                               {ahead, builder_.getInt32(0), builder_.getInt32(3), builder_.getInt32(1)});
    }
  }

  void MarkBytesIf(Value* condition, Value* address, std::uint64_t size) {
    llvm::Instruction* next = &*builder_.GetInsertPoint();
    builder_.SetInsertPoint(llvm::SplitBlockAndInsertIfThen(condition, next, /*Unreachable=*/false));
    MarkBytes(address, 0, size);
    builder_.SetInsertPoint(next);
  }

  // A fill that may be long becomes a call of the C function, which RedirectLibraryCalls then sends to its wrapper.
  void MarkFill(llvm::MemIntrinsic& fill) {
    const auto* size = dyn_cast<llvm::ConstantInt>(fill.getLength());
    if (size != nullptr && size->getZExtValue() <= kMostInlineMarkBytes) {
      PutOff(fill.getRawDest(), size->getZExtValue());
      return;
    }
    const bool is_set = llvm::isa<llvm::MemSetInst>(fill);
    const char* name = is_set ? "memset" : llvm::isa<llvm::MemMoveInst>(fill) ? "memmove" : "memcpy";
    Value* from = is_set ? builder_.CreateZExt(fill.getArgOperand(1), builder_.getInt32Ty()) : fill.getArgOperand(1);
    llvm::Type* pointer = builder_.getPtrTy();
    builder_.CreateCall(
        fill.getModule()->getOrInsertFunction(name, pointer, pointer, from->getType(), builder_.getInt64Ty()),
        {fill.getRawDest(), from, builder_.CreateZExt(fill.getLength(), builder_.getInt64Ty())});
    fill.eraseFromParent();
  }

  // Repeats a masked store in %gs, with the same mask and all ones for its values. Only the generic forms take a
  // segment.
  void MarkLanes(llvm::IntrinsicInst& store, Value* target) {
    const auto ones_like = [&](unsigned operand) {
      auto* type = llvm::cast<llvm::VectorType>(store.getArgOperand(operand)->getType());
      const unsigned bits = layout_.getTypeSizeInBits(type->getElementType());
      return llvm::Constant::getAllOnesValue(type->getWithNewType(builder_.getIntNTy(bits)));
    };
    // These cannot be volatile. If the code generator saw one address, it would drop the store as overwritten.
    Value* marks = builder_.CreateGEP(builder_.getInt8Ty(), InGs(target), OpaqueZero());
    switch (store.getIntrinsicID()) {
      case llvm::Intrinsic::masked_store:
        builder_.CreateMaskedStore(ones_like(0), marks, llvm::Align(1), store.getArgOperand(3));
        break;
      case llvm::Intrinsic::masked_scatter:
        builder_.CreateMaskedScatter(ones_like(0), marks, llvm::Align(1), store.getArgOperand(3));
        break;
      case llvm::Intrinsic::masked_compressstore:
        builder_.CreateMaskedStore(ones_like(0), marks, llvm::Align(1), AsManyFirstLanes(store.getArgOperand(2)));
        break;
      case llvm::Intrinsic::x86_mmx_maskmovq: {
        auto* bytes = llvm::FixedVectorType::get(builder_.getInt8Ty(), 8);
        Value* mask = builder_.CreateIsNeg(builder_.CreateBitCast(store.getArgOperand(1), bytes));
        builder_.CreateMaskedStore(llvm::Constant::getAllOnesValue(bytes), marks, llvm::Align(1), mask);
        break;
      }
      default:  // In x86's own, the second operand is as wide as the values, and its sign bits are the mask.
        builder_.CreateMaskedStore(ones_like(1), marks, llvm::Align(1), builder_.CreateIsNeg(store.getArgOperand(1)));
    }
  }

  Value* OpaqueZero() {
    auto* type = llvm::FunctionType::get(builder_.getInt64Ty(), {builder_.getInt64Ty()}, /*isVarArg=*/false);
    return builder_.CreateCall(llvm::InlineAsm::get(type, "", "=r,0", /*hasSideEffects=*/false), builder_.getInt64(0));
  }

  // The mask with its set lanes moved to the front.
  Value* AsManyFirstLanes(Value* mask) {
    auto* numbers = llvm::cast<llvm::VectorType>(mask->getType()->getWithNewBitWidth(32));
    Value* count = builder_.CreateAddReduce(builder_.CreateZExt(mask, numbers));
    return builder_.CreateICmpULT(builder_.CreateStepVector(numbers),
                                  builder_.CreateVectorSplat(numbers->getElementCount(), count));
  }

  const llvm::DataLayout& layout_;
  llvm::IRBuilder<llvm::ConstantFolder, llvm::IRBuilderCallbackInserter> builder_;
  // The marks that were put off: for each base address, spans of offsets from it.
  llvm::MapVector<Value*, llvm::SmallVector<std::pair<std::int64_t, std::int64_t>>> owed_;
};

}  // namespace

bool IsMark(const llvm::Instruction& instruction) { return instruction.hasMetadata(kMarkTag); }

void AddMarks(llvm::Function& function) {
  Marker marker(function);
  VisibleStores stores;
  // Decide on all of them first: to the analysis, a mark itself lets an address escape.
  llvm::SmallVector<std::pair<llvm::Instruction*, Value*>> targets;
  for (llvm::Instruction& instruction : llvm::instructions(function)) {
    targets.emplace_back(&instruction, stores.TargetOf(instruction));
  }
  for (const auto& [instruction, target] : targets) {
    if (marker.MustFlushBefore(*instruction)) marker.FlushBefore(*instruction);
    for (const MemoryOutput& output : MemoryOutputsOf(*instruction)) marker.MarkAfter(*instruction, output);
    if (target != nullptr) marker.Mark(*instruction, target);
  }
}

}  // namespace tine
