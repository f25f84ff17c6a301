// Where a task that writes much leaves its text, and its changes to files, in place of a call for each.
//
// Once the task has called kOpenOutbox, the node empties it before it serves any call, and when the task crashes. So
// whatever asks the node about a file finds every write there, and the runtime has nothing to flush. A child starts
// with it closed and empty. See journal/outbox.md.
#pragma once

#include <cstdint>

#include "abi/tests.h"

namespace tine::abi {

// Followed by `name_bytes` of a FileAccess::name, then by `data_bytes`. It is not aligned.
struct [[gnu::packed]] OutboxRecord {
  enum class Kind : std::uint16_t { kText, kWrite, kWriteOrAppend, kResize };  // NOLINT(performance-enum-size)

  std::uint64_t place;  // A Stream, or FileAccess::offset.
  std::uint32_t data_bytes;
  std::uint16_t name_bytes;
  Kind kind;
};

// The node may look at any moment. `size` grows last, so the last record may claim more data than there is yet.
struct Outbox {
  std::uint32_t size;
  std::uint32_t last_record;  // Its offset, unless `size` is 0. Only the runtime uses it.
  char records[4 * kBlockBytes - 8];
};

// It is never merged, and no stray pointer is likely to lead there.
inline constexpr Address kOutbox = kTimeoutCounter + kMiB;

}  // namespace tine::abi
