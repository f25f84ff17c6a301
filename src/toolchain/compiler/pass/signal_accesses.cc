#include "toolchain/compiler/pass/signal_accesses.h"

#include <llvm/ADT/SCCIterator.h>
#include <llvm/Analysis/ValueTracking.h>
#include <llvm/IR/CFG.h>
#include <llvm/IR/Instructions.h>

namespace tine {
namespace {

// For one search, so that compiling takes linear time.
constexpr int kMostAliasQueries = 256;

}  // namespace

SignalAccesses::SignalAccesses(llvm::Function& function, llvm::AAResults& aliases) : aliases_(aliases) {
  std::vector<llvm::BasicBlock*> backwards;
  for (auto component = llvm::scc_begin(&function); !component.isAtEnd(); ++component) {
    llvm::append_range(backwards, *component);
    if (!component.hasCycle()) outside_loops_.insert(component->front());
  }
  for (llvm::BasicBlock* block : llvm::reverse(backwards)) {
    for (llvm::Instruction& instruction : *block) Add(instruction);
  }
}

void SignalAccesses::Add(llvm::Instruction& instruction) {
  const int number = numbers_[&instruction] = static_cast<int>(in_order_.size());
  in_order_.push_back(&instruction);
  if (const std::optional<Signal> signal = SignalOf(instruction)) {
    for (std::int64_t byte = signal->begin; byte < signal->end; ++byte) {
      uses_[byte].push_back(number);
      if (instruction.mayWriteToMemory()) writes_[byte].push_back(number);
    }
  } else if (instruction.mayReadFromMemory() || instruction.mayHaveSideEffects()) {
    other_uses_.push_back(number);
    if (instruction.mayWriteToMemory()) other_writes_.push_back(number);
  }
}

std::optional<SignalAccesses::Signal> SignalAccesses::SignalOf(const llvm::Value& access) {
  const llvm::Value* address = llvm::getLoadStorePointerOperand(&access);
  if (address == nullptr) return std::nullopt;
  const auto& instruction = llvm::cast<llvm::Instruction>(access);
  if (instruction.isVolatile() || instruction.isAtomic()) return std::nullopt;
  const llvm::DataLayout& layout = instruction.getDataLayout();
  std::int64_t offset = 0;
  if (llvm::GetPointerBaseWithConstantOffset(address, offset, layout) != instruction.getFunction()->getArg(0)) {
    return std::nullopt;
  }
  const auto size_bytes = static_cast<std::int64_t>(layout.getTypeStoreSize(instruction.getAccessType()));
  return Signal{.begin = offset, .end = offset + size_bytes};
}

int SignalAccesses::NextWrite(const llvm::Instruction& access, int limit) {
  const int number = NumberOf(access);
  const Signal signal = SignalOf(access).value_or(Signal());
  for (std::int64_t byte = signal.begin; byte < signal.end; ++byte) {
    const Numbers& writes = writes_[byte];
    if (const int* next = llvm::upper_bound(writes, number); next != writes.end()) limit = std::min(limit, *next);
  }
  const auto place = llvm::MemoryLocation::get(&access);
  int queries = 0;
  for (const int other : llvm::make_range(llvm::upper_bound(other_writes_, number), other_writes_.end())) {
    if (other >= limit) break;
    if (++queries > kMostAliasQueries || isModSet(aliases_.getModRefInfo(in_order_[other], place))) return other;
  }
  return limit;
}

int SignalAccesses::LastUse(const llvm::Instruction& access, int limit) {
  const int number = NumberOf(access);
  const Signal signal = SignalOf(access).value_or(Signal());
  for (std::int64_t byte = signal.begin; byte < signal.end; ++byte) {
    const Numbers& uses = uses_[byte];
    if (const int* own = llvm::lower_bound(uses, number); own != uses.begin()) limit = std::max(limit, own[-1]);
  }
  const auto place = llvm::MemoryLocation::get(&access);
  int queries = 0;
  for (const int other : llvm::reverse(llvm::make_range(other_uses_.begin(), llvm::lower_bound(other_uses_, number)))) {
    if (other <= limit) break;
    if (++queries > kMostAliasQueries || !llvm::isGuaranteedToTransferExecutionToSuccessor(in_order_[other]) ||
        isModOrRefSet(aliases_.getModRefInfo(in_order_[other], place))) {
      return other;
    }
  }
  return limit;
}

}  // namespace tine
