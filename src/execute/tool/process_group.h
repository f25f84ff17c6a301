// What /proc says of the processes of a tool.
#pragma once

#include <sys/types.h>

#include <chrono>
#include <cstdint>
#include <vector>

namespace tine {

// Without the leader. It reads all of /proc.
std::vector<pid_t> OthersInGroup(pid_t leader);

// With that of the children that it has waited for.
std::chrono::nanoseconds ProcessorTimeOf(pid_t pid);

struct GroupActivity {
  // That of its most active thread.
  enum class State : std::uint8_t {
    kBlocked,  // It will do nothing until it is given input, or its output is taken.
    kWaiting,  // Likewise, or until a time limit that it may have set.
    kPaused,   // In a sleep, or stopped.
    kRunning,
  };
  State state = State::kBlocked;
  std::chrono::nanoseconds processor_time{};  // Without the leader's.
};
GroupActivity ActivityOfGroup(pid_t leader);

}  // namespace tine
