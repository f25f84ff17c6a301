#pragma once

#include <optional>
#include <utility>
#include <vector>

#include "data/workspace/range.h"

namespace tine {

// Follows a task's scans through its memory, to say which blocks are worth fetching before it gets to them.
//
// It looks ahead by about a quarter of what a scan has covered. So a short scan fetches little that it will not read,
// and a long one keeps enough on its way to fill a link. Siblings' scans tend to be alike, so it does not look
// beyond the length of the scan before; one that gets there starts afresh. After two of the same length, it asks for
// that much at once.
class ReadAhead {
 public:
  struct Blocks {
    BlockIndex begin;
    BlockIndex end;
    bool operator==(const Blocks&) const = default;

    std::uint32_t size() const { return std::to_underlying(end) - std::to_underlying(begin); }
    bool Contains(BlockIndex block) const { return begin <= block && block < end; }
  };

  explicit ReadAhead(std::uint32_t most_blocks) : most_blocks_(most_blocks) {}

  // For a task that has the links to itself, and nobody to work while it waits: it looks as far ahead as it has come.
  void SetAlone(std::optional<std::uint32_t> most_blocks) { most_blocks_alone_ = most_blocks; }

  // The task has faulted on `block`, and has the `run` blocks just below it. Returns those to ask for, each only once.
  // If the scan's `last` block is known, it looks as far ahead as it may at once, and no further than that.
  Blocks OnFault(BlockIndex block, std::uint32_t run, std::optional<BlockIndex> last = std::nullopt);
  // What was asked for may no longer be what the blocks hold.
  void Forget() { scans_.clear(); }

 private:
  struct Scan {
    BlockIndex begin;
    BlockIndex likely_end;
    BlockIndex last_fault;
    BlockIndex asked_end;
    bool is_regular;
  };

  Scan& ScanAt(BlockIndex block, std::uint32_t run);

  std::uint32_t most_blocks_;
  std::optional<std::uint32_t> most_blocks_alone_;
  std::uint32_t earlier_length_ = 0;
  std::vector<Scan> scans_;  // The one that was followed last is first.
};

}  // namespace tine
