#pragma once

#include <functional>
#include <map>
#include <optional>

#include "data/store/cache.h"
#include "data/workspace/own_write.h"
#include "execute/sandbox/sandbox.h"
#include "execute/task/evicted_marks.h"

namespace tine {

// Blocks that a sandbox can write by the kernel's copy-on-write, for tasks that write a little in many places. Such a
// block costs next to nothing until it is written, and then costs by the page. But the node cannot see those pages: it
// asks the kernel which there are, and has the monitor copy them out. See journal/sparse-writes.md.
//
// A *span* is any number of such blocks that start as zeros, terabytes perhaps. It costs nothing for each of them.
// See journal/sparse-memories.md.
class PrivateBlocks {
 public:
  // They are best added a group at a time.
  static constexpr std::uint32_t kGroupBlocks = 32;

  // Is given a block that has changes: its baseline, and the lines that differ from that or are marked, in order.
  using Visitor = std::function<Result<>(BlockIndex, const Block&, std::span<const WrittenLine>)>;

  // For Sandbox::Start.
  static std::uint64_t MostMappedBytes(const MemoryBudget& budget);

  // `own_bytes` is its slot's share. For more than that, the node must have plenty.
  PrivateBlocks(Sandbox& sandbox, MemoryBudget& budget, std::uint64_t own_bytes);

  bool empty() const { return groups_.empty() && spans_.empty(); }
  bool Contains(BlockIndex block) const;
  bool has_groups() const { return !groups_.empty(); }
  std::uint64_t bytes() const;
  bool is_beyond_own() const { return bytes() > own_bytes_; }
  // At least as many as they take in the sandbox.
  std::size_t mappings() const { return mappings_ + 2 * (spans_.iterative_size() + joined_spans_); }

  // Whether there is the memory for one more.
  bool may_grow() const;
  // Maps a block with no marks, which starts as that frame. An empty Frame stands for zeros.
  void Add(BlockIndex block, Frame baseline);
  // Likewise.
  bool MayAddSpan();
  void AddSpan(Range blocks);
  void Narrow(Gap& gap) const;
  // After a TimerExpired. Returns whether they may stay.
  Result<bool> Measure();
  // How many pages have been copied in each group.
  bool HasGrownSinceCount() const;
  bool MayBeDense() const;
  Result<std::map<BlockIndex, std::uint32_t>> CountCopies(Range range = {0, abi::kMemoryLimit});
  Result<> CountAgainLater();

  // Each visits the blocks that have changes, in order. The first leaves them as they are. The second puts every block
  // back to its baseline, and keeps the pages that were written, since the next sibling tends to write the same ones.
  Result<> Look(Range range, const Visitor& visit, EvictedMarks* kept = nullptr);
  // It puts back a group or span that `is_dropped` without a look. See journal/undoing-tests.md.
  Result<> LookAndUndo(const Visitor& visit, const std::function<bool(Range)>& is_dropped);
  // Their changes and marks are lost.
  void Remove(Range range);
  // The same for blocks whose baseline becomes zeros, so that spans can stay.
  void Zero(Range range);
  void Clear() { Remove({0, abi::kMemoryLimit}); }

 private:
  struct Group {
    std::uint32_t mapped = 0;  // A bit for each block.
    std::uint32_t mappings = 0;
    std::uint32_t idle_looks = 0;
    std::uint32_t watched = 0;  // Those in which each page that the kernel calls unwritten is as in the baseline.
    std::array<Frame, kGroupBlocks> baselines;  // Empty: zeros.
  };

  // A page that may have been written.
  struct Copy {
    Address page = 0;
    Group* group = nullptr;  // Null in a span.

    const Frame& baseline() const;
  };

  // Its spans and whole groups, cut to `range`.
  Intervals MappedIn(Range range) const;
  Result<std::vector<Copy>> FindCopies(const Intervals& ranges);
  Result<> CopyToTray(std::span<const Copy> copies);
  // Appends the written lines of the page at that place in the tray. Returns whether it has any.
  bool Compare(const Copy& copy, std::size_t place, bool undo, std::vector<WrittenLine>& lines);
  Result<> Scan(const Intervals& ranges, bool undo, const Visitor& visit, EvictedMarks* kept = nullptr);
  // Each is for whole groups. The second keeps the copies, which saves the next task making them.
  void DropCopies(std::span<const BlockIndex> groups);
  Result<> PutBackWritten(std::span<const BlockIndex> groups);
  bool MayKeepDroppedCopies();
  void UndoSpans(bool are_dropped);
  void RemoveSpans(Range range);
  void KeepWildStores(Address page, std::size_t place, EvictedMarks& kept) const;
  void AddMappings(Group& group, std::int32_t count);
  void Recharge();

  Sandbox& sandbox_;
  MemoryBudget& budget_;
  const std::uint64_t own_bytes_;
  std::map<BlockIndex, Group> groups_;  // By first block. None is empty.
  Intervals spans_;
  std::uint32_t tasks_with_spans_ = 0;
  std::size_t joined_spans_ = 0;  // The kernel may keep these apart.
  std::uint64_t blocks_ = 0;      // Of the groups, as are these.
  std::size_t mappings_ = 0;
  std::uint64_t resident_bytes_ = 0;    // When last measured.
  std::uint64_t page_table_bytes_ = 0;  // Likewise, if there are spans.
  std::uint64_t counted_bytes_ = 0;     // What was resident after the last count.
  bool kept_too_many_ = false;          // Tasks write ever other pages.
  bool timer_runs_ = false;
  ledger::Charge charge_{ledger::Tag::kNobody};
};

}  // namespace tine
