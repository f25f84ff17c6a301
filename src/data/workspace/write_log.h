#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "data/workspace/edit.h"
#include "data/workspace/section.h"

namespace tine {

enum class Moment : std::uint64_t {};  // Orders the forks and writes of one task.

// Who wrote which bytes, and when. Asking about bytes that nobody wrote costs the same however long the log is, and a
// run of whole blocks costs as little as one.
class WriteLog {
 public:
  struct Stamp {
    Moment moment{};
    TaskId author;
  };

  // Moments must not go backwards.
  void Add(BlockIndex block, const Mask& mask, const Stamp& stamp);
  // For all of the blocks from `begin` up to `end`.
  void AddWhole(BlockIndex begin, BlockIndex end, const Stamp& stamp);
  void ForgetBefore(Moment moment);

  // The bytes of `mask` that were written after `since`; null if there are none.
  std::unique_ptr<Bitmap> Overlap(BlockIndex block, const Mask& mask, Moment since) const;
  // Whether any of those blocks was written after `since`.
  bool Touches(BlockIndex begin, BlockIndex end, Moment since) const;
  const Stamp* LastWrite(Address address, Moment since) const;
  // At least the blocks of that section that were written after `since`.
  Blocks BlocksWritten(SectionIndex section, Moment since) const;

  // No section from `section` up to the result has a write.
  SectionIndex NextSection(SectionIndex section) const;

 private:
  struct Write {
    Stamp stamp;
    Mask mask;
  };
  struct BlockLog {
    std::vector<Write> writes;
    std::unique_ptr<Bitmap> all;  // At least their union. Made once there are many.
  };
  struct Run {
    BlockIndex end{};
    Stamp stamp;
  };

  // Leaves out the writes whose bytes have all been written again. No answer depends on those.
  static void Compact(BlockLog& log);
  const Stamp* LastWhole(BlockIndex block, Moment since) const;

  std::map<BlockIndex, Run> runs_;         // The last write to all of each block, by the run's first block.
  std::map<BlockIndex, BlockLog> blocks_;  // The writes to parts of each block since then.
};

}  // namespace tine
