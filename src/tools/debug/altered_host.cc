#include "tools/debug/altered_host.h"

#include <cstring>
#include <thread>

#include "base/wakeup.h"
#include "data/workspace/workspace.h"
#include "execute/task/attempt_blobs.h"
#include "tools/replay/altered_log.h"

namespace tine {
namespace {

// For an untouched attempt to come to a child. Unless the record has joined that, the attempt may hang first.
class Patience {
 public:
  Patience(const SavedRun& saved, const TaskId& child, const std::stop_token& stop)
      : link_(stop, [this] { over_.request_stop(); }) {
    if (saved.StepOf(child)) return;
    timer_ = std::jthread([this](const std::stop_token& done) {
      if (Sleep(std::chrono::seconds(10), done)) over_.request_stop();
    });
  }
  std::stop_token token() const { return over_.get_token(); }

 private:
  std::stop_source over_;
  std::stop_callback<std::function<void()>> link_;
  std::jthread timer_;
};

}  // namespace

AlteredHost::AlteredHost(PastRun& past, TaskId task, std::stop_token stop, Callbacks callbacks)
    : past_(past),
      task_(std::move(task)),
      stop_(std::move(stop)),
      callbacks_(std::move(callbacks)),
      recorded_(past.HostFor(task_, stop_, callbacks_.on_event)),
      log_(AlteredLog(task_, past.saved(), past.log(), callbacks_.is_altered)) {}

Result<> AlteredHost::Fork(std::shared_ptr<const ForkSpec> fork) {
  if (!callbacks_.is_altered()) return recorded_->Fork(std::move(fork));
  if (!own_ && TRY(FitsRecord(*fork))) {
    if (!std::exchange(has_used_record_, true))
      callbacks_.on_notice("the task's children do what they did in the run, and do not see what gdb has changed");
    return recorded_->Fork(std::move(fork));
  }
  if (!own_) {
    callbacks_.on_notice(
        "the task has not allocated or forked as it is known to have in the run, so from here its children run anew");
    own_ = past_.HostApartFor(task_, stop_);
  }
  own_forks_.insert(fork->first_child);
  return own_->Fork(std::move(fork));
}

// The first attempt to make a fork or a grant decides it for all, so an untouched one goes first.
Result<> AlteredHost::Grant(std::uint32_t first_child, std::uint32_t index, Range grant) {
  const TaskId child = task_.Child(TaskId::FirstTryOf(first_child + index));
  if (callbacks_.is_altered() && !own_forks_.contains(first_child)) {
    std::ignore = past_.AwaitJoinOf(child, Patience(past_.saved(), child, stop_).token());
  }
  return HostOf(first_child).Grant(first_child, index, grant);
}

Result<bool> AlteredHost::FitsRecord(const ForkSpec& fork) {
  const TaskId first = task_.Child(TaskId::FirstTryOf(fork.first_child));
  const Result<TaskSpec> original = past_.Reach(fork.ChildId(0), Patience(past_.saved(), first, stop_).token());
  if (!original) return false;
  const Ref& recorded = original->fork->snapshot;
  const auto& symbols = past_.context().program->elf().symbols;
  const auto symbol = std::ranges::find(symbols, abi::kHeapHistorySymbol, &ElfFile::Symbol::name);
  if (symbol == symbols.end()) return recorded.hash == fork.snapshot.hash;  // Then any difference may matter.
  const Range history = {symbol->address, symbol->address + sizeof(std::uint64_t)};
  return TRY(WordsIn(recorded, history)) == TRY(WordsIn(fork.snapshot, history)) &&
         TRY(HaveSameCallers(recorded, fork.snapshot));
}

// A stale word that looks like a return address only makes children run anew.
Result<bool> AlteredHost::HaveSameCallers(const Ref& recorded, const Ref& own) {
  const abi::Range stack = abi::StackAt(task_.depth(), abi::kMostStackBytes);
  const Range live = {callbacks_.stack_in_use() / sizeof(std::uint64_t) * sizeof(std::uint64_t), stack.end};
  if (!stack.Contains(live.begin)) return true;
  const Program& program = *past_.context().program;
  const auto agree = [&](Address one, Address other) {
    return one == other || !program.IsCode(one) || !program.IsCode(other);
  };
  const std::vector<std::uint64_t> words = TRY(WordsIn(recorded, live));
  return std::ranges::equal(words, TRY(WordsIn(own, live)), agree);
}

Result<std::vector<std::uint64_t>> AlteredHost::WordsIn(const Ref& snapshot, Range range) {
  AttemptBlobs blobs(past_.context().cache);
  blobs.Begin(task_, *recorded_);
  SnapshotTrees trees(blobs);
  const Workspace workspace(trees, blobs, snapshot);
  const auto contents = std::make_unique<Block>();
  std::vector<std::uint64_t> words;
  for (BlockIndex block = range.first_block(); block < range.end_block(); ++block) {
    TRY(workspace.Read(block, *contents));
    const auto [begin, end] = range.OffsetsIn(block);
    for (std::size_t at = begin; at < end; at += sizeof(std::uint64_t)) {
      std::memcpy(&words.emplace_back(), contents->data() + at, sizeof(std::uint64_t));
    }
  }
  return words;
}

}  // namespace tine
