// How a program file tells a node where to enter it.
#pragma once

#include <cstdint>

#include "abi/layout.h"

namespace tine::abi {

// Rises with any change that could alter an answer: this folder, the instruction scan, the merge, the digests.
inline constexpr std::uint64_t kRulesVersion = 16;
// A saved run replays for ever, so a node treats each program by the rules that it was built for, from these up.
inline constexpr std::uint64_t kOldestRulesVersion = 10;

inline constexpr char kDescriptorSection[] = ".tine";
inline constexpr std::uint64_t kDescriptorMagic = 0x676f'7270'656e'6974;  // "tineprog"

// The contents of the .tine section, which the guest runtime defines as `__tine_descriptor`.
//
// Except at `on_syscall`, every register that is not an argument starts as zero, the floating-point state is the
// default one, and the stack pointer is aligned as after a call.
struct Descriptor {
  std::uint64_t magic;
  std::uint64_t rules_version;

  // [[noreturn]] void(), on the stack of depth 0.
  Address start_root;
  // [[noreturn]] void(uint64_t argument, uint64_t index), on the stack of the child's depth.
  Address start_child;
  // Jumped to in place of each `syscall` instruction, with %rcx holding the address after it, %r11 zero, and every
  // other register as the instruction found it.
  Address on_syscall;
  // [[noreturn]] void(), on `fault_stack_top`. The task has failed and the node knows why: flush, then call kExit.
  Address on_fault;
  Address fault_stack_top;
};

}  // namespace tine::abi
