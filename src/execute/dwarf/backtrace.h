#pragma once

#include <sys/ucontext.h>

#include <array>
#include <string>
#include <vector>

#include "execute/dwarf/place.h"
#include "execute/program/program.h"

namespace tine {

// A function that is under way, even if it was inlined. The text is Printable.
struct StackFrame {
  abi::Address instruction = 0;
  std::string function;  // Empty if it is not known.
  std::string path;      // Empty if there is no debug information.
  std::uint32_t line = 0;
  TINE_FIELDS(instruction, function, path, line)
};

struct StackTop {
  // In DWARF's order: rax, rdx, rcx, rbx, rsi, rdi, rbp, rsp, r8 to r15, rip.
  std::array<std::uint64_t, 17> registers;
  bool after_instruction = false;  // The instruction of interest is not the one at rip, but the one before.
};

StackTop StackTopOf(const gregset_t& registers, bool after_instruction);

// Innermost first, as far as the stack can be followed, and no more than about `most`.
std::vector<StackFrame> Backtrace(const Program& program, StackTop top, const ReadMemory& memory, std::size_t most);

}  // namespace tine
