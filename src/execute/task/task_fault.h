#pragma once

#include <csignal>
#include <string>

namespace tine {

// Thrown, inside this folder or by a debugger's log, when a program asks its node for something impossible. It fails
// the task, so it is an answer and must be as repeatable as any other; that is why it does not travel with the Errors.
struct TaskFault {
  std::string reason;
  int signal = SIGSYS;
};

}  // namespace tine
