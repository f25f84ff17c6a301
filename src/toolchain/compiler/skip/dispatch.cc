#include "toolchain/compiler/skip/dispatch.h"

#include <llvm/IR/IRBuilder.h>
#include <llvm/IR/Module.h>
#include <llvm/Transforms/Utils/BasicBlockUtils.h>

#include "toolchain/compiler/pass/copied_function.h"
#include "toolchain/compiler/pass/runtime_calls.h"
#include "toolchain/compiler/skip/cleanups.h"
#include "toolchain/compiler/skip/description.h"

namespace tine::skip {
namespace {

using llvm::AllocaInst;
using llvm::BasicBlock;
using llvm::Instruction;
using llvm::Value;

constexpr llvm::StringLiteral kCutAttribute = "tine-cut";

// Those that the function itself still uses are shared too. They lie in the order in which chunks first use them.
SharedLocals ShareLocals(llvm::Function& function, llvm::ArrayRef<const Chunk*> chunks, const Cells& cells) {
  llvm::MapVector<AllocaInst*, const Chunk*> only_user;
  llvm::DenseSet<const BasicBlock*> in_chunks;
  for (const Chunk* chunk : chunks) {
    const auto note = [&](Value* value) {
      auto* local = llvm::dyn_cast<AllocaInst>(value);
      if (local != nullptr && only_user.insert({local, chunk}).first->second != chunk) only_user[local] = nullptr;
    };
    for (const auto& [statement, effects] : *chunk) {
      for (const Guard& guard : statement.guards) note(guard.variable);
      in_chunks.insert(statement.blocks.begin(), statement.blocks.end());
      for (BasicBlock* block : statement.blocks) {
        for (llvm::Instruction& instruction : *block) llvm::for_each(instruction.operand_values(), note);
      }
    }
  }
  const auto is_in_chunk = [&](llvm::User* user) {
    return in_chunks.contains(cast<llvm::Instruction>(user)->getParent());
  };
  SharedLocals shared;
  for (const auto& [local, chunk] : only_user) {
    if (chunk != nullptr && llvm::all_of(local->users(), is_in_chunk)) continue;
    Frame& frame = cells.HasGivenUpOn(*local) ? shared.passing : shared.kept;
    frame.offsets[local] = frame.size_bytes = llvm::alignTo(frame.size_bytes, local->getAlign());
    frame.size_bytes += *local->getAllocationSize(function.getDataLayout());
  }
  return shared;
}

// A part-select that is written past a variable's end must not land in another.
void LeaveRoomAfterLocals(llvm::ArrayRef<const Chunk*> chunks) {
  for (const Chunk* chunk : chunks) {
    for (const Step& step : *chunk) {
      for (const Bound& bound : step.effects.write_bounds) {
        if (bound.local != nullptr)
          bound.local->setOperand(0, llvm::ConstantInt::get(bound.local->getArraySize()->getType(), 2));
      }
    }
  }
}

bool IsFlat(const llvm::Function& function, const std::vector<Segment>& segments, const SharedLocals& shared) {
  if (shared.passing.size_bytes != 0 || !llvm::all_of(llvm::drop_begin(segments), std::mem_fn(&Segment::follows_last)))
    return false;
  const BasicBlock* block = &function.getEntryBlock();
  do {
    block = block->getSingleSuccessor();
  } while (block != nullptr && block->size() == 1 && !llvm::isa<llvm::ReturnInst>(block->front()));
  return block != nullptr && llvm::isa<llvm::ReturnInst>(block->front());
}

// Where its declaration is.
llvm::DILocation* FirstLineOf(const llvm::Function& function) {
  llvm::DISubprogram* definition = function.getSubprogram();
  return llvm::DILocation::get(function.getContext(), definition->getScopeLine(), 0, definition);
}

void FillGaps(llvm::Function& cut, const std::vector<Segment>& segments, Value* description, Value* passing) {
  llvm::IRBuilder<> builder(cut.getContext());
  llvm::Type* pointer = builder.getPtrTy();
  const llvm::FunctionCallee run = cut.getParent()->getOrInsertFunction(
      abi::skip::kRunSymbol, builder.getVoidTy(), pointer, builder.getInt64Ty(), pointer, pointer);
  std::uint64_t number = 0;
  for (const Segment& segment : segments) {
    if (segment.follows_last) continue;
    builder.SetInsertPoint(segment.gap->getTerminator());
    builder.SetCurrentDebugLocation(FirstLineOf(cut));
    builder.CreateCall(run, {description, builder.getInt64(number++), cut.getArg(0), passing});
  }
}

// if (is_on) return cut(...);
void Divert(llvm::Function& ordinary, llvm::Function& cut) {
  // A breakpoint on the function is set at this test, and its parameter must be known there.
  Instruction& start =
      *std::find_if(StartOf(ordinary).getIterator(), ordinary.getEntryBlock().end(), [](Instruction& one) {
        return !llvm::isa<llvm::StoreInst>(one) || !llvm::isa<llvm::Argument>(one.getOperand(0));
      });
  for (Instruction& later :
       llvm::make_early_inc_range(llvm::make_range(start.getIterator(), start.getParent()->end()))) {
    if (llvm::isa<AllocaInst>(later)) later.moveBefore(&ordinary.getEntryBlock().front());
  }
  llvm::IRBuilder<> builder(&start);
  builder.SetCurrentDebugLocation(FirstLineOf(ordinary));
  auto* is_on =
      cast<llvm::GlobalValue>(ordinary.getParent()->getOrInsertGlobal(abi::skip::kIsOnSymbol, builder.getInt8Ty()));
  is_on->setDSOLocal(true);
  Instruction* end = llvm::SplitBlockAndInsertIfThen(
      builder.CreateIsNotNull(builder.CreateLoad(builder.getInt8Ty(), is_on)), &start, /*Unreachable=*/true);
  builder.SetInsertPoint(end);
  builder.SetCurrentDebugLocation(FirstLineOf(ordinary));
  Value* result = builder.CreateCall(&cut, llvm::to_vector_of<Value*>(llvm::make_pointer_range(ordinary.args())));
  result->getType()->isVoidTy() ? builder.CreateRetVoid() : builder.CreateRet(result);
  end->eraseFromParent();
}

}  // namespace

llvm::Function* CopyToCut(llvm::Function& ordinary) {
  llvm::Function* cut = CopyFunction(ordinary, ".cut");
  cut->removeFnAttr(llvm::Attribute::InlineHint);
  cut->removeFnAttr(llvm::Attribute::AlwaysInline);
  cut->addFnAttr(llvm::Attribute::NoInline);
  cut->addFnAttr(kCutAttribute);
  return cut;
}

bool IsCut(const llvm::Function& function) { return function.hasFnAttribute(kCutAttribute); }

void Dispatch(llvm::Function& ordinary, llvm::Function& cut, const std::vector<Segment>& segments, const Cells& cells) {
  std::vector<const Chunk*> chunks;
  for (const Segment& segment : segments) llvm::append_range(chunks, llvm::make_pointer_range(segment.chunks));
  LeaveRoomAfterLocals(chunks);
  const SharedLocals shared = ShareLocals(cut, chunks, cells);
  std::vector<llvm::Function*> outlined;
  for (const Chunk* chunk : chunks) outlined.push_back(Outline(cut, *chunk, outlined.size(), cells, shared));
  Describe(ordinary, segments, outlined, cells, shared.kept, IsFlat(cut, segments, shared));
  llvm::IRBuilder<> builder(&cut.getEntryBlock().front());
  Value* passing = llvm::ConstantPointerNull::get(builder.getPtrTy());
  if (shared.passing.size_bytes != 0) {
    passing = builder.CreateAlloca(llvm::ArrayType::get(builder.getInt8Ty(), shared.passing.size_bytes));
    cast<AllocaInst>(passing)->setAlignment(llvm::Align(abi::skip::kLocalsAlignment));
  }
  FillGaps(cut, segments, DescriptionOf(ordinary), passing);
  llvm::EliminateUnreachableBlocks(cut);  // The calls, which the runtime now makes.
  builder.SetInsertPoint(cut.getEntryBlock().getTerminator());
  for (llvm::Instruction& instruction : llvm::make_early_inc_range(cut.getEntryBlock())) {
    auto* local = llvm::dyn_cast<AllocaInst>(&instruction);
    if (local == nullptr) continue;
    if (shared.passing.offsets.contains(local))
      local->replaceAllUsesWith(
          builder.CreateConstInBoundsGEP1_64(builder.getInt8Ty(), passing, shared.passing.offsets.at(local)));
    if (local->use_empty()) local->eraseFromParent();
  }
  GiveOwnLines(cut, *ordinary.getSubprogram());
  RestoreCleanups(cut);
  Divert(ordinary, cut);
}

}  // namespace tine::skip
