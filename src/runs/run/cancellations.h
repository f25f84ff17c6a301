// How a run's input log keeps the tests that were cancelled. Each has a chain of one entry, apart from its own, which
// an attempt may still be extending.
#pragma once

#include "execute/task/spec.h"
#include "execute/task/test_view.h"
#include "runs/run/given_log.h"

namespace tine {

// It is below the test, but no task's.
inline TaskId CancellationChainOf(std::uint32_t test) {
  return TaskId::Root().Child(test).Child(TaskId::kSecondTry - 1);
}

LogEntry EntryOf(const Cancellation& cancellation);
Result<Cancellation> CancellationIn(const LogEntry& entry);
// Nothing, if that log has none for the test.
std::optional<Cancellation> FindCancellation(const InputLog& log, std::uint32_t test);

// In order.
std::vector<std::uint32_t> ListCancelledTests(const InputLog& log);
std::vector<std::uint32_t> ListCancelledTests(const GivenLog& log);

// For a job that is given that log: adds the files of its cancelled tests to the job's, and returns those that are new.
// The run that made the log has them among its outputs.
Result<std::vector<FileRef>> AddFilesOfCancelled(BlobSource& source, const FileRef& log, JobSpec& job);
// Takes any other files out of a given log, since only the job's own are known to be its user's. An excerpt has none.
void KeepCancelledToFilesOf(const JobSpec& job, InputLog& log);

// See TestReply::input_log. kBadInput if that would be too large for a reply.
Result<Bytes> SaveLogOfTest(const InputLog& log, std::uint32_t test);

}  // namespace tine
