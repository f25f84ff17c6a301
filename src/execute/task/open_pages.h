#pragma once

#include "data/workspace/bitmap.h"

namespace tine {

// Which pages of a writable block the sandbox can really write. Only those need to be looked at for changes, and a
// block that serves task after task is mostly written in the same two or three. So now and then the rest are closed,
// until a fault opens them again. See journal/paging.md.
class OpenPages {
 public:
  Pages all() const { return open_; }

  // The block has been looked at, and these had changed.
  void OnLook(Pages changed);
  // Closes and returns those that have not been written for a while.
  Pages CloseUnused();
  // For a block that has just been mapped only to be read.
  void CloseAll() { open_ = 0; }
  // For a caller that has its own rule.
  void Set(Pages open) { open_ = open; }
  // These are about to be written. Returns those to open for it, which may be more.
  Pages Open(Pages wanted);

 private:
  // Closing pages costs as much as several looks at all of them, and keeps the slot from being parked.
  static constexpr std::uint32_t kShortestPeriodLooks = 16;

  Pages open_ = kAllPages;
  Pages used_ = 0;  // In this period.
  std::uint32_t openings_ = 0;
  std::uint32_t looks_ = 0;
  std::uint32_t period_looks_ = kShortestPeriodLooks;
};

}  // namespace tine
