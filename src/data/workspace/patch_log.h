#pragma once

#include <ranges>

#include "data/workspace/byte_set.h"
#include "data/workspace/write_log.h"

namespace tine {

// As WriteLog, for the patches that a task has merged. It can be asked only about the time since an open fork.
class PatchLog {
 public:
  // `latest_fork` is the last of those that are open.
  void Add(Moment latest_fork, const Patch& patch, const WriteLog::Stamp& stamp);
  // `before` is the open fork before that one, if there is any.
  void CloseFork(Moment fork, std::optional<Moment> before);

  // Whether it has anything in the section.
  bool Touches(SectionIndex section, Moment fork) const;
  // The first from `section` on that it touches.
  SectionIndex NextSection(SectionIndex section, Moment fork) const;
  // Exact, and quick.
  bool Overlaps(const PatchPart& part, Moment fork) const;
  // These two look at every patch once they have found an overlap, which ends the task.
  std::unique_ptr<Bitmap> Overlap(BlockIndex block, const Mask& mask, Moment fork) const;
  const WriteLog::Stamp* LastWrite(Address address, Moment fork) const;

 private:
  struct Write {
    WriteLog::Stamp stamp;
    Patch patch;
  };
  // What was merged after one open fork, and before the next.
  struct Interval {
    std::vector<Write> writes;
    ByteSet all;
    std::size_t compacted_size = 0;

    void Add(Write write);
    // Leaves out the writes whose bytes have all been written again. No answer depends on those.
    void Compact();
  };

  auto Since(Moment fork) const {
    return std::ranges::subrange(intervals_.lower_bound(fork), intervals_.end()) | std::views::values;
  }

  std::map<Moment, Interval> intervals_;  // By the fork that each follows.
};

}  // namespace tine
