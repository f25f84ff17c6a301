#pragma once

#include <llvm/Analysis/AliasAnalysis.h>
#include <llvm/IR/Function.h>

#include <optional>
#include <vector>

namespace tine {

// Where a function reads and writes *signals*: bytes at a constant distance from its first argument. LLVM's own
// analyses give up after a hundred stores, and a simulator's functions have thousands.
//
// Instructions are numbered so that any path between two that are in no loop passes only numbers between theirs.
// Those that are added later have no number.
class SignalAccesses {
 public:
  struct Signal {
    std::int64_t begin;
    std::int64_t end;
  };

  SignalAccesses(llvm::Function& function, llvm::AAResults& aliases);

  // That of a plain load or store.
  static std::optional<Signal> SignalOf(const llvm::Value& access);

  const std::vector<llvm::Instruction*>& in_order() const { return in_order_; }
  int NumberOf(const llvm::Instruction& instruction) const { return numbers_.at(&instruction); }
  bool RunsAtMostOnce(const llvm::BasicBlock& block) const { return outside_loops_.contains(&block); }

  // For an access to a signal. The number of the next that may change it, or else `limit`.
  int NextWrite(const llvm::Instruction& access, int limit);
  // Of the last before it that may use the signal, or may not return; or else `limit`.
  int LastUse(const llvm::Instruction& access, int limit);

 private:
  using Numbers = llvm::SmallVector<int, 2>;  // Rising.

  void Add(llvm::Instruction& instruction);

  llvm::BatchAAResults aliases_;
  std::vector<llvm::Instruction*> in_order_;
  llvm::DenseMap<const llvm::Instruction*, int> numbers_;
  llvm::DenseSet<const llvm::BasicBlock*> outside_loops_;
  llvm::DenseMap<std::int64_t, Numbers> uses_;  // By byte. They include the writes.
  llvm::DenseMap<std::int64_t, Numbers> writes_;
  Numbers other_uses_;  // Calls, elements of arrays, and the like.
  Numbers other_writes_;
};

}  // namespace tine
