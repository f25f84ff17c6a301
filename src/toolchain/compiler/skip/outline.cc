#include "toolchain/compiler/skip/outline.h"

#include <llvm/Analysis/Utils/Local.h>
#include <llvm/IR/IRBuilder.h>
#include <llvm/IR/InstIterator.h>
#include <llvm/IR/Module.h>

#include "toolchain/compiler/pass/copied_function.h"
#include "toolchain/compiler/skip/cleanups.h"

namespace tine::skip {
namespace {

using llvm::BasicBlock;
using llvm::dyn_cast;
using llvm::Instruction;
using llvm::Value;

constexpr llvm::StringLiteral kChunkAttribute = "tine-chunk";

Value* IsOutside(llvm::IRBuilder<>& builder, const Bound& bound) {
  Value* offset = builder.getInt64(-bound.least_bytes);
  for (llvm::User* step = bound.index; step != nullptr; step = dyn_cast<llvm::GEPOperator>(step->getOperand(0))) {
    offset = builder.CreateAdd(
        offset, llvm::emitGEPOffset(&builder, bound.index->getDataLayout(), step, /*NoAssumptions=*/true));
  }
  return builder.CreateICmpUGT(offset, builder.getInt64(bound.most_bytes - bound.least_bytes));
}

bool MayHavePadding(const llvm::Type* type) {
  return type->getNumContainedTypes() > 1 || llvm::any_of(type->subtypes(), MayHavePadding);
}

class Outliner {
 public:
  Outliner(llvm::Function& whole, std::size_t number, const Cells& cells, const SharedLocals& shared)
      : whole_(whole), cells_(cells), shared_(shared), builder_(whole.getContext()) {
    auto* type =
        llvm::FunctionType::get(builder_.getInt32Ty(), llvm::SmallVector<llvm::Type*>(3, builder_.getPtrTy()), false);
    chunk_ = llvm::Function::Create(type, llvm::GlobalValue::InternalLinkage,
                                    whole.getName() + ".chunk." + llvm::Twine(number), whole.getParent());
    const llvm::AttributeList attributes = whole.getAttributes();
    chunk_->setAttributes(
        llvm::AttributeList::get(whole.getContext(), attributes.getFnAttrs(), {}, {attributes.getParamAttrs(0), {}}));
    if (whole.hasPersonalityFn()) chunk_->setPersonalityFn(whole.getPersonalityFn());
    chunk_->addFnAttr(kChunkAttribute);
    builder_.SetInsertPoint(NewBlock());
    events_ = builder_.CreateAlloca(builder_.getInt32Ty());
    start_ = builder_.CreateStore(builder_.getInt32(0), events_);
  }

  llvm::Function* Make(const Chunk& chunk) {
    for (const Step& step : chunk) {
      PassGuards(step.statement.guards);
      Append(step.statement.blocks);
      ReportEvents(step.effects);
    }
    PassGuards({});
    builder_.CreateRet(builder_.CreateLoad(builder_.getInt32Ty(), events_));
    chunk_->addParamAttr(1, llvm::Attribute::NoAlias);
    // Or a load of a local could not be moved out of a branch, as it can in the whole function.
    if (shared_.kept.size_bytes != 0) chunk_->addDereferenceableParamAttr(1, shared_.kept.size_bytes);
    chunk_->addParamAttr(
        1, llvm::Attribute::getWithAlignment(whole_.getContext(), llvm::Align(abi::skip::kLocalsAlignment)));
    for (Instruction& instruction : llvm::instructions(*chunk_)) {
      for (llvm::Use& operand : instruction.operands()) {
        if (Value* own = OwnVersionOf(operand); own != operand) operand.set(own);
      }
    }
    GiveOwnLines(*chunk_, *whole_.getSubprogram());
    RestoreCleanups(*chunk_);
    return chunk_;
  }

 private:
  struct OpenGuard {
    Guard guard;
    BasicBlock* otherwise;  // Null once it is in use.
    BasicBlock* join;
  };

  BasicBlock* NewBlock() { return BasicBlock::Create(whole_.getContext(), "", chunk_); }

  // Neighbours share the tests of the guards that they have in common.
  void PassGuards(llvm::ArrayRef<Guard> guards) {
    std::size_t same = 0;
    while (same < std::min(open_.size(), guards.size()) && open_[same].guard == guards[same]) ++same;
    while (open_.size() > same) {
      OpenGuard& last = open_.back();
      builder_.CreateBr(last.join);
      if (open_.size() == same + 1 && same < guards.size() && last.guard.variable == guards[same].variable &&
          last.otherwise != nullptr) {
        last.guard = guards[same++];
        builder_.SetInsertPoint(std::exchange(last.otherwise, nullptr));
        break;
      }
      if (last.otherwise != nullptr) llvm::IRBuilder<>(last.otherwise).CreateBr(last.join);
      builder_.SetInsertPoint(last.join);
      open_.pop_back();
    }
    for (const Guard& guard : guards.drop_front(same)) {
      BasicBlock* inside = NewBlock();
      open_.push_back({guard, NewBlock(), NewBlock()});
      Value* holds = builder_.CreateIsNotNull(builder_.CreateLoad(builder_.getInt8Ty(), guard.variable));
      BasicBlock* otherwise = open_.back().otherwise;
      builder_.CreateCondBr(holds, guard.is_true ? inside : otherwise, guard.is_true ? otherwise : inside);
      builder_.SetInsertPoint(inside);
    }
  }

  void Append(const Blocks& blocks) {
    for (BasicBlock* block : blocks) chunk_->splice(chunk_->end(), &whole_, block->getIterator());
    builder_.CreateBr(blocks.front());
    blocks.back()->getTerminator()->eraseFromParent();
    builder_.SetInsertPoint(blocks.back());
  }

  void AddEvents(llvm::IRBuilder<>& builder, Value* bits) {
    builder.CreateStore(builder.CreateOr(builder.CreateLoad(builder.getInt32Ty(), events_), bits), events_);
  }

  // The optimiser removes each check that it can prove needless.
  void CheckBounds(const std::vector<Bound>& bounds, std::uint32_t event) {
    for (const Bound& bound : bounds) {
      llvm::IRBuilder<> builder(bound.index);
      AddEvents(builder, builder.CreateSelect(IsOutside(builder, bound), builder.getInt32(event), builder.getInt32(0)));
    }
  }

  void ReportEvents(const Effects& effects) {
    CheckBounds(effects.read_bounds, abi::skip::kReachedOutside);
    CheckBounds(effects.write_bounds, abi::skip::kWroteOutside);
    const auto report = [&](Instruction* before, std::uint32_t event, llvm::StoreInst* if_changes = nullptr) {
      llvm::IRBuilder<> builder(before);
      Value* bit = builder.getInt32(event);
      if (if_changes != nullptr && if_changes->getValueOperand()->getType()->isIntegerTy()) {
        Value* fresh = if_changes->getValueOperand();
        Value* old =
            builder.CreateAlignedLoad(fresh->getType(), if_changes->getPointerOperand(), if_changes->getAlign());
        bit = builder.CreateSelect(builder.CreateICmpNE(old, fresh), bit, builder.getInt32(0));
      }
      AddEvents(builder, bit);
    };
    const std::uint32_t reach =
        abi::skip::kReachedOutside | (effects.reach == Reach::kAnything ? abi::skip::kCalledOut : 0);
    for (Instruction* one : effects.reaching) report(one, reach);
    for (Instruction* one : effects.memory_uses) report(one, abi::skip::kUsedMemory);
    // A variable of the chunk's own has no earlier value.
    const auto lasts = [&](CellId id) {
      return cells_[id].local == nullptr || shared_.kept.offsets.contains(cells_[id].local);
    };
    for (const auto& [one, cells, is_on_every_path] : effects.array_stores) {
      if (llvm::none_of(cells, lasts)) continue;
      report(one, abi::skip::kChangedArray, llvm::all_of(cells, lasts) ? dyn_cast<llvm::StoreInst>(one) : nullptr);
    }
  }

  // The whole function's entry block has its variables, and finds the table of modules.
  Value* OwnVersionOf(Value* value) {
    if (value == whole_.getArg(0)) return chunk_->getArg(0);
    auto* source = dyn_cast<Instruction>(value);
    if (source == nullptr || source->getFunction() == chunk_) return value;
    if (Value* known = own_.lookup(source)) return known;
    auto* local = dyn_cast<llvm::AllocaInst>(source);
    for (const auto& [frame, base] :
         {std::pair(&shared_.kept, chunk_->getArg(1)), {&shared_.passing, chunk_->getArg(2)}}) {
      if (!frame->offsets.contains(local)) continue;
      llvm::IRBuilder<> builder(start_);
      return own_[source] = builder.CreateConstInBoundsGEP1_64(builder.getInt8Ty(), base, frame->offsets.at(local));
    }
    Instruction* copy = source->clone();
    for (llvm::Use& operand : copy->operands()) operand.set(OwnVersionOf(operand));
    copy->insertBefore(local != nullptr ? events_ : start_);
    copy->setDebugLoc({});
    // Or a copy of it would take the stack's leftovers into a signal, which would then seem to change.
    if (local != nullptr && MayHavePadding(local->getAllocatedType())) {
      llvm::IRBuilder<> builder(start_);
      builder.CreateMemSet(copy, builder.getInt8(0), *local->getAllocationSize(whole_.getDataLayout()),
                           local->getAlign());
    }
    return own_[source] = copy;
  }

  llvm::Function& whole_;
  const Cells& cells_;
  const SharedLocals& shared_;
  llvm::IRBuilder<> builder_;
  llvm::Function* chunk_;
  Instruction* events_;
  Instruction* start_;
  std::vector<OpenGuard> open_;
  llvm::DenseMap<Instruction*, Value*> own_;
};

}  // namespace

llvm::Function* Outline(llvm::Function& whole, const Chunk& chunk, std::size_t number, const Cells& cells,
                        const SharedLocals& shared) {
  return Outliner(whole, number, cells, shared).Make(chunk);
}

bool IsChunk(const llvm::Function& function) { return function.hasFnAttribute(kChunkAttribute); }

}  // namespace tine::skip
