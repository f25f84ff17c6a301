// Where a scan will end is usually in the processor's registers as it begins: a loop holds its bound, or a count of
// what is left. This learns which ones, for each instruction that faults, from the scans that have ended. So a task can
// ask for the whole of a stretch at its first miss, and for nothing beyond. See journal/whole-stretches.md.
#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "base/mutex.h"
#include "data/workspace/range.h"

namespace tine {

// A fault of the program's own. A sandbox may have put anything in it.
struct Touch {
  using Site = std::pair<Address, bool>;  // The instruction, and whether it writes.

  Site site;
  Address address = 0;
  std::array<std::uint64_t, 16> registers{};
};

// What the tasks of one run have shown on this node. Thread-safe.
class LoopEnds {
 public:
  // How a scan went on from a touch. Its last block is between these two, which are both on one side of the touch.
  struct Outcome {
    BlockIndex last_fault;
    BlockIndex last_mapped;
  };

  // The last block of the scan, if the same registers have told that for the last few from this instruction.
  std::optional<BlockIndex> Predict(const Touch& touch) const;
  void Learn(const Touch& touch, const Outcome& outcome);

 private:
  struct Record {
    std::vector<std::uint8_t> streaks;  // For each formula, how many scans in a row it has got right.
    std::size_t best = 0;
    std::int64_t longest_blocks = 0;
  };

  mutable Mutex mutex_;
  std::map<Touch::Site, Record> records_ GUARDED_BY(mutex_);
};

// Follows the scans of one task at a time, for LoopEnds.
class LoopWatch {
 public:
  LoopWatch(LoopEnds& ends, std::function<bool(BlockIndex)> is_mapped)
      : ends_(ends), is_mapped_(std::move(is_mapped)) {}

  // Before the block is mapped. Returns the last block of the scan that the touch is part of, if that is known.
  std::optional<BlockIndex> OnFault(const Touch& touch, bool is_miss);
  // The task has ended, or its window is about to change.
  void EndScans();

 private:
  struct Scan {
    Touch first;
    BlockIndex last_fault;
    std::optional<BlockIndex> predicted;
  };

  bool Continues(const Scan& scan, BlockIndex block) const;
  void End(const Scan& scan);

  LoopEnds& ends_;
  const std::function<bool(BlockIndex)> is_mapped_;
  std::vector<Scan> scans_;  // Oldest first. No two began at the same instruction.
};

}  // namespace tine
