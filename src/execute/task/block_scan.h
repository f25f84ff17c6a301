// The one pass over a writable block that finds what a task has written there. See journal/bulk-data.md.
#pragma once

#include <functional>

#include "data/workspace/own_write.h"

namespace tine {

struct BlockToScan {
  const Block& contents;
  const Block& baseline;
  Block& marks;
  Pages pages = kAllPages;  // The others are not looked at.
};

// Is given the offset and the bytes of some whole lines of marks, among which is one that is neither 0 nor 0xff.
using WildStoreSink = std::function<void(std::uint32_t, ByteView)>;

// Replaces `changes`, clears the marks, and returns the pages that were written. `on_wild_store` may be empty.
Pages ScanBlock(const BlockToScan& block, BlockChanges& changes, const WildStoreSink& on_wild_store);

}  // namespace tine
