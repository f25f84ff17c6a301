// What a debugger needs of a sandbox, beyond running it. See journal/debugger.md.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "base/fd.h"
#include "execute/program/program.h"
#include "execute/sandbox/control.h"

namespace tine {

// Each of its traps is a Crash with SIGTRAP, and an interruption is one with SIGINT. Sandbox::Continue() goes on from
// either. Used by the sandbox's thread, while the program is stopped.
class Tracer {
 public:
  struct Watch {
    abi::Range range;
    bool reads_too = false;
    bool operator==(const Watch&) const = default;
  };

  static Result<std::unique_ptr<Tracer>> Create(const Program& program, monitor::Control& control);
  // This sandbox's own copy of Program::image(), which holds its breakpoints.
  const Fd& image() const { return image_; }
  // SIGINT interrupts it, but is lost unless the program's own code is running.
  pid_t pid() const { return pid_; }
  void set_pid(pid_t pid) { pid_ = pid; }

  // After any stop but a GateCall. Sandbox::Continue() resumes with them.
  monitor::Registers& registers() const { return control_.registers; }
  monitor::VectorState& vector_state() const { return control_.vector_state; }

  // The address must be in the program's code. The trap comes with the instruction pointer just after it.
  void SetBreakpoint(abi::Address address);
  void ClearBreakpoint(abi::Address address);
  // All of it must lie in the program's code, and under no breakpoint.
  void ReplaceCode(abi::Address address, ByteView code);

  // What the sandbox has at monitor::kProbe. A hostile program can change it at any moment.
  MutableByteView probe_memory() const {
    return {reinterpret_cast<std::uint8_t*>(&control_ + 1), monitor::kProbe.size()};
  }

  // Whether Continue() traps after one instruction. It must not step into the gate.
  void SetStepping(bool stepping) const;
  // Whether Return() is stepping. The first few traps are in the gate.
  void SetSteppingOnReturn(bool stepping) const { control_.step_on_return = stepping; }

  // Makes the processor trap after an instruction that touches one of these. False, and none is watched, if they need
  // more than its four registers, or if the host forbids ptrace.
  bool SetWatches(const std::vector<Watch>& watches);
  // Which of them the latest trap was for, as an address in each.
  std::vector<abi::Address> WatchesThatTrapped() const;

 private:
  Tracer(const Program& program, monitor::Control& control) : program_(program), control_(control) {}
  std::uint8_t* CodeAt(abi::Address address) const;

  const Program& program_;
  monitor::Control& control_;
  pid_t pid_ = 0;
  Fd image_;
  Mapping image_bytes_;
  std::map<abi::Address, std::uint8_t> replaced_;  // By breakpoints.
  std::vector<Watch> armed_;                       // One for each debug register in use.
  bool can_watch_ = true;
};

}  // namespace tine
