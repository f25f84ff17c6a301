// What can be known of a statement of inline assembly.
#pragma once

#include <llvm/IR/Instructions.h>

namespace tine {

struct MemoryOutput {
  llvm::Value* address;
  std::uint64_t size_bytes;
};

// The operands in memory that it stores to. Empty for any other instruction. An operand that it also reads does not
// count if the text never names it, as in a barrier, or if it does atomic arithmetic.
llvm::SmallVector<MemoryOutput, 1> MemoryOutputsOf(const llvm::Instruction& instruction);

// Lists the functions that hold no data: see abi/only_code.h.
void VouchForCode(llvm::Module& module);

// Counts a tick before each jump backwards, in assembly whose bytes and distances nothing can see.
void AddTicksToAssembly(llvm::Module& module);

// Whether it is inline assembly, and no mere barrier.
bool HasAssemblyText(const llvm::CallBase& call);

}  // namespace tine
