#pragma once

#include "task/result.h"

namespace tine {

// What an attempt may keep in its node's own memory, where nothing can be spilled: its open forks, and what its
// children left it. A job that forks or joins without end is aborted before the host runs out of memory.
class Allowance {
 public:
  static constexpr std::uint64_t kBytesPerOpenFork = 4096;

  explicit Allowance(std::uint64_t node_budget_bytes);

  // Each is kAbort if that is more than is left.
  Result<> Check(std::uint64_t bytes) const;
  Result<> Take(std::uint64_t bytes);
  // For all that the joining task keeps of it until its own end: steps, text and the names of files.
  Result<> TakeFor(const TaskResult& child);
  void GiveBack(std::uint64_t bytes) { taken_bytes_ -= bytes; }

 private:
  std::uint64_t limit_bytes_;
  std::uint64_t taken_bytes_ = 0;
};

}  // namespace tine
