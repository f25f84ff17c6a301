#pragma once

#include <memory>
#include <span>
#include <string>

#include "execute/task/result.h"

namespace tine {

// Stops a recursion of forks under max_ticks: see abi::MostNestedForks. It goes by the steps of joined children, which
// a child that failed has too. So it stops at the same join on every run, and so then does each capped ancestor.
class NestedForks {
 public:
  // With 0, nothing is counted.
  void set_max_ticks(std::uint64_t max_ticks) { max_ticks_ = max_ticks; }
  void Add(const TaskResult& child) { count_ += CountIn(child); }
  bool are_too_many() const { return !Allows(count_); }
  bool HaveRoomFor(std::span<const std::shared_ptr<const TaskResult>> children) const;
  // The reason for the task's failure.
  std::string Describe() const;

 private:
  std::uint64_t CountIn(const TaskResult& child) const;
  bool Allows(std::uint64_t count) const;

  std::uint64_t max_ticks_ = 0;
  std::uint64_t count_ = 0;  // In twigs of the usual depth.
};

}  // namespace tine
