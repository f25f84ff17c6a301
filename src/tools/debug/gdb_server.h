#pragma once

#include <mutex>
#include <thread>

#include "base/process.h"
#include "tools/debug/debuggee.h"
#include "tools/debug/gdb_link.h"

namespace tine {

// Shows a Debuggee to gdb as an ordinary process with one thread.
class GdbServer {
 public:
  struct Request {
    enum class Kind : std::uint8_t { kResume, kGoBack, kDetach, kLeave };  // With kDetach the task is to run on.
    Kind kind;
    Resume resume;
  };

  // Both are called on another thread, while the task is running: if gdb goes, and for as long as an interruption has
  // had no effect.
  GdbServer(Fd socket, std::function<void()> on_gone, std::function<void()> on_stuck);

  // From now on this is the process. It is at a pause.
  Result<> Show(Debuggee& debuggee);
  // Tells gdb of a pause, and answers its questions until it wants the task to move, or leaves.
  Result<Request> Serve(const Pause& pause);
  // After kGoBack. It is stopped if gdb interrupts that, or goes.
  std::stop_token interruption() const { return interruption_.get_token(); }
  // While gdb is waiting for a pause.
  void Say(std::string_view line);

  // The last call. The Debuggee may be gone already.
  void ReportEnd(const Result<TaskResult>& result);

 private:
  Result<std::string> Answer(std::string_view packet);
  std::string AnswerQuery(std::string_view packet) const;
  std::string SetOrClear(std::string_view packet);
  void ListenWhileRunning(const std::stop_token& stop);

  std::mutex mutex_;  // Held for as long as the task is paused.
  GdbLink link_;
  Debuggee* debuggee_ = nullptr;
  const std::function<void()> on_gone_;
  const std::function<void()> on_stuck_;
  std::optional<Process> sandbox_;
  std::stop_source interruption_{std::nostopstate};  // While the task goes back.
  std::string stop_reply_;
  bool running_ = false;  // And gdb is waiting to hear that it has stopped.
  std::jthread listener_;
};

}  // namespace tine
