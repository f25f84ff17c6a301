#pragma once

#include "base/process.h"
#include "tools/debug/debuggee.h"

namespace tine {

// The user's gdb, on our terminal. It gets the program and its set-up (gdb_setup.py) from files in our memory.
// While it lives, Ctrl-C is left to it.
class GdbProcess {
 public:
  // `first` is the pause that the task is at. gdb takes it from there to the user's code, and then obeys `arguments`.
  static Result<std::unique_ptr<GdbProcess>> Start(const Program& program, const DebugTarget& target,
                                                   const Pause& first, const std::vector<std::string>& arguments);
  ~GdbProcess();

  // Its connection to us. There is none if it has ended without making one, as with --version.
  Fd TakeSocket() { return std::move(socket_); }
  // Waits for the user to leave it. Whether it exited with 0.
  bool AwaitSuccess() const { return process_->AwaitSuccess(); }

 private:
  GdbProcess();

  void (*const on_interrupt_)(int);
  Fd program_;
  Fd setup_;
  Fd socket_;
  std::optional<Process> process_;
};

}  // namespace tine
