// The parent's side of fork and join.
#include "tine/detail/children.h"

#include <sys/single_threaded.h>

#include <algorithm>
#include <array>
#include <optional>

#include "tine/tine.h"
#include "toolchain/guest/borrowed_objects.h"
#include "toolchain/guest/buffered_writers.h"
#include "toolchain/guest/conflicts.h"
#include "toolchain/guest/exit.h"
#include "toolchain/guest/freed_places.h"
#include "toolchain/guest/gate.h"
#include "toolchain/guest/linux/copy_on_write.h"
#include "toolchain/guest/linux/descriptors.h"
#include "toolchain/guest/linux/protections.h"
#include "toolchain/guest/linux/signals.h"
#include "toolchain/guest/linux/stored_files.h"
#include "toolchain/guest/linux/system_call.h"
#include "toolchain/guest/locales.h"
#include "toolchain/guest/numbers.h"
#include "toolchain/guest/options.h"
#include "toolchain/guest/skip/skipping.h"
#include "toolchain/guest/stream_indices.h"
#include "toolchain/guest/task.h"
#include "toolchain/guest/tests.h"
#include "toolchain/guest/timeout.h"
#include "toolchain/guest/will.h"

namespace tine::guest {
namespace {

using abi::JoinReport;
using abi::kWantsIndices;

// Each that allocates makes a call for it, and has a will. The parent of more opens their slices for them.
constexpr std::uint64_t kMostChildrenThatOpenHeap = 1024;

void DestroyClosure(const detail::Body& body) {
  if (body.destroy != nullptr) body.destroy(body.closure);
}

struct CheckedOptions {
  PrivateVector<abi::Reducer> reducers;
  Hints hints;
  PrivateVector<detail::Bytes> containers;
};

CheckedOptions CheckOptions(std::size_t count, const detail::Body& body, const ForkOptions& options) try {
  if (!options.keep.all && body.returns == detail::Returns::kHeapObject) {
    throw std::invalid_argument("tine: a child forked with only(...) must return a trivially copyable value");
  }
  return {CheckedReducers(options.reduce), AskForHints(count, options), NamedContainers(options)};
} catch (...) {
  DestroyClosure(body);
  throw;
}

// A cap of 0 is none.
std::int64_t CapOr(std::uint64_t cap, std::int64_t otherwise, std::int64_t most) {
  return cap == 0 ? otherwise : std::cmp_less(cap, most) ? static_cast<std::int64_t>(cap) : most;
}

void StartChildren(std::uint64_t count, const detail::Body& body, const ForkOptions& options,
                   const CheckedOptions& checked) {
  const auto& [reducers, hints, containers] = checked;
  if (ThisTest().role == abi::Test::Role::kBoot) {
    FailTask("tine::fork was called before branch_at; fork only after the tests have begun");
  }
  if (DepthInRun() + 1 >= abi::kMaxDepth) {
    FailTask("forks are nested more than " + NumberText(abi::kMaxDepth - 1) + " deep");
  }
  // As at a first thread. Or shared_ptr would count with plain stores, which conflict. Testing first saves a fault.
  if (__libc_single_threaded != 0) __libc_single_threaded = 0;
  if (task.children_forked == 0 && !task.is_root()) UseFreshPrivateMemory();
  const std::uint64_t first_child = std::exchange(task.children_forked, task.children_forked + count);
  Fork planned = {.first_child = first_child,
                  .count = count,
                  .above = task.origin,
                  .body = body,
                  .keep = Ranges(PrivateMemory()),
                  .named_places = NamedPlaces(options),
                  .true_bools = BoolsThatStartTrue(options.reduce),
                  .keeps_heap = options.keep.all,
                  .heap_budget_bytes = CapOr(options.heap_bytes, task.heap.budget_bytes(), task.heap.budget_bytes()),
                  .tick_cap = CapOr(options.max_ticks, task.tick_cap, kNoTickCap),
                  .floating_point = FloatingPointState::Now(),
                  // An assignment leaves a vector in its own memory, which by default is the program's heap.
                  .loan = {.runs = std::pmr::vector<Loan::Run>(PrivateMemory()), .grants = Ranges(PrivateMemory())}};
  planned.containers = containers;
  const Ranges watched = ChooseWhatIsKept(options, planned);  // It may allocate, so before any addresses are lent.
  planned.loan = task.heap.space().BeginFork(options.keep.all ? count : 0);
  if (count > kMostChildrenThatOpenHeap) {
    for (const Loan::Run& run : planned.loan.runs) OpenHeapAround(run.slices);
  }
  for (const abi::Reducer& reducer : reducers) planned.reduced_places.push_back(reducer.place.begin);
  WatchReducedPlaces(planned);
  CopyAllOpenForWriting();
  HoldStandardFiles(first_child);
  const Fork& fork = task.forks->emplace(first_child, std::move(planned)).first->second;
  UpdateMarkedPlaces();
  const std::uint64_t own_cap = task.tick_cap == kNoTickCap ? 0 : task.tick_cap;
  SendFrees();
  ListUnusedHeap();
  const abi::Fork call = {first_child, count, AddressOf(&fork), ArrayOf(watched), ArrayOf(reducers), own_cap};
  if (options.name || options.cost) {
    CallNode(Call::kForkWithHints, abi::ForkWithHints{call, ArrayOf(hints.names), ArrayOf(hints.costs)});
  } else {
    CallNode(Call::kFork, call);
  }
  WakeAllLogic();
}

void Retire(Fork& fork) {
  const detail::Body body = fork.body;
  const ForkNumber number = fork.loan.fork;
  UnwatchReducedPlaces(fork);
  ReleaseStandardFiles(fork.first_child);
  task.forks->erase(std::uint64_t{fork.first_child});
  UpdateMarkedPlaces();
  task.heap.space().EndFork(number);
  DestroyClosure(body);
}

// Null if all its children have been joined.
Fork* FindFork(std::uint64_t first_child) {
  const auto fork = task.forks->find(first_child);
  return fork == task.forks->end() ? nullptr : &fork->second;
}

// The same, with the streams flushed. That calls the program, which may fork and join.
Fork* FindForkToJoin(std::uint64_t first_child) {
  if (FindFork(first_child) != nullptr) FlushWriters();
  return FindFork(first_child);
}

struct Report {
  std::uint64_t index;
  JoinReport::Kind kind;
  std::span<const char> bytes;
};

PrivateVector<Report> SplitReports(std::span<const char> answer) {
  PrivateVector<Report> reports;
  while (!answer.empty()) {
    const auto& header = *reinterpret_cast<const JoinReport*>(answer.data());
    reports.push_back({header.index, header.kind, answer.subspan(sizeof(header), header.size)});
    answer = answer.subspan(sizeof(header) + RoundUp(header.size, 8));
  }
  return reports;
}

void AddFailure(std::vector<TaskFailed>& failures, const Fork& fork, const Report& report) {
  const UncappedHeap uncapped;
  const PrivateString name = TaskName() + "." + NumberText(fork.first_child + report.index);
  failures.emplace_back(std::string(report.bytes.begin(), report.bytes.end()), std::string(name), report.index);
}

PrivateVector<char> CallJoin(abi::Join join) {
  std::array<char, 1024> room;
  join.room = ArrayOf(room);
  SendFrees();
  ForgetStoredFiles();
  const std::uint64_t size_bytes = CallNode(Call::kJoin, join);
  WakeAllLogic();
  if (size_bytes > room.size()) return TakeAnswer(size_bytes);
  return PrivateVector<char>(room.begin(), room.begin() + size_bytes);
}

Range GrantIndices(std::uint64_t wanted) {
  if (wanted < abi::kWantsFacet) return TakeStreamIndices(wanted);
  const std::uint64_t index = IndexOfFacet(wanted - abi::kWantsFacet);
  return {index, index + 1};
}

// Returns how many bytes of heap those children brought.
std::int64_t MergeUpTo(Fork& fork, std::uint64_t end, std::span<std::byte> value, std::vector<TaskFailed>& failures) {
  CheckReducedPlacesExist(fork);
  const HeldSignals held;
  const FileEnds ends = BeforeJoiningText(fork.first_child);
  const BorrowedObjects borrowed;
  AddressSpace& space = task.heap.space();
  std::optional<Range> grant;
  std::int64_t gained_bytes = 0;
  while (fork.joined < end) {
    const PrivateVector<char> answer =
        CallJoin({fork.first_child, end - fork.joined, grant.has_value(), grant.value_or(Range{})});
    const PrivateVector<Report> reports = SplitReports(answer);
    if (!reports.empty() && reports.back().kind == JoinReport::kConflict) {
      EndInConflict(fork, *reinterpret_cast<const Address*>(reports.back().bytes.data()));
    }
    const bool stopped = !reports.empty() && reports.back().kind == JoinReport::kNeedsHeap;
    const std::uint64_t joined = stopped ? reports.back().index : end;
    if (joined != fork.joined) space.TakeBack(fork.loan, std::exchange(fork.joined, joined), joined);

    for (const Report& report : reports) {
      if (report.kind == JoinReport::kMessage) OpenChildsHeap(report.bytes);
    }
    // Nothing may be allocated until all that the children kept is known.
    for (const Report& report : reports) {
      if (report.kind != JoinReport::kMessage) continue;
      const std::int64_t budget_bytes = task.heap.budget_bytes();
      const auto returned = std::as_bytes(ExecuteWill(fork, report.bytes, borrowed));  // Nothing, if it failed.
      std::ranges::copy(returned.first(std::min(returned.size(), value.size())), value.begin());
      gained_bytes += budget_bytes - task.heap.budget_bytes();
    }
    borrowed.CheckNoneWasDestroyed();
    RegisterJoinedExitHandlers();
    for (const Report& report : reports) {
      if (report.kind == JoinReport::kFailed) AddFailure(failures, fork, report);
    }
    if (!stopped) continue;
    const auto wanted = *reinterpret_cast<const std::uint64_t*>(reports.back().bytes.data());
    grant = wanted >= kWantsIndices ? GrantIndices(wanted - kWantsIndices) : space.Grant(fork.loan, wanted);
  }
  AfterJoiningText(ends);
  CheckJoinBrokeNoWriter();
  return gained_bytes;
}

// Joins the children up to `end`. Returns those that failed.
std::vector<TaskFailed> JoinUpTo(Fork& fork, std::uint64_t end, std::span<std::byte> value) {
  std::vector<TaskFailed> failures;
  const std::int64_t gained_bytes = MergeUpTo(fork, end, value, failures);
  if (end == fork.count) Retire(fork);
  CheckTimeoutAtJoin();
  DeliverSignalsThatCameDue();
  // Each child may use all that its parent had left, since none sees what its siblings take.
  if (gained_bytes > 0 && task.heap.budget_bytes() < 0) throw HeapCapPassed(std::move(failures));
  return failures;
}

void CheckParentIs(std::uint64_t parent) {
  if (parent != task.identity) throw std::logic_error("tine: only the task that forked a child can join it");
}

}  // namespace
}  // namespace tine::guest

namespace tine::detail {

using guest::task;

Children::Children(std::size_t count, const Body& body, const ForkOptions& options) {
  // These two call the program, which may fork.
  const auto checked = guest::CheckOptions(count, body, options);
  if (count != 0) guest::FlushWriters();
  name_ = {task.identity, task.children_forked, count};
  if (count == 0) {
    guest::DestroyClosure(body);
  } else {
    guest::StartChildren(count, body, options, checked);
  }
}

Children::~Children() {
  if (name_.count == 0 || name_.parent != task.identity) return;
  guest::Fork* fork = guest::FindFork(name_.first_child);
  if (fork == nullptr) return;
  guest::CallNode(abi::Call::kAbandon, name_.first_child);
  task.heap.space().TakeBack(fork->loan, fork->joined, fork->count);
  guest::Retire(*fork);
}

void Children::JoinNext(std::span<std::byte> value) const {
  if (name_.count == 0) throw std::logic_error("tine: there is no child to join");
  guest::CheckParentIs(name_.parent);
  guest::Fork* fork = guest::FindForkToJoin(name_.first_child);
  if (fork == nullptr) throw std::logic_error("tine: each child has already been joined");
  std::vector<TaskFailed> failures = guest::JoinUpTo(*fork, fork->joined + 1, value);
  if (!failures.empty()) throw std::move(failures.front());
}

std::vector<TaskFailed> Children::JoinRest() const {
  if (name_.count == 0) return {};
  guest::CheckParentIs(name_.parent);
  guest::Fork* fork = guest::FindForkToJoin(name_.first_child);
  if (fork == nullptr) return {};
  return guest::JoinUpTo(*fork, fork->count, {});
}

}  // namespace tine::detail
