#pragma once

#include <map>

#include "compute/schedule/link.h"

namespace tine::schedule {

// The tests of a list that cannot be run. The join of one ends the job, so each is kept from it while others can still
// run. They are unfinished, but neither pending nor lent.
class GivenUpTests {
 public:
  explicit GivenUpTests(Link& link) : link_(link) {}

  // For an attempt that has filled that node's disk by itself. Another's may be larger, so there are a few more tries.
  // Returns the error after the last.
  std::optional<Error> OnDiskFilled(const TaskId& task, NodeId node, const Error& error);

  // For a task's last error. False if that is not one test's own.
  bool Hold(const TaskId& task, const Error& error);
  std::map<TaskId, Error>& held() { return held_; }

 private:
  Link& link_;
  std::map<TaskId, std::vector<NodeId>> filled_;
  std::map<TaskId, Error> held_;
};

}  // namespace tine::schedule
