#pragma once

#include <atomic>

#include "execute/command/command.h"

namespace tine {

// Runs one command to its end, on its kernel, in sealed processes that die with this one. The kernel is as untrusted as
// the command: one that crashes, breaks the protocol or tries a forbidden host call ends the test as kFailed.
class CommandRun {
 public:
  CommandRun(CommandSpec spec, CommandHost& host) : spec_(std::move(spec)), host_(host) {}

  // Call it once. The errors, besides the host's own:
  //   kBadInput     the kernel, an image or the spec is malformed, or the kernel needs a later release;
  //   kUnavailable  this host could not start a process, refused memory or killed one;
  //   kCancelled    after Stop.
  Result<CommandOutcome> Run();

  // From any thread, at any time. Run returns within about 20 ms, unless it is in a call of the host's.
  void Stop() { is_stopped_ = true; }

 private:
  const CommandSpec spec_;
  CommandHost& host_;
  std::atomic<bool> is_stopped_ = false;
};

}  // namespace tine
