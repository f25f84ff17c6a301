#include "execute/task/command_runner.h"

#include "base/memory/account.h"
#include "execute/task/command_attempt.h"

namespace tine {

Result<bool> IsCommand(const RunContext& context, const TaskId& task, BlobSource& source) {
  if (!context.job.tests || task.depth() != 1) return false;
  const TestList& list = *TRY(context.test_list->Read(context.job, source));
  return task.number() < list.tests.size() && list.setups[list.tests[task.number()].setup].command;
}

Result<bool> CommandRunner::CanRun(const TaskSpec& task, TaskHost& host) {
  const Account::Scope scope(&context_.cache.account());
  blobs_.Begin(task.id(), host);
  return IsCommand(context_, task.id(), blobs_);
}

Result<TaskResult> CommandRunner::Run(const TaskSpec& task, TaskHost& host, const std::stop_token& stop,
                                      const Resumption* from) {
  const Account::Scope scope(&context_.cache.account());
  blobs_.Begin(task.id(), host);
  CommandAttempt attempt(context_, task, blobs_, host);
  CommandCheckpoints checkpoints(context_, task, blobs_, host, from);
  Result<TaskResult> result = attempt.Run(stop, &checkpoints);
  if (result) result->test->is_command = true;
  processor_time_ += attempt.own_processor_time();
  peak_bytes_ = attempt.usage().peak_memory_bytes;
  faulted_bytes_ = attempt.loaded_bytes();
  return stop.stop_requested() ? std::unexpected(Discard(result, task, host)) : std::move(result);
}

}  // namespace tine
