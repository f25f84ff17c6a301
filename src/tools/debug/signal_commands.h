// What gdb's `tine time`, `tine until` and the like work out. See docs/gdb.md.
#pragma once

#include "tools/debug/debuggee.h"
#include "tools/signals/condition_search.h"
#include "tools/signals/task_signals.h"

namespace tine {

// A moment of a task, and how a Debuggee gets there.
struct DebugMoment {
  static Result<DebugMoment> Of(TaskTimeline& timeline, const TaskId& task, const Match& moment);

  PastTask* task = nullptr;  // An ancestor, if it is before the fork.
  PastTask::Start start;
  DebugTarget target;
  std::string description;
};

class SignalCommands {
 public:
  // The timeline is of that task, and must outlive this. Each Debuggee is the task, or an ancestor, at a pause.
  SignalCommands(TaskTimeline& timeline, TaskId task, bool counts_evaluations);

  Result<std::string> TellTime(Debuggee& debuggee) const;
  Result<std::string> Peek(Debuggee& debuggee, std::string_view name);
  // Its address, and its size in bytes.
  Result<std::string> TellPlace(Debuggee& debuggee, std::string_view name);

  // `text` is a time, or "end".
  Result<DebugMoment> FindTime(std::string_view text, const std::stop_token& stop);
  Result<DebugMoment> FindCondition(Debuggee& debuggee, std::string_view text, bool is_forward,
                                    const std::stop_token& stop);

 private:
  Result<Halt> Locate(Debuggee& debuggee) const;
  Result<TaskSignals::InRtl> Find(std::string_view name);
  Result<Watched> Compile(std::string_view condition);

  TaskTimeline& timeline_;
  const TaskId task_;
  const bool counts_evaluations_;
  std::optional<TaskSignals> signals_;  // Once a name is needed.
};

}  // namespace tine
