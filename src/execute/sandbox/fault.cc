#include "execute/sandbox/fault.h"

#include <signal.h>

namespace tine {
namespace {

using Kind = Instruction::Kind;

// The processor's numbers for exceptions, and the bits of a page fault's error code.
constexpr std::uint64_t kDivideError = 0;
constexpr std::uint64_t kStackFault = 12;
constexpr std::uint64_t kGeneralProtection = 13;
constexpr std::uint64_t kPageFault = 14;
constexpr std::uint64_t kWriteBit = 1 << 1;
constexpr std::uint64_t kFetchBit = 1 << 4;

std::string_view Remedy(Kind kind) {
  switch (kind) {
    case Kind::kClock:
      return "it reads a hardware counter; use tine::ticks() or tine::io::now()";
    case Kind::kEntropy:
      return "it reads hardware randomness; use tine::io::random()";
    case Kind::kApproximation:
      return "its result differs between processors; divide or call sqrt, and build without -ffast-math";
    case Kind::kTranscendental:
      return "its result differs between processors; call the <cmath> function, and build without -ffast-math";
    case Kind::kUndefinedFlags:
      return "code from there on reads a flag that is undefined, as all are across a call; compare or test a value "
             "instead";
    case Kind::kOverlapping:
      return "a jump leads into the middle of it, or of its neighbour; give each instruction bytes of its own";
    case Kind::kBeyondV3:
      return "not every processor has it; build with -march=x86-64-v3";
    default:
      return "its effect depends on the host; remove it";
  }
}

Crash Refuse(const Instruction& instruction, std::string_view place) {
  if (instruction.kind == Kind::kIllegal) {
    return {fmt::format("illegal instruction ({}) {}", instruction.name(), place), SIGILL};
  }
  return {fmt::format("the instruction {} {} cannot be made repeatable: {}", instruction.name(), place,
                      Remedy(instruction.kind)),
          SIGILL};
}

// Past the address limit, one host faults at the branch and another at its target. So we can name neither.
Crash BadJump(abi::Address target) {
  if (target >= monitor::kAddressLimit) return {"bad access: a jump to an invalid address", SIGSEGV};
  return {fmt::format("bad access: a jump to {:#x}, where there is no code", target), SIGSEGV};
}

// Likewise, such an address is a page fault on one host and a protection fault, which has no address, on another.
Result<Stop> BadOperand(const Program& program, const Fault& fault) {
  const abi::Address at = fault.registers[REG_RIP];
  // A mark follows its store, so that succeeded, and yet was too high to have a mark: it hit marks or the monitor.
  if (program.IsCode(at) && IsMark(program.OriginalAt(at))) {
    if (program.descriptor().rules_version >= 11) {
      const auto mark = OperandAddress(program.OriginalAt(at), ForAddresses(fault.registers, /*thread_pointer=*/0));
      const abi::Address stored = mark.value_or(abi::kMarksOffset) - abi::kMarksOffset;
      return Crash{fmt::format("bad access to address {:#x} {}", stored, program.DescribeCode(at)), SIGSEGV};
    }
    // Under rules 10, where they were not mapped, the task failed at the store. So we must not give another answer.
    return Fail(ErrorKind::kAbort, "a task stored through a wild pointer into Tine's own memory, just before it was {}",
                program.DescribeCode(at));
  }
  if (Instruction::Decode(program.OriginalAt(at)).kind == Kind::kBranch) return BadJump(monitor::kAddressLimit);
  return Crash{fmt::format("bad access to an invalid or misaligned address {}", program.DescribeCode(at)), SIGSEGV};
}

Result<Stop> DiagnoseAccess(const Program& program, const Fault& fault) {
  const abi::Address at = fault.registers[REG_RIP];
  const std::uint64_t exception = fault.registers[REG_TRAPNO];
  if (exception == kGeneralProtection || exception == kStackFault) return BadOperand(program, fault);
  if (exception != kPageFault || fault.signal != SIGSEGV) {
    return Fail(ErrorKind::kUnavailable, "the host refused a task's memory access; it may be out of memory");
  }
  if ((fault.registers[REG_ERR] & kFetchBit) != 0) return BadJump(fault.address);
  if (fault.address >= monitor::kAddressLimit) return BadOperand(program, fault);
  return PageFault{fault.address, (fault.registers[REG_ERR] & kWriteBit) != 0, at};
}

}  // namespace

AddressRegisters ForAddresses(const monitor::Registers& registers, abi::Address thread_pointer) {
  const monitor::Registers& r = registers;
  return {{r[REG_RAX], r[REG_RCX], r[REG_RDX], r[REG_RBX], r[REG_RSP], r[REG_RBP], r[REG_RSI], r[REG_RDI], r[REG_R8],
           r[REG_R9], r[REG_R10], r[REG_R11], r[REG_R12], r[REG_R13], r[REG_R14], r[REG_R15]},
          r[REG_RIP],
          thread_pointer};
}

std::optional<Instruction> TrappedInstruction(const Program& program, const Fault& fault) {
  const abi::Address at = fault.registers[REG_RIP];
  if (fault.signal != SIGSEGV || fault.registers[REG_TRAPNO] != kGeneralProtection || !program.IsCode(at)) return {};
  const Instruction instruction = program.InstructionAt(at);
  return instruction.runs_natively() ? std::nullopt : std::optional(instruction);
}

Result<Stop> Diagnose(const Program& program, const Fault& fault) {
  const abi::Address at = fault.registers[REG_RIP];
  if (!program.IsCode(at) && !abi::kMonitor.Contains(at) && !monitor::kProbe.Contains(at)) return BadJump(at);
  if (const auto instruction = TrappedInstruction(program, fault)) {
    return Refuse(*instruction, program.DescribeCode(at));
  }
  switch (fault.signal) {
    case SIGILL:  // The scan leaves no illegal instruction in code but `ud2` and its like.
      return Crash{"trap " + program.DescribeCode(at), SIGILL};
    case SIGTRAP:
      return Crash{"trap " + program.DescribeCode(at - 1), SIGTRAP};
    case SIGFPE:
      return Crash{fault.registers[REG_TRAPNO] == kDivideError
                       ? "division by zero, or one that overflows, " + program.DescribeCode(at)
                       : "floating-point exception " + program.DescribeCode(at),
                   SIGFPE};
    default:
      return DiagnoseAccess(program, fault);
  }
}

}  // namespace tine
