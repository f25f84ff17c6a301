#include "toolchain/compiler/skip/dispatch.h"

#include <llvm/IR/IRBuilder.h>
#include <llvm/IR/MDBuilder.h>
#include <llvm/IR/Module.h>

#include <map>

#include "toolchain/compiler/pass/runtime_calls.h"
#include "toolchain/compiler/skip/outline.h"

namespace tine::skip {
namespace {

using abi::skip::BlockLayout;
using abi::skip::Use;
using llvm::AllocaInst;
using llvm::BasicBlock;
using llvm::Value;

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

std::map<CellId, std::uint16_t> WaysOf(const Chunk& chunk) {
  std::map<CellId, std::uint16_t> ways;
  llvm::DenseMap<CellId, llvm::ArrayRef<Guard>> written_under;
  for (const auto& [statement, effects] : chunk) {
    const llvm::ArrayRef<Guard> guards = statement.guards;
    const auto is_written = [&](CellId cell) {
      const auto found = written_under.find(cell);
      return found != written_under.end() && guards.take_front(found->second.size()) == found->second;
    };
    for (const CellId cell : effects.early_reads) {
      if (!is_written(cell)) ways[cell] |= Use::kReads;
    }
    for (const CellId cell : effects.plain_writes) ways[cell] |= Use::kWrites;
    for (const CellId cell : effects.array_writes) ways[cell] |= Use::kStores;
    for (const CellId cell : effects.sure_writes) {
      if (!is_written(cell)) written_under[cell] = guards;
    }
  }
  return ways;
}

void AddUses(const Chunk& chunk, const Cells& cells, const Frame& kept, std::vector<Use>& all) {
  std::vector<Use> uses;
  for (const auto& [id, ways] : WaysOf(chunk)) {
    const Cell& cell = cells[id];
    if (cell.local != nullptr && !kept.offsets.contains(cell.local)) continue;
    uses.push_back({.offset_bytes = cell.offset_bytes + (cell.local == nullptr ? 0 : kept.offsets.at(cell.local)),
                    .scope = cell.scope,
                    .size_bytes = static_cast<std::uint16_t>(cell.size_bytes),
                    .ways = static_cast<std::uint16_t>(ways | (cell.is_memory ? Use::kMemory : 0))});
  }
  std::ranges::sort(uses, {}, [](const Use& use) { return std::tuple(use.scope, use.offset_bytes); });
  const std::size_t first = all.size();
  for (const Use& use : uses) {
    Use* last = all.size() == first ? nullptr : &all.back();
    if (last != nullptr && last->scope == use.scope && last->ways == use.ways &&
        last->offset_bytes + last->size_bytes == use.offset_bytes && last->size_bytes + use.size_bytes <= UINT16_MAX) {
      last->size_bytes += use.size_bytes;
    } else {
      all.push_back(use);
    }
  }
}

bool MayCall(const Chunk& chunk) {
  return llvm::any_of(chunk, [](const Step& step) { return step.effects.reach == Reach::kAnything; });
}

std::uint32_t WeightOf(const Chunk& chunk) {
  double weight = 0;
  for (const Step& step : chunk) weight += step.effects.weight;
  return static_cast<std::uint32_t>(weight);
}

llvm::GlobalVariable* Define(llvm::Module& module, llvm::Constant* value) {
  auto* variable = new llvm::GlobalVariable(module, value->getType(), true, llvm::GlobalValue::PrivateLinkage, value);
  variable->setAlignment(llvm::Align(alignof(std::uint64_t)));
  return variable;
}

template <class T>
llvm::Constant* DefineArray(llvm::Module& module, const std::vector<T>& elements) {
  static_assert(std::has_unique_object_representations_v<T>);
  const llvm::StringRef bytes(reinterpret_cast<const char*>(elements.data()), elements.size() * sizeof(T));
  return Define(module, llvm::ConstantDataArray::getString(module.getContext(), bytes, /*AddNull=*/false));
}

bool OnlyRunsChunks(const llvm::Function& function, const std::vector<Segment>& segments) {
  if (segments.size() != 1 || !segments.front().calls.empty()) return false;
  const BasicBlock* block = &function.getEntryBlock();
  do {
    block = block->getSingleSuccessor();
  } while (block != nullptr && block->size() == 1 && !llvm::isa<llvm::ReturnInst>(block->front()));
  return block != nullptr && llvm::isa<llvm::ReturnInst>(block->front());
}

llvm::GlobalVariable* DefineLastInstance(llvm::Module& module) {
  auto* null = llvm::ConstantPointerNull::get(llvm::PointerType::getUnqual(module.getContext()));
  auto* variable = new llvm::GlobalVariable(module, null->getType(), false, llvm::GlobalValue::PrivateLinkage, null);
  variable->setSection(abi::skip::kLastInstanceSection);
  return variable;
}

// An abi::skip::Function.
llvm::GlobalVariable* Describe(llvm::Function& function, const std::vector<Segment>& segments, const Cells& cells,
                               const Frame& kept, std::uint64_t audit_period) {
  llvm::Module& module = *function.getParent();
  std::vector<abi::skip::Scope> scopes;
  for (const Scope& scope : cells.scopes()) scopes.push_back(scope.place);
  std::vector<Use> uses;
  std::vector<abi::skip::Chunk> chunks;
  std::vector<llvm::Constant*> calls;
  llvm::IRBuilder<> builder(&function.getEntryBlock());
  for (const auto& [number, segment] : llvm::enumerate(segments)) {
    for (const Call& call : segment.calls) {
      calls.push_back(
          llvm::ConstantStruct::getAnon({call.callee, builder.getInt64(call.module.base),
                                         builder.getInt64(call.module.offset_bytes), builder.getInt64(number)}));
    }
    for (const Chunk& chunk : segment.chunks) {
      AddUses(chunk, cells, kept, uses);
      chunks.push_back({static_cast<std::uint32_t>(uses.size()), static_cast<std::uint32_t>(number), WeightOf(chunk),
                        MayCall(chunk)});
    }
  }
  llvm::Constant* code =
      OnlyRunsChunks(function, segments) ? &function : llvm::Constant::getNullValue(builder.getPtrTy());
  return Define(module,
                llvm::ConstantStruct::getAnon(
                    {builder.CreateGlobalString(function.getSubprogram()->getName()), code, DefineLastInstance(module),
                     Define(module, llvm::ConstantStruct::getAnon(module.getContext(), calls)),
                     builder.getInt64(calls.size()), DefineArray(module, scopes), DefineArray(module, uses),
                     DefineArray(module, chunks), builder.getInt64(chunks.size()), builder.getInt64(segments.size()),
                     builder.getInt64(kept.size_bytes), builder.getInt64(audit_period)}));
}

class Caller {
 public:
  Caller(llvm::Function& function, llvm::GlobalVariable* description, BlockLayout layout, std::uint64_t passing_bytes)
      : function_(function),
        description_(description),
        layout_(layout),
        builder_(function.getEntryBlock().getTerminator()) {
    passing_ = llvm::PoisonValue::get(builder_.getPtrTy());
    if (passing_bytes != 0) {
      passing_ = new AllocaInst(llvm::ArrayType::get(builder_.getInt8Ty(), passing_bytes), 0, nullptr,
                                llvm::Align(BlockLayout::kAlignment), "", function.getEntryBlock().begin());
    }
    llvm::DISubprogram* definition = function.getSubprogram();
    line_ = llvm::DILocation::get(function.getContext(), definition->getScopeLine(), 0, definition);
    builder_.SetCurrentDebugLocation(line_);
    Value* last =
        builder_.CreateLoad(builder_.getPtrTy(), description->getInitializer()->getAggregateElement(
                                                     offsetof(abi::skip::Function, last_instance) / sizeof(void*)));
    block_ = Call(abi::skip::kEnterSymbol, builder_.getPtrTy(), {description, function.getArg(0), last});
  }

  Value* Passing(std::uint64_t offset_bytes) {
    builder_.SetInsertPoint(function_.getEntryBlock().getTerminator());
    return builder_.CreateConstInBoundsGEP1_64(builder_.getInt8Ty(), passing_, offset_bytes);
  }

  void BeginSegment(BasicBlock* gap, std::uint64_t number) {
    next_ = gap->getSingleSuccessor();
    gap->getTerminator()->eraseFromParent();
    builder_.SetInsertPoint(gap);
    builder_.SetCurrentDebugLocation(line_);
    CatchUp();
    Value* turns = At(layout_.turns() + (4 * number));
    builder_.CreateStore(builder_.CreateAdd(builder_.CreateLoad(builder_.getInt32Ty(), turns), builder_.getInt32(1)),
                         turns);
  }

  void CallIfAwake(llvm::Function* chunk, std::uint64_t number, bool may_call) {
    BasicBlock* flagged = NewBlock();
    BasicBlock* before = NewBlock();
    BasicBlock* run = NewBlock();
    BasicBlock* done = NewBlock();
    llvm::MDBuilder weights(function_.getContext());
    Value* flag = builder_.CreateLoad(builder_.getInt8Ty(), At(number));
    builder_.CreateCondBr(builder_.CreateIsNotNull(flag), flagged, done);
    builder_.SetInsertPoint(flagged);
    Value* is_plain = may_call ? builder_.getFalse() : builder_.CreateICmpEQ(flag, builder_.getInt8(abi::skip::kAwake));
    builder_.CreateCondBr(is_plain, run, before, weights.createLikelyBranchWeights());
    const auto state = [&] { return At(layout_.states() + (BlockLayout::kStateBytes * number)); };
    builder_.SetInsertPoint(before);
    builder_.CreateCondBr(builder_.CreateIsNotNull(Call(abi::skip::kBeforeSymbol, builder_.getInt8Ty(), {state()})),
                          run, done);
    builder_.SetInsertPoint(run);
    Value* events = builder_.CreateCall(chunk, {function_.getArg(0), At(layout_.locals()), passing_});
    Call(abi::skip::kAfterSymbol, builder_.getVoidTy(), {state(), events});
    builder_.CreateBr(done);
    builder_.SetInsertPoint(done);
  }

  void CallUnlessAsleep(const Blocks& call, std::uint64_t number) {
    BasicBlock* done = NewBlock();
    Value* flags = builder_.CreateLoad(builder_.getPtrTy(), At(layout_.callees() + (sizeof(void*) * number)));
    builder_.CreateCondBr(builder_.CreateIsNotNull(builder_.CreateLoad(builder_.getInt64Ty(), flags)), call.front(),
                          done);
    call.back()->getTerminator()->eraseFromParent();
    builder_.SetInsertPoint(call.back());
    CatchUp();
    builder_.CreateBr(done);
    builder_.SetInsertPoint(done);
  }

  void EndSegment() { builder_.CreateBr(next_); }

 private:
  BasicBlock* NewBlock() { return BasicBlock::Create(function_.getContext(), "", &function_); }

  void CatchUp() {
    BasicBlock* behind = NewBlock();
    BasicBlock* ready = NewBlock();
    auto* epoch = cast<llvm::GlobalValue>(
        function_.getParent()->getOrInsertGlobal(abi::skip::kEpochSymbol, builder_.getInt64Ty()));
    epoch->setDSOLocal(true);
    Value* is_current = builder_.CreateICmpEQ(builder_.CreateLoad(builder_.getInt64Ty(), epoch),
                                              builder_.CreateLoad(builder_.getInt64Ty(), At(layout_.epoch())));
    builder_.CreateCondBr(is_current, ready, behind,
                          llvm::MDBuilder(function_.getContext()).createLikelyBranchWeights());
    builder_.SetInsertPoint(behind);
    Call(abi::skip::kCatchUpSymbol, builder_.getVoidTy(), {description_, function_.getArg(0)});
    builder_.CreateBr(ready);
    builder_.SetInsertPoint(ready);
  }

  Value* At(std::uint64_t offset_bytes) {
    return builder_.CreateConstInBoundsGEP1_64(builder_.getInt8Ty(), block_, offset_bytes);
  }

  Value* Call(llvm::StringRef name, llvm::Type* result, llvm::ArrayRef<Value*> arguments) {
    const auto types = llvm::map_to_vector(arguments, [](Value* argument) { return argument->getType(); });
    auto* type = llvm::FunctionType::get(result, types, /*isVarArg=*/false);
    llvm::CallInst* call = builder_.CreateCall(function_.getParent()->getOrInsertFunction(name, type), arguments);
    call->setDoesNotThrow();
    return call;
  }

  llvm::Function& function_;
  llvm::Constant* description_;
  BlockLayout layout_;
  llvm::IRBuilder<> builder_;
  llvm::DILocation* line_;
  Value* block_;
  Value* passing_;
  BasicBlock* next_ = nullptr;
};

}  // namespace

void Dispatch(llvm::Function& function, const std::vector<Segment>& segments, const Cells& cells,
              std::uint64_t audit_period) {
  std::vector<const Chunk*> chunks;
  for (const Segment& segment : segments) llvm::append_range(chunks, llvm::make_pointer_range(segment.chunks));
  std::uint64_t call_count = 0;
  for (const Segment& segment : segments) call_count += segment.calls.size();
  const SharedLocals shared = ShareLocals(function, chunks, cells);
  Caller caller(function, Describe(function, segments, cells, shared.kept, audit_period),
                {chunks.size(), segments.size(), call_count}, shared.passing.size_bytes);
  std::size_t number = 0;
  std::size_t call_number = 0;
  for (const auto& [segment_number, segment] : llvm::enumerate(segments)) {
    caller.BeginSegment(segment.gap, segment_number);
    for (const Chunk& chunk : segment.chunks) {
      caller.CallIfAwake(Outline(function, chunk, number, cells, shared), number, MayCall(chunk));
      ++number;
    }
    for (const Call& call : segment.calls) caller.CallUnlessAsleep(call.blocks, call_number++);
    caller.EndSegment();
  }
  for (llvm::Instruction& instruction : llvm::make_early_inc_range(function.getEntryBlock())) {
    auto* local = llvm::dyn_cast<AllocaInst>(&instruction);
    if (local == nullptr) continue;
    if (shared.passing.offsets.contains(local))
      local->replaceAllUsesWith(caller.Passing(shared.passing.offsets.at(local)));
    if (local->use_empty()) local->eraseFromParent();
  }
}

}  // namespace tine::skip
