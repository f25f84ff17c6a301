// Which instructions a task may run: those of x86-64-v3 whose results are the same on every processor and every run.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>

#include "abi/layout.h"
#include "base/bytes.h"

namespace tine {

// One bit for each flag that code can test. Only `lahf` and `pushf` can read the auxiliary carry.
using FlagSet = std::uint8_t;
inline constexpr int kFlagCount = 5;

struct Instruction {
  enum class Kind : std::uint8_t {
    kNative,
    kBranch,  // Also runs natively.

    // These trap, and the sandbox gives the one answer.
    kCpuid,
    kXgetbv,
    kStoreX87Status,  // Only the scan can tell: the condition bits may be undefined there.
    kPartialRemainder,
    kNearestPartialRemainder,
    kLoadMxcsr,  // AMD allows a bit that Intel does not.
    kStoreX87Environment,

    // These trap, and fail the task.
    kClock,
    kEntropy,
    kApproximation,
    kTranscendental,
    kProcessorState,  // It reads or changes something of the host's, or has a result that is not defined.
    kUndefinedFlags,  // Only the scan can tell: later code reads a flag that is undefined here.
    kOverlapping,     // Likewise: it shares bytes with one that must trap.
    kBeyondV3,
    kIllegal,
  };

  // Where the processor goes next. A call need not be direct.
  enum class Flow : std::uint32_t { kStop, kOnward, kJump, kConditionalJump, kIndirectJump, kCall, kReturn };

  // What it does with the x87's condition bits, C0 to C3.
  enum class Conditions : std::uint32_t { kUntouched, kDefined, kSpoiled, kRead };

  // The instruction at the start of `code`. Bytes that are none count as an illegal one of length 1.
  static Instruction Decode(ByteView code);

  bool runs_natively() const { return kind <= Kind::kBranch; }
  bool falls_through() const { return FallsThrough(flow); }
  static bool FallsThrough(Flow flow) {
    return flow == Flow::kOnward || flow == Flow::kConditionalJump || flow == Flow::kCall;
  }
  std::string_view name() const;

  Kind kind = Kind::kIllegal;
  std::uint8_t length = 1;
  std::uint16_t mnemonic = 0;  // Zydis's number.

  FlagSet flags_read = 0;
  FlagSet flags_replaced = 0;   // Always, with a value that is defined or not.
  FlagSet flags_undefined = 0;  // At least sometimes.
  Conditions conditions = Conditions::kUntouched;

  Flow flow = Flow::kStop;
  bool is_padding = false;
  std::optional<std::int64_t> target_distance;  // From its end to where it branches, or to the address that it takes.

  // Evidence of what is data.
  std::optional<std::int64_t> operand_distance;  // From its end to the memory that it uses.
  std::optional<abi::Address> operand_address;   // Or where that begins, if it has no base register.
  std::array<std::uint64_t, 2> constants{};      // Any other immediate or displacement, which may be an address.
  bool is_unlikely = false;                      // Programs hardly ever have it, and tables often spell it.
  bool traps_unpatched = false;                  // In a sandbox, with the same fault as if it had been patched.
};

// Whether the instruction at the start of `code` takes its address through %gs, as only marks do.
bool IsMark(ByteView code);

// How many words the instruction at the start of `code` pushes: -1 for a pop. Nothing if it has any other use for %rsp.
std::optional<int> WordsPushed(ByteView code);

// What the instruction at the start of `code` does with the word at which %rsp points afterwards. A push stores it.
enum class TopOfStack : std::uint8_t { kKept, kStored, kMoved };
TopOfStack EffectOnTopOfStack(ByteView code);

// What an instruction can form an address from.
struct AddressRegisters {
  std::array<std::uint64_t, 16> general;  // In the processor's order: rax, rcx, rdx, rbx, rsp, rbp, rsi, rdi, r8...
  abi::Address instruction;
  abi::Address thread_pointer;
};

// Where the first operand is, if it is in memory.
std::optional<abi::Address> OperandAddress(ByteView code, const AddressRegisters& registers);

}  // namespace tine
