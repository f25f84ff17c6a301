// A debugger's way into a command. See abi/command_debugging.h.
#pragma once

#include <string>

#include "abi/calls.h"
#include "abi/command_debugging.h"
#include "base/bytes.h"
#include "base/error.h"

namespace tine {

// A command none of whose threads runs. Its kernel is not trusted, so a stop and an answer may be anything.
class StoppedCommand {
 public:
  virtual ~StoppedCommand() = default;
  // `following` has at most Request::kMostBytes. After an error, the debugger must give up.
  virtual Result<Bytes> Ask(abi::command::Request request, ByteView following) = 0;
};

// Every call comes from the thread that runs the command. An error ends the run, and is returned as it is.
class CommandDebugger {
 public:
  virtual ~CommandDebugger() = default;

  // "before" or "after", or empty for a test that is a command. The test's other parts run as usual.
  virtual std::string_view part() const = 0;
  // The command goes on when it returns. `name` is the process's, in printable characters.
  virtual Result<> OnStop(const abi::command::Stop& stop, const std::string& name, StoppedCommand& command) = 0;
  // Asked about every 10 ms. Soon after a yes, the process that is attached stops as kInterrupted.
  virtual Result<bool> WantsStop() = 0;
  virtual void OnText(abi::Stream stream, ByteView text) = 0;
};

}  // namespace tine
