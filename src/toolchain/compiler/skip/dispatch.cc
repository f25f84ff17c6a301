#include "toolchain/compiler/skip/dispatch.h"

#include <llvm/IR/IRBuilder.h>
#include <llvm/IR/Module.h>

#include "toolchain/compiler/skip/description.h"

namespace tine::skip {
namespace {

using llvm::AllocaInst;
using llvm::BasicBlock;
using llvm::Value;

// A lighter chunk is also copied into its function, for when nothing is skipped. A call would slow it too much.
#define kMostInlinedWeight (getenv("INL") ? std::uint64_t(atoi(getenv("INL"))) : 100)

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

bool IsFlat(const llvm::Function& function, const std::vector<Segment>& segments, const SharedLocals& shared) {
  if (shared.passing.size_bytes != 0 || !llvm::all_of(llvm::drop_begin(segments), std::mem_fn(&Segment::follows_last)))
    return false;
  const BasicBlock* block = &function.getEntryBlock();
  do {
    block = block->getSingleSuccessor();
  } while (block != nullptr && block->size() == 1 && !llvm::isa<llvm::ReturnInst>(block->front()));
  return block != nullptr && llvm::isa<llvm::ReturnInst>(block->front());
}

bool IsWorthInlining(const Chunk& chunk) {
  return WeightOf(chunk) <= kMostInlinedWeight &&
         llvm::none_of(chunk, [](const Step& step) { return step.effects.reach != Reach::kNothing; });
}

// Fills the segments' gaps.
class Caller {
 public:
  Caller(llvm::Function& function, const SharedLocals& shared)
      : function_(function),
        builder_(function.getEntryBlock().getTerminator()),
        kept_(Allocate(shared.kept)),
        passing_(Allocate(shared.passing)) {
    llvm::DISubprogram* definition = function.getSubprogram();
    line_ = llvm::DILocation::get(function.getContext(), definition->getScopeLine(), 0, definition);
    builder_.SetCurrentDebugLocation(line_);
    auto* is_on =
        cast<llvm::GlobalValue>(function.getParent()->getOrInsertGlobal(abi::skip::kIsOnSymbol, builder_.getInt8Ty()));
    is_on->setDSOLocal(true);
    is_on_ = builder_.CreateIsNotNull(builder_.CreateLoad(builder_.getInt8Ty(), is_on));
  }

  Value* Passing(std::uint64_t offset_bytes) {
    builder_.SetInsertPoint(function_.getEntryBlock().getTerminator());
    return builder_.CreateConstInBoundsGEP1_64(builder_.getInt8Ty(), passing_, offset_bytes);
  }

  // What follows is for when skipping is off.
  void BeginSegment(BasicBlock* gap, BasicBlock* next) {
    next_ = next;
    gap->getTerminator()->eraseFromParent();
    builder_.SetInsertPoint(gap);
    builder_.SetCurrentDebugLocation(line_);
    BasicBlock* on = NewBlock();
    BasicBlock* off = NewBlock();
    builder_.CreateCondBr(is_on_, on, off);
    builder_.SetInsertPoint(on);
    llvm::Type* pointer = builder_.getPtrTy();
    builder_.CreateCall(function_.getParent()->getOrInsertFunction(abi::skip::kRunSymbol, builder_.getVoidTy(), pointer,
                                                                   builder_.getInt64Ty(), pointer, pointer),
                        {DescriptionOf(function_), builder_.getInt64(segment_count_++), function_.getArg(0), passing_});
    builder_.CreateBr(next_);
    builder_.SetInsertPoint(off);
  }

  void AddChunk(llvm::Function* chunk) { builder_.CreateCall(chunk, {function_.getArg(0), kept_, passing_}); }

  void AddCall(const Blocks& call) {
    builder_.CreateBr(call.front());
    call.back()->getTerminator()->eraseFromParent();
    builder_.SetInsertPoint(call.back());
  }

  void EndSegment() { builder_.CreateBr(next_); }

 private:
  BasicBlock* NewBlock() { return BasicBlock::Create(function_.getContext(), "", &function_); }

  Value* Allocate(const Frame& frame) {
    if (frame.size_bytes == 0) return llvm::ConstantPointerNull::get(builder_.getPtrTy());
    return new AllocaInst(llvm::ArrayType::get(builder_.getInt8Ty(), frame.size_bytes), 0, nullptr,
                          llvm::Align(abi::skip::kLocalsAlignment), "", function_.getEntryBlock().begin());
  }

  llvm::Function& function_;
  llvm::IRBuilder<> builder_;
  Value* kept_;
  Value* passing_;
  llvm::DILocation* line_;
  Value* is_on_;
  BasicBlock* next_ = nullptr;
  std::uint64_t segment_count_ = 0;
};

}  // namespace

void Dispatch(llvm::Function& function, const std::vector<Segment>& segments, const Cells& cells) {
  std::vector<const Chunk*> chunks;
  for (const Segment& segment : segments) llvm::append_range(chunks, llvm::make_pointer_range(segment.chunks));
  const SharedLocals shared = ShareLocals(function, chunks, cells);
  const bool is_flat = IsFlat(function, segments, shared);
  Caller caller(function, shared);
  std::vector<llvm::Function*> outlined;
  for (auto first = segments.begin(); first != segments.end();) {
    const auto end = std::find_if_not(first + 1, segments.end(), std::mem_fn(&Segment::follows_last));
    caller.BeginSegment(first->gap, end[-1].gap->getSingleSuccessor());
    for (; first != end; ++first) {
      for (const Chunk& chunk : first->chunks) {
        outlined.push_back(Outline(function, chunk, outlined.size(), cells, shared));
        outlined.back()->addFnAttr(IsWorthInlining(chunk) ? llvm::Attribute::AlwaysInline : llvm::Attribute::NoInline);
        caller.AddChunk(outlined.back());
      }
      for (const Call& call : first->calls) caller.AddCall(call.blocks);
    }
    caller.EndSegment();
  }
  Describe(function, segments, outlined, cells, shared.kept, is_flat);
  for (llvm::Instruction& instruction : llvm::make_early_inc_range(function.getEntryBlock())) {
    auto* local = llvm::dyn_cast<AllocaInst>(&instruction);
    if (local == nullptr) continue;
    if (shared.passing.offsets.contains(local))
      local->replaceAllUsesWith(caller.Passing(shared.passing.offsets.at(local)));
    if (local->use_empty()) local->eraseFromParent();
  }
}

}  // namespace tine::skip
