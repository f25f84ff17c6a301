#pragma once

#include <sys/types.h>

#include <chrono>
#include <csignal>
#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/fd.h"

namespace tine {

struct Command {
  std::vector<std::string> arguments;                   // The first is the program's path.
  std::optional<std::vector<std::string>> environment;  // By default, ours.
  std::filesystem::path log;     // Takes its stdout and stderr. If empty, it shares all three of ours.
  bool own_session = false;      // And so its own process group, with no terminal.
  bool die_with_thread = false;  // It is killed when the thread that started it ends.
  int third = -1;                // A descriptor of ours that becomes its number 3.
};

// The file that this process is running.
std::filesystem::path ThisProgram();
// One of those that were installed with it, in lib/tine.
std::filesystem::path SupportFile(std::string_view name);

// Looks on the PATH. The error says to install that Debian package.
Result<std::string> FindProgram(std::string_view name, std::string_view package);

// Calls `work` in a copy of this process, which may take that much more memory and time, and returns what it made.
// Nothing, if it needed more or crashed. It is for libraries that hostile input can lead astray; `work` must need no
// other thread.
std::optional<Bytes> InBoundedProcess(std::uint64_t most_bytes, std::chrono::milliseconds most_time,
                                      const std::function<Bytes()>& work);

// A handle on a process, which never comes to mean another, as a process id can. Destroying it leaves the process be.
class Process {
 public:
  // The process inherits no other descriptor and no handling of signals.
  static Result<Process> Start(const Command& command);
  static std::optional<Process> Find(pid_t pid);

  pid_t pid() const { return pid_; }
  // Readable once it has ended.
  const Fd& handle() const { return handle_; }
  void Signal(int number) const;
  void Kill() const { Signal(SIGKILL); }
  // Whether it has ended within `timeout`, every thread of it. Reaps it if it is our child.
  bool AwaitEnd(std::chrono::milliseconds timeout) const;
  // For our child, which has not been reaped: waits, and returns whether it exited with 0.
  bool AwaitSuccess() const;
  bool ended() const { return AwaitEnd({}); }

 private:
  Process(pid_t pid, Fd handle) : pid_(pid), handle_(std::move(handle)) {}

  pid_t pid_;
  Fd handle_;
};

}  // namespace tine
