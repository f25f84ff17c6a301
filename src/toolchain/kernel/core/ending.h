// How a test ends. Each of these sends its outputs to the node.
#pragma once

#include <cstdint>
#include <string_view>

namespace tine::kernel {

// What the node is told at the end.
struct Tally {
  // Each attempt at a system call counts, and so does each death by a signal. Nothing else changes a file or the text.
  std::uint64_t calls = 0;
  std::uint64_t ticks = 0;
  std::uint64_t ticks_at_last_call = 0;
  std::uint64_t digest = 0;

  // It ends the test if that is one more than its `timeout` allowed.
  void CountCall();
};
inline constinit Tally tally;

// Whether it has made as many calls as it had when its `timeout` came. Only a debugger lets it run on from there.
bool HasMadeLastCall();

// With the first process, which ended with that wait status. `cause` may say more of a signal.
[[noreturn]] void EndWithStatus(int wait_status, std::string_view cause);
[[noreturn]] void FailTest(std::string_view reason);
// For what the kernel cannot do. `what` follows the running program's name, as in "called ptrace".
[[noreturn]] void FailAsUnsupported(std::string_view what);
[[noreturn]] void EndAsTimedOut();
// Ends it if it has reached its `timeout` or `max_ticks`.
void EndIfAtLimit();

}  // namespace tine::kernel
