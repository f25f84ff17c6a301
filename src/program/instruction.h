// Which instructions a task may run: those of x86-64-v3 whose results are the same on every processor and every run.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "abi/layout.h"
#include "base/bytes.h"

namespace tine {

struct Instruction {
  enum class Kind : std::uint8_t {
    kNative,
    kBranch,  // Also runs natively.

    // These trap, and the sandbox gives the one answer.
    kCpuid,
    kXgetbv,
    kStoreX87Environment,

    // These trap, and fail the task.
    kClock,
    kEntropy,
    kApproximation,
    kTranscendental,
    kProcessorState,  // It reads or changes something of the host's, or has a result that is not defined.
    kBeyondV3,
    kIllegal,
  };

  // The instruction at the start of `code`. Bytes that are none count as an illegal one of length 1.
  static Instruction Decode(ByteView code);

  bool runs_natively() const { return kind <= Kind::kBranch; }
  std::string_view name() const;

  Kind kind = Kind::kIllegal;
  std::uint8_t length = 1;
  std::uint16_t mnemonic = 0;  // Zydis's number.
};

// What an instruction can form an address from.
struct AddressRegisters {
  std::array<std::uint64_t, 16> general;  // In the processor's order: rax, rcx, rdx, rbx, rsp, rbp, rsi, rdi, r8...
  abi::Address instruction;
  abi::Address thread_pointer;
};

// Where the first operand is, of an instruction that is known to have it in memory.
abi::Address OperandAddress(ByteView code, const AddressRegisters& registers);

}  // namespace tine
