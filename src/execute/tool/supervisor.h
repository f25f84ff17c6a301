// The process between a node and a tool. It is the node's own program under another name, and leads a process group
// that the tool cannot leave. It starts the tool confined, measures the group, and kills it when the tool exits or
// takes too much memory, or when the node lets go or dies.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <string_view>

namespace tine::supervisor {

inline constexpr std::string_view kName = "tine-tool";  // Its argv[0]. The tool's path and arguments follow.

// Its descriptors, after the tool's three. It holds the tool's stdout and stderr until its Status is final.
inline constexpr int kLifeline = 3;    // A pipe that only the node has open for writing.
inline constexpr int kStatusFile = 4;  // Holds a Status.
inline constexpr int kFileEnd = 5;

// Shared with the node, and out of the tool's reach.
struct Status {
  std::uint64_t most_bytes;  // From the node.

  std::atomic<std::int64_t> processor_ns;
  std::atomic<std::uint64_t> private_bytes;

  bool has_exited;  // By itself.
  std::uint8_t exit_status;
  bool is_unfit;                  // It would fare no better on this node another time.
  std::array<char, 512> trouble;  // Follows the tool's name in a message.
};

[[noreturn]] void Run(char** tool_argv);

}  // namespace tine::supervisor
