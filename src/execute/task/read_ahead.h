#pragma once

#include <optional>
#include <utility>
#include <vector>

#include "data/workspace/range.h"

namespace tine {

// Follows a task's scans through its memory, to say which blocks are worth fetching before it gets to them.
//
// Scans tend to be like the last few. So it asks for as much as half of those went on to read from there, all at once.
// With too few to go by, it looks ahead by about a quarter of what a scan has covered. So a short scan fetches little
// that it will not read, and a long one keeps enough on its way to fill a link. One that outlasts them all starts
// afresh.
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
  Blocks OnFault(BlockIndex block, std::uint32_t run);
  // The task must wait for `block`, and has neither neighbour. If such misses have lately begun scans, so does this.
  Blocks OnLoneMiss(BlockIndex block);
  // What was asked for may no longer be what the blocks hold.
  void Forget() { scans_.clear(); }

 private:
  struct Scan {
    BlockIndex begin;
    BlockIndex last_fault;
    BlockIndex asked_end;
  };

  Scan& ScanAt(BlockIndex block, std::uint32_t run);
  Blocks LookAhead(Scan& scan, BlockIndex block);
  void NoteLength(std::uint32_t length);

  std::uint32_t most_blocks_;
  std::optional<std::uint32_t> most_blocks_alone_;
  std::vector<std::uint32_t> lengths_;  // Of the last few scans, oldest first.
  BlockIndex lone_miss_{};
  std::uint8_t began_scans_ = 0;  // A bit for each of the last lone misses.
  std::vector<Scan> scans_;       // The one that was followed last is first.
};

}  // namespace tine
