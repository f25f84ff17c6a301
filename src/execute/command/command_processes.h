#pragma once

#include <sys/types.h>

#include <optional>

#include "execute/command/command.h"

namespace tine {

// The host's processes that run one command, and the pipes to them. They are one process group, which none can leave,
// and are all children of this process. They are killed and reaped with this object, and die if this process does.
class CommandProcesses {
 public:
  // `shared_file` has the kernel and its Launch.
  static Result<std::unique_ptr<CommandProcesses>> Start(const Fd& shared_file,
                                                         const std::vector<std::shared_ptr<ImageMemory>>& images);
  ~CommandProcesses() { KillAll(); }

  // Appends what the kernel has sent, having waited at most `patience` for any. False if there was none.
  bool Receive(Bytes& to, std::chrono::milliseconds patience) const;
  void Reply(abi::command::Reply reply) const;
  // The process that a kernel means by abi::command::Space::host_process, if that is one of these.
  std::optional<pid_t> Find(std::uint64_t host_process) const;
  void Signal(int number) const;
  void KillAll();

  // Reaps those that have ended.
  void Reap();
  bool have_all_ended() const { return group_ == 0; }
  // The wait status of the first that ended other than by exiting with 0.
  std::optional<int> bad_status() const { return bad_status_; }

  struct Census {
    std::size_t processes = 0;
    std::uint64_t own_memory_bytes = 0;         // What is not mapped from a file.
    std::chrono::nanoseconds processor_time{};  // With that of those which have ended.
  };
  // From the thread that called Start.
  Census TakeCensus() const;

 private:
  CommandProcesses() = default;
  bool ReapOne(int options);

  pid_t group_ = 0;  // Zero once the last has been reaped, when the number may come to name another.
  Fd messages_;
  Fd replies_;
  Fd replies_reader_;  // So that a reply to a dead kernel raises no SIGPIPE.
  Fd lifeline_;
  std::chrono::nanoseconds time_of_reaped_{};
  std::optional<int> bad_status_;
};

}  // namespace tine
