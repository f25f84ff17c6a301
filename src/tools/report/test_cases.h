// A run's record as a list of tests: one for each child of the root.
#pragma once

#include <deque>

#include "runs/run/record.h"

namespace tine {

// Where some of a stream's text is.
struct Stretch {
  abi::Stream stream = abi::Stream::kStdout;
  std::uint64_t begin = 0;
  std::uint64_t end = 0;
};

struct TestCase {
  TaskId task;
  std::uint32_t count = 1;  // Over 1 only for a very long series of unfinished ones.
  std::optional<std::string> failure;
  std::optional<std::string> error;  // Why it has no verdict, or not all of its output.
  std::vector<Stretch> text;         // Its descendants' too, in program order.

  bool is_green() const { return !failure && !error; }
};

// Those that were joined come first. Only a run that is ok is all green: if need be, the root is a case too.
Result<std::deque<TestCase>> ListTestCases(const RunRecord& record, BlobSource& blobs);

// "0.3", or "0.3 to 0.9".
std::string NameChildren(const TaskId& first, std::uint32_t count);

}  // namespace tine
