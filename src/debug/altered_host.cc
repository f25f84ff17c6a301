#include "debug/altered_host.h"

#include "task/attempt_blobs.h"
#include "workspace/workspace.h"

namespace tine {
namespace {

// A waveform's writer may ask for the date. Only a task with no readings of its own can be given one: in any other it
// would take the program's, and move all the later ones up.
class AlteredLog final : public TaskLog {
 public:
  AlteredLog(TaskLog& recorded, std::optional<std::chrono::nanoseconds> spare_time, std::function<bool()> is_altered)
      : recorded_(recorded), spare_time_(spare_time), is_altered_(std::move(is_altered)) {}

  Result<std::chrono::nanoseconds> Now() override {
    if (!is_altered_()) return recorded_.Now();
    if (spare_time_) return *spare_time_;
    if (const auto now = recorded_.Now()) return now;
    return Fail(ErrorKind::kAbort, "since gdb changed it, the task reads the clock where it did not in the run");
  }
  Result<std::optional<Bytes>> ReadLive(const std::string& name, std::uint64_t offset, std::uint64_t size) override {
    return recorded_.ReadLive(name, offset, size);
  }
  Result<Bytes> ReadStdin(std::uint64_t size) override { return recorded_.ReadStdin(size); }
  Result<> Commit() override { return {}; }

 private:
  TaskLog& recorded_;
  const std::optional<std::chrono::nanoseconds> spare_time_;
  const std::function<bool()> is_altered_;
};

std::optional<std::chrono::nanoseconds> SpareTime(const PastRun& past, const TaskId& task) {
  if (past.ReadsClock(task)) return std::nullopt;
  return past.saved().manifest().spec.submit_time;
}

}  // namespace

AlteredHost::AlteredHost(PastRun& past, TaskId task, std::stop_token stop, Callbacks callbacks)
    : past_(past),
      task_(std::move(task)),
      stop_(std::move(stop)),
      callbacks_(std::move(callbacks)),
      recorded_(past.HostFor(task_, stop_, callbacks_.on_event)),
      log_(std::make_unique<AlteredLog>(recorded_->log(), SpareTime(past, task_), callbacks_.is_altered)) {}

Result<> AlteredHost::Fork(std::shared_ptr<const ForkSpec> fork) {
  if (!callbacks_.is_altered() || (!own_ && TRY(FitsRecord(*fork)))) return recorded_->Fork(std::move(fork));
  if (!own_) {
    callbacks_.on_notice(
        "the task has not allocated or forked as it did in the run, so from here its children run anew");
    own_ = past_.HostApartFor(task_, stop_);
  }
  own_forks_.insert(fork->first_child);
  return own_->Fork(std::move(fork));
}

// The first attempt to make a fork or a grant decides it for all, so an untouched one goes first.
Result<> AlteredHost::Grant(std::uint32_t first_child, std::uint32_t index, Range grant) {
  if (callbacks_.is_altered() && !own_forks_.contains(first_child)) {
    std::ignore = past_.AwaitJoinOf(task_.Child(TaskId::FirstTryOf(first_child + index)));
  }
  return HostOf(first_child).Grant(first_child, index, grant);
}

Result<bool> AlteredHost::FitsRecord(const ForkSpec& fork) {
  const Result<TaskSpec> original = past_.Reach(fork.ChildId(0));
  if (!original) return false;
  return TRY(HeapHistoryIn(original->fork->snapshot)) == TRY(HeapHistoryIn(fork.snapshot));
}

Result<Bytes> AlteredHost::HeapHistoryIn(const Ref& snapshot) {
  const auto& symbols = past_.context().program->elf().symbols;
  const auto history = std::ranges::find(symbols, abi::kHeapHistorySymbol, &ElfFile::Symbol::name);
  if (history == symbols.end()) return Encode(snapshot.hash);  // Without symbols, any difference may matter.
  AttemptBlobs blobs(past_.context().cache);
  blobs.Begin(task_, *recorded_);
  SnapshotTrees trees(blobs);
  const Range range = {history->address, history->address + sizeof(std::uint64_t)};
  const auto block = std::make_unique<Block>();
  TRY(Workspace(trees, blobs, snapshot).Read(range.first_block(), *block));
  const auto [begin, end] = range.OffsetsIn(range.first_block());
  return ToBytes(ByteView(*block).subspan(begin, end - begin));
}

}  // namespace tine
