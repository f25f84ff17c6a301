// The arguments and the answer of Call::kUseTool.
#pragma once

#include "abi/calls.h"

namespace tine::abi {

inline constexpr std::uint64_t kMostToolInputBytes = 128 << 10;  // In one call.
inline constexpr std::int64_t kMostRunningTools = 16;

enum class ToolAction : std::uint8_t {
  kStart,     // The input is its name and its arguments, each ending in NUL.
  kTalk,      // The input is for its stdin.
  kEndInput,  // Likewise, and then that is closed.
  kStop,
  kStartJoined,  // As kStart, but its stderr is its stdout. From rules 14.
  kLast = kStartJoined
};
constexpr bool IsStart(ToolAction action) { return action == ToolAction::kStart || action == ToolAction::kStartJoined; }

enum class ToolState : std::uint8_t {
  kRunning,
  kBehind,  // It has yet to take earlier input, and must be given no more.
  kExited,  // All that it wrote has been handed over.
  kNotListed,
  kLast = kNotListed
};

struct UseTool {
  std::uint64_t tool;  // Any number that the task has not used or inherited for another.
  Buffer input;
  // How many nanoseconds to wait for it to write, to exit, or to be no longer behind.
  std::int64_t patience;
  // By depth: how many of that ancestor's calls to this tool came before the fork, and last, how many the task has
  // made. A child that uses an inherited tool gets a copy, which has been fed all of those.
  Array<std::uint64_t> earlier_calls;
  Buffer room;  // The answer is copied here if it fits, which spares a kTakeAnswer.
  ToolAction action;
  std::uint8_t waits_for_ever;  // 1 if only a tool can end the task's wait. Padding, before rules 14.
};

// Followed by what it wrote to stdout, and then by what it wrote to stderr.
struct ToolReport {
  std::uint32_t output_bytes;
  std::uint16_t exit_status;
  ToolState state;
  std::uint8_t unused;
};

}  // namespace tine::abi
