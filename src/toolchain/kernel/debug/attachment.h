#pragma once

#include <set>
#include "abi/command_debugging.h"
#include "toolchain/kernel/debug/watches.h"
#include "toolchain/kernel/process/process.h"

namespace tine::kernel {

// The process that a debugger is looking at, and where it wants that to stop.
struct Attachment {
  std::shared_ptr<Process> process;  // Null if there is none.
  std::set<Address> breakpoints;
  // Where its translated code leaves the cache. A breakpoint that is cleared stays here until it is reached, since gdb
  // clears one, and sets it again, each time that it goes on from there.
  std::set<Address> traps;
  Watches watches;

  abi::command::Motion motion;
  bool has_moved = false;  // The stepping thread has run an instruction, or started a handler.

  bool IsSeen(const Thread& thread) const {
    return thread.process == process && (motion.only_thread == 0 || std::cmp_equal(motion.only_thread, thread.id));
  }
  bool IsStepping(const Thread& thread) const {
    return thread.process == process && std::cmp_equal(motion.stepping_thread, thread.id);
  }
  bool HasStepped(const Thread& thread) const {
    const Address pc = thread.registers.rip;
    return has_moved && IsStepping(thread) && (pc < motion.range_begin || pc >= motion.range_end);
  }
  void NoteMove(const Thread& thread) { has_moved |= IsStepping(thread); }
};

Attachment& TheAttachment();

// Whether code that is translated now must leave the cache before the instruction there.
bool IsTrap(Address pc);
// For a range of this process's that is unmapped. gdb takes a breakpoint to go with its library.
void ForgetBreakpoints(Address begin, Address end);

}  // namespace tine::kernel
