#pragma once

#include "tools/debug/command/libraries.h"
#include "tools/debug/command/thread_locals.h"
#include "tools/debug/gdb_link.h"

namespace tine {

// Shows one process of a command to gdb, with all its threads.
class CommandServer {
 public:
  enum class Wish : std::uint8_t { kResume, kDetach, kLeave };

  // `libraries` has taken the process's program.
  CommandServer(Fd socket, std::uint32_t process, CopiedFiles& files, Libraries& libraries)
      : link_(std::move(socket)), process_(process), files_(files), libraries_(libraries) {}

  // Tells gdb of a stop, and answers its questions until it wants the process to move, or leaves.
  Result<Wish> Serve(const abi::command::Stop& stop, const AttachedProcess& process);
  // While the process runs.
  GdbLink::News Poll() { return link_.Poll(); }
  // The last call.
  void ReportEnd(int wait_status);
  void Say(std::string_view line);

 private:
  Result<std::string> DescribeStop(const abi::command::Stop& stop, const AttachedProcess& process);
  Result<> SetMotion(std::string_view actions, const AttachedProcess& process) const;
  Result<std::string> Answer(std::string_view packet, const AttachedProcess& process);
  Result<std::string> AnswerQuery(std::string_view packet, const AttachedProcess& process);
  Result<std::string> UseRegisters(std::string_view packet, const AttachedProcess& process) const;
  Result<std::string> Monitor(std::string_view command, const AttachedProcess& process);
  // Takes one off the front of a packet. Zero for all, or any.
  static std::uint32_t TakeThread(std::string_view& packet);
  std::string NameThread(std::uint32_t thread) const { return fmt::format("p{:x}.{:x}", process_, thread); }

  GdbLink link_;
  const std::uint32_t process_;
  CopiedFiles& files_;
  Libraries& libraries_;
  bool is_running_ = false;  // And gdb is waiting to hear that it has stopped.
  std::string stop_reply_;
  std::uint32_t stopped_thread_ = 0;
  std::uint32_t chosen_thread_ = 0;
  ThreadLocals thread_locals_;
};

}  // namespace tine
