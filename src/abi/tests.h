// What the guest runtime knows of its job's list of tests. It never learns of any test but its own, so no test's memory
// can depend on the others, or on its place among them.
#pragma once

#include <cstdint>

#include "abi/layout.h"
#include "abi/ticks.h"

namespace tine::abi {

inline constexpr std::uint64_t kNoLimit = ~0ULL;

// What Descriptor::start_child is given for a test, in place of an index.
inline constexpr std::uint64_t kTestIndex = ~0ULL;

// Why a test fails that would have succeeded, but for an error that Verilator counted.
inline constexpr const char* kCountedErrorReason = "Verilator counted an error: an assertion, $error or $stop";

struct Test {
  enum class Role : std::uint64_t {  // NOLINT(performance-enum-size): padding would bring the node's bytes.
    kNone,                           // The job has no list.
    kList,                           // The root, which has nothing to do but fork the tests.
    kBoot,                           // The root, which first runs what they share.
    kTest,
  };

  Role role = Role::kNone;
  std::uint64_t seed = 0;
  std::uint64_t max_ticks = kNoLimit;
  std::uint64_t max_time = kNoLimit;
  std::uint64_t branch_time = kNoLimit;  // A kBoot's, unless it goes on until tine_branch().
  std::uint64_t has_timeout = 0;
  std::uint64_t has_other_seeds = 0;  // Before rules 15, only after a shared boot.
};

// A task that has a timeout counts slices of its work here, and calls kTimedOut when `slices` comes to `stop_at`. So it
// need not ask. The node may set `stop_at` at any moment: nothing but that comparison may read it, and it is 0 in every
// snapshot. See journal/timeouts.md.
struct TimeoutCounter {
  std::uint64_t slices;
  std::uint64_t stop_at;
};
inline constexpr Address kTimeoutCounter = kHeap.end - kTiB;
inline constexpr std::uint64_t kTimeoutSlice = kWorkPerTick << 13;

}  // namespace tine::abi
