// How a run's input log keeps the tests that were cancelled. Each has a chain of one entry, apart from its own, which
// an attempt may still be extending.
#pragma once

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

// See TestReply::input_log. kBadInput if that would be too large for a reply.
Result<Bytes> SaveLogOfTest(const InputLog& log, std::uint32_t test);

}  // namespace tine
