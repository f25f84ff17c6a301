#pragma once

#include <vector>

#include "data/workspace/free_log.h"
#include "execute/task/inline_window.h"

namespace tine {

// A line that a task hands to its parent.
struct ResultLine {
  BlockIndex block{};
  WrittenLine line;
};

// Every line that the tasks in one sandbox have written or merged, with what it held before. A fork is a position in
// it. A child's lines follow its parent's, and are taken out again when it ends.
class UndoLog {
 public:
  using Position = std::size_t;

  explicit UndoLog(InlineWindow& window) : window_(window) {}

  Position end() const { return entries_.size(); }
  // Nothing but InlineWindow::Undo may then follow.
  bool is_full() const { return entries_.size() > kMostEntries; }

  // Logs what the task has written since the last call. The sum is of its bytes in `wanted`, or without that of all.
  DigestSum TakeWrites(const RangeSet* wanted = nullptr);
  // Has `change(address, bytes)` alter each line's part of a range, and logs all of it as stored. False if there is no
  // room.
  Result<bool> Store(Range range, const std::function<void(Address, MutableByteView)>& change);
  // Whether a child that was merged since then wrote any of these.
  bool HasMerged(const RangeSet& places, Position since) const;
  // Memory becomes as it was at `fork`, and then, once the log ends where it did, as it was before.
  void RollBack(Position fork);
  void RollForward(Position fork);
  // Undoes and forgets all from `begin` on. Returns what that had written in `keep`, by the contract's rules.
  std::vector<ResultLine> Unwind(Position begin, const RangeSet& keep);
  // Sets the marks of all that was stored.
  void MarkAll();

  // Merges the children of one call that joins.
  class Merger {
   public:
    // `frees` are the parent's since the fork, its children's included.
    Merger(UndoLog& log, Position fork, std::span<const Freed> frees);
    ~Merger();
    Merger(const Merger&) = delete;
    Merger& operator=(const Merger&) = delete;

    // False, perhaps part of the way through, if the join might conflict or there is no room.
    Result<bool> Merge(std::span<const ResultLine> lines, std::span<const Freed> frees);

   private:
    struct Written {
      InlineWindow::Mirror* mirror;
      std::uint32_t offset;
      std::uint64_t mask;
    };
    std::uint64_t& WrittenIn(InlineWindow::Mirror& mirror, std::uint32_t offset);

    UndoLog& log_;
    std::vector<Written> written_;  // By tag, less one.
    FreeLog freed_;
    bool has_frees_ = false;
  };

 private:
  static constexpr std::size_t kMostEntries = 1 << 14;

  struct Entry {
    InlineWindow::Mirror* mirror;
    WrittenLine line;  // Its bytes are whichever version is not in memory.
  };

  void Push(InlineWindow::Mirror& mirror, const WrittenLine& line, const Block& before);
  static void Swap(Entry& entry);

  InlineWindow& window_;
  std::vector<Entry> entries_;
  std::vector<Position> merged_;  // Of those that are a child's, in order.
};

}  // namespace tine
