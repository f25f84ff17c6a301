// What a statement may read, write and reach. Whatever is not proved pure is said to reach outside.
#pragma once

#include <vector>

#include "toolchain/compiler/skip/cells.h"
#include "toolchain/compiler/skip/helpers.h"
#include "toolchain/compiler/skip/statements.h"

namespace tine::skip {

enum class Reach : std::uint8_t {
  kNothing,
  kLooks,     // It reads something that is no signal, such as whether assertions are on.
  kAnything,  // It may print, stop, throw, or use any signal. No use of a signal may be moved across it.
};

// It is compared as it is made.
struct ArrayStore {
  llvm::Instruction* instruction;
  llvm::SmallVector<CellId, 2> cells;
  bool is_on_every_path;  // Through its statement.
};

struct Effects {
  std::vector<CellId> reads;        // With its guards.
  std::vector<CellId> early_reads;  // Those that it may read before it has written them.
  std::vector<CellId> writes;
  std::vector<CellId> sure_writes;   // In full, on every path.
  std::vector<CellId> plain_writes;  // Those of `writes` that the runtime is to compare.
  std::vector<CellId> array_writes;  // Those of `writes` that `array_stores` make.
  // What it uses only if a part-select hangs over. These keep its place among statements, and wake nothing.
  std::vector<CellId> stray_reads;
  std::vector<CellId> stray_writes;
  Reach reach = Reach::kNothing;
  bool always_reaches = false;
  double weight = 0;  // About how many instructions it runs.

  std::vector<llvm::Instruction*> reaching;
  std::vector<Bound> read_bounds;
  std::vector<Bound> write_bounds;
  std::vector<ArrayStore> array_stores;
  std::vector<llvm::Instruction*> memory_uses;
  std::vector<llvm::Instruction*> writers;  // All whose writes are in `writes`.
};

// Those that its operands may point into.
llvm::SmallVector<llvm::AllocaInst*, 1> LocalsUsedBy(const llvm::Instruction& instruction);

Effects EffectsOf(const Statement& statement, Helpers& helpers, Cells& cells);

}  // namespace tine::skip
