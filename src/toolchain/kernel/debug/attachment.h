#pragma once

#include <set>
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

  int stepping_thread = 0;
  bool has_stepped = false;
  int only_thread = 0;  // The others run too, but unseen.

  bool IsSeen(const Thread& thread) const {
    return thread.process == process && (only_thread == 0 || only_thread == thread.id);
  }
  // The thread is about to run an instruction, or to start a handler.
  void NoteMove(const Thread& thread) { has_stepped |= thread.process == process && thread.id == stepping_thread; }
};

Attachment& TheAttachment();

// Whether code that is translated now must leave the cache before the instruction there.
bool IsTrap(Address pc);

}  // namespace tine::kernel
