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
  // The Debuggee is at its first pause. `on_gone` is called, on another thread, if gdb goes while the task is running.
  GdbServer(Fd socket, Debuggee& debuggee, Process sandbox, std::function<void()> on_gone);

  // Tells gdb of a pause, and answers its questions until it resumes the task. Nothing, if it leaves instead.
  Result<std::optional<Resume>> Serve(const Pause& pause);
  // Whether it left with `detach`, which asks for the task to run on.
  bool detached() const { return detached_; }

  // The last call. The Debuggee may be gone already.
  void ReportEnd(const Result<TaskResult>& result);

 private:
  Result<std::string> Answer(std::string_view packet);
  std::string AnswerQuery(std::string_view packet) const;
  std::string SetOrClear(std::string_view packet);
  void Say(std::string_view line);
  void ListenWhileRunning(const std::stop_token& stop);

  std::mutex mutex_;  // Held for as long as the task is paused.
  GdbLink link_;
  Debuggee& debuggee_;
  const std::function<void()> on_gone_;
  const Process sandbox_;
  std::string stop_reply_;
  bool running_ = false;  // And gdb is waiting to hear that it has stopped.
  bool detached_ = false;
  std::jthread listener_;
};

}  // namespace tine
