// Which instructions a task may run: those of x86-64-v3 whose results are the same on every processor and every run.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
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
    kUndefinedFlags,  // Only the scan can tell: later code reads a flag that this leaves undefined.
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

  // Bits of the flags register that code can test.
  std::uint16_t flags_read = 0;
  std::uint16_t flags_replaced = 0;   // Always, with a value that is defined or not.
  std::uint16_t flags_undefined = 0;  // At least sometimes.

  // Where the processor can go next, as far as the code says.
  bool falls_through = false;
  std::optional<std::int64_t> branch_distance;  // From its end.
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
