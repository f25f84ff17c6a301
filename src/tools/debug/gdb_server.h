#pragma once

#include <mutex>
#include <thread>

#include "base/process.h"
#include "tools/debug/debuggee.h"
#include "tools/debug/gdb_link.h"
#include "tools/debug/glimpse.h"

namespace tine {

// Shows a Debuggee to gdb as an ordinary process with one thread.
class GdbServer {
 public:
  struct Request {
    enum class Kind : std::uint8_t {
      kResume,
      kGoBack,
      kMonitor,  // Call Reply, and then Serve again.
      kCatchUp,  // gdb needs more than the glimpse. Show an execution that is there, and Serve again.
      kDetach,   // The task is to run on.
      kLeave,
    };
    Kind kind;
    Resume resume;
    std::string command;  // kMonitor.
  };

  // Both are called on another thread, while the task is running: if gdb goes, and for as long as an interruption has
  // had no effect.
  GdbServer(Fd socket, std::function<void()> on_gone, std::function<void()> on_stuck);

  // From now on this is the process. It is at a pause.
  Result<> Show(Debuggee& debuggee);
  // Until the next Show, the process seems to be there.
  void ShowGlimpse(std::shared_ptr<const Glimpse> glimpse) { glimpse_ = std::move(glimpse); }
  // As gdb sees them. After kGoBack.
  Result<std::vector<Bytes>> ReadWatched() const;
  // Tells gdb of a pause, and answers its questions until it wants the task to move, or leaves.
  Result<Request> Serve(const Pause& pause);
  void Reply(const Result<std::string>& text);
  // After kGoBack. It is stopped if gdb interrupts that, or goes.
  std::stop_token interruption() const { return interruption_.get_token(); }
  // From now on it is not. False if it has been already.
  bool EndInterruptions();
  // While gdb is waiting for a pause.
  void Say(std::string_view line);

  // The last call. The Debuggee may be gone already.
  void ReportEnd(const Result<TaskResult>& result);

 private:
  bool NeedsMoreThanGlimpse(std::string_view packet) const;
  Result<std::string> Answer(std::string_view packet);
  std::string AnswerQuery(std::string_view packet) const;
  std::string SetOrClear(std::string_view packet);
  void ListenWhileRunning(const std::stop_token& stop);

  std::mutex mutex_;  // Held for as long as the task is paused.
  GdbLink link_;
  Debuggee* debuggee_ = nullptr;
  std::shared_ptr<const Glimpse> glimpse_;
  std::optional<std::string> unanswered_;  // The packet that led to kCatchUp.
  const std::function<void()> on_gone_;
  const std::function<void()> on_stuck_;
  std::optional<Process> sandbox_;
  std::stop_source interruption_{std::nostopstate};  // While the task goes back.
  std::string stop_reply_;
  bool running_ = false;  // And gdb is waiting to hear that it has stopped.
  std::jthread listener_;
};

}  // namespace tine
