#include "execute/task/inline_forks.h"

#include "abi/unused_heap.h"
#include "execute/task/fork_calls.h"
#include "execute/task/join_reports.h"
#include "execute/task/staged_joins.h"
#include "execute/task/work_clock.h"

namespace tine {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::uint64_t kMostChildrenOfFork = 256;
constexpr std::uint64_t kMostForked = 1 << 20;
constexpr std::size_t kMostTextBytes = 1 << 20;
constexpr std::size_t kMostFrees = 1 << 14;
constexpr std::size_t kMostSteps = 1 << 17;

bool MayBeInline(const abi::Fork& fork, std::size_t depth) {
  return fork.count > 0 && fork.count <= kMostChildrenOfFork && fork.first_child < kMostForked &&
         depth < abi::kMaxDepth;
}

// An inline task makes none, since nobody could find them.
class NoBlobs final : public TaskBlobs {
 public:
  explicit NoBlobs(const TaskId& task) : task_(task) {}
  const TaskId& task() const override { return task_; }
  Result<Hash> Put(ByteView /*bytes*/) override { throw TaskFault(); }
  Result<Blob> Get(const Ref& /*ref*/) override { throw TaskFault(); }

 private:
  const TaskId& task_;
};

}  // namespace

Result<std::optional<TaskResult>> InlineForks::Try(const Host& host, const abi::Fork& fork) {
  const TaskId id = host.task.id();
  InlineResults& results = *host.stage.context.inline_results;
  std::optional<InlineWindow::Reach> reach = InlineWindow::ReachOf(host.stage.pager, id.depth());
  const std::optional<Heartbeat::Duration> fixed = Heartbeat::FixedBeat();
  if (!reach || !MayBeInline(fork, id.depth()) || (fixed && fixed->count() == 0)) return std::nullopt;
  InlineResults::Known known = results.TakeWithin(id);
  if (known.erase(id) != 0 || (known.empty() && !fixed && !results.IsWorthTrying())) {
    results.Keep(std::move(known));
    return std::nullopt;
  }

  const monitor::Caller caller = host.stage.sandbox->caller();
  TRY(host.memory.TakeWrites());
  InlineForks forks(host, *std::move(reach), std::move(known));
  TRY(forks.window_.Begin());
  Promotion why;
  try {
    Result<TaskResult> result = forks.Run(fork);
    host.stage.sandbox->StopAt(std::nullopt);
    results.OnTried(forks.tasks_ended_, {});
    return TRY(std::move(result));
  } catch (const Promotion& promotion) {
    why = promotion;
  } catch (const TaskFault&) {  // NOLINT(bugprone-empty-catch): it will come again, to the task that it fails.
  }
  TRY(forks.Promote(why));
  host.stage.sandbox->SetCaller(caller);
  return std::nullopt;
}

InlineForks::InlineForks(const Host& host, InlineWindow::Reach reach, InlineResults::Known known)
    : host_(host), known_(std::move(known)), window_(host.stage.pager, sandbox_, host.stage.map, reach) {
  tasks_.push_back({.id = host.task.id(), .digest = host.memory.digest(), .reach = std::move(reach)});
}

Result<TaskResult> InlineForks::Run(const abi::Fork& first) {
  sandbox_.StopAt(began_ + heartbeat_.due());
  TRY(OpenFork(first));
  for (std::optional<Stop> stop = TRY(Answer(0)); stop;) {
    CheckHeartbeat();
    if (const auto* call = std::get_if<GateCall>(&*stop)) {
      stop = TRY(Serve(*call));
      continue;
    }
    const auto* fault = std::get_if<PageFault>(&*stop);
    if (std::holds_alternative<Crash>(*stop) ||
        (fault != nullptr && !TRY(window_.Fault(fault->address, fault->write)))) {
      throw Promotion();
    }
    if (host_.node.IsParked() || host_.stage.pager.MustShrink()) throw Promotion{.recurs = false};
    stop = TRY(sandbox_.Continue());
  }
  return *std::move(result_);
}

std::chrono::nanoseconds InlineForks::ProcessorTime() const { return sandbox_.cpu_time() + ThreadCpuTime(); }

void InlineForks::CheckHeartbeat() {
  const std::chrono::nanoseconds elapsed = Clock::now() - began_;
  if (elapsed < heartbeat_.due()) return;
  const Heartbeat::Verdict verdict =
      heartbeat_.Ask(elapsed, ProcessorTime() - used_before_, [this] { return host_.node.HasBacklog(); });
  if (verdict != Heartbeat::Verdict::kGoOn) throw Promotion{.recurs = verdict == Heartbeat::Verdict::kTaskIsLong};
  sandbox_.StopAt(began_ + heartbeat_.due());
}

Result<> InlineForks::Promote(const Promotion& why) {
  sandbox_.StopAt(std::nullopt);
  for (Task& each : tasks_) {
    for (auto& item : each.output) {
      if (auto* child = std::get_if<Child>(&item)) known_[child->id] = std::move(child->result);
    }
    for (Child& child : each.ended) {
      if (child.result) known_[child.id] = std::move(child.result);
    }
    if (why.recurs && &each != &tasks_.front()) known_[each.id] = nullptr;
  }
  // The host's own children are about to cost what any task does.
  const auto is_hosts = [&](const auto& known) { return known.first.depth() == tasks_.front().id.depth() + 1; };
  const std::size_t in_vain = std::ranges::count_if(known_, is_hosts);
  InlineResults& results = *host_.stage.context.inline_results;
  results.OnTried(tasks_ended_ - std::min(tasks_ended_, in_vain),
                  std::min<std::chrono::nanoseconds>(Clock::now() - last_ended_, ProcessorTime() - used_before_));
  results.Keep(std::move(known_));
  return window_.Undo();
}

Result<> InlineForks::Prepare(abi::Buffer bytes, bool write) {
  if (!TRY(window_.Prepare(bytes, write))) throw Promotion();
  return {};
}

template <class T>
Result<T> InlineForks::Read(Address address) {
  TRY(Prepare({.address = address, .size = sizeof(T)}));
  return host_.guest.Read<T>(address);
}

template <class T>
Result<abi::Array<T>> InlineForks::Prepared(abi::Array<T> array) {
  TRY(Prepare({.address = array.address, .size = std::min<std::uint64_t>(array.size, UINT32_MAX) * sizeof(T)}));
  return array;
}

Result<> InlineForks::Write(Address address, ByteView bytes) {
  TRY(Prepare({.address = address, .size = bytes.size()}, /*write=*/true));
  return host_.guest.Write(address, bytes);
}

Result<std::optional<Stop>> InlineForks::Answer(std::uint64_t value) { return TRY(sandbox_.Return(value)); }

Result<std::optional<Stop>> InlineForks::Serve(const GateCall& call) {
  using enum abi::Call;
  switch (static_cast<abi::Call>(call.call)) {
    case kFork:
      TRY(OpenFork(TRY(Read<abi::Fork>(call.arguments))));
      return Answer(0);
    case kJoin:
      return Join(TRY(Read<abi::Join>(call.arguments)));
    case kExit:
      return Exit(TRY(Read<abi::Exit>(call.arguments)));
    case kAbandon:
      task().forks.erase(FindFork(TRY(Read<std::uint64_t>(call.arguments))));
      return Answer(0);
    case kProtect:
      TRY(OpenHeap(TRY(Read<abi::Array<abi::Protection>>(call.arguments))));
      return Answer(1);
    case kFree:
      TRY(Free(TRY(Read<abi::Array<abi::Range>>(call.arguments))));
      return Answer(0);
    case kPickHeap:
      task().picks.Add(TRY(Read<abi::Range>(call.arguments)), task().forked);
      return Answer(1);
    case kTakeAnswer: {
      const auto into = TRY(Read<abi::Buffer>(call.arguments));
      if (!task().answer) throw Promotion();
      TRY(Write(into.address, ByteView(*task().answer).first(std::min(into.size, task().answer->size()))));
      return Answer(0);
    }
    case kWriteText: {
      const auto [stream, text] = TRY(Read<abi::WriteText>(call.arguments));
      // A node takes text a block at a time.
      const bool is_one_piece = text.size > 0 && text.size <= kBlockBytes - (text.address % kBlockBytes);
      if (stream > abi::Stream::kLast || !is_one_piece || !host_.transcriber.TakesTextPlainly()) throw Promotion();
      if ((text_bytes_ += text.size) > kMostTextBytes) throw Promotion{.recurs = false};
      task().output.emplace_back(Text{.stream = stream, .bytes = TRY(host_.guest.ReadText(TRY(Prepared(text))))});
      return Answer(0);
    }
    default:
      throw Promotion();
  }
}

void InlineForks::TakeWrites(const RangeSet* wanted) {
  task().digest = log_.TakeWrites(wanted).After(task().digest);
  if (log_.is_full()) throw Promotion{.recurs = log_.end() - task().begin > log_.end() / 2};
}

Result<> InlineForks::OpenFork(const abi::Fork& call) {
  if (!MayBeInline(call, task().id.depth()) || call.first_child < task().forked) throw Promotion();
  TRY(Prepared(call.keep));
  TRY(Prepared(call.reducers));
  ForkSpec spec = TRY(ReadFork(host_.guest, host_.stage.map, task().id, call));
  InlineReducers reducers(std::move(spec.reducers));
  RangeSet keep = spec.keep.Without(reducers.places());
  if (!reducers.are_small()) throw Promotion();
  TRY(Prepare({.address = abi::kUnusedHeap, .size = sizeof(abi::UnusedHeap)}));
  RangeSet closed = TRY(ReadUnusedHeap(host_.guest));
  // The window can hide only what the host could not reach.
  if (!closed.Without(task().reach.closed).ranges.empty()) throw Promotion();
  TakeWrites();
  Task& parent = task();
  parent.forked = call.first_child + call.count;
  parent.nested_forks.set_max_ticks(call.max_ticks);
  parent.forks.push_back({.call = call,
                          .keep = std::move(keep),
                          .reducers = std::move(reducers),
                          .reach = {.depth = parent.reach.depth + 1, .closed = std::move(closed)},
                          .digest = parent.digest,
                          .position = log_.end(),
                          .earlier_frees = parent.frees.size()});
  return {};
}

std::vector<InlineForks::Fork>::iterator InlineForks::FindFork(std::uint64_t first_child) {
  const auto found =
      std::ranges::find(task().forks, first_child, [](const Fork& fork) { return fork.call.first_child; });
  if (found == task().forks.end()) throw Promotion();
  return found;
}

Result<std::optional<Stop>> InlineForks::Join(const abi::Join& join) {
  Fork& fork = *FindFork(join.first_child);
  if (join.count == 0 || join.count > fork.call.count - fork.next || join.granting != 0 || !Range(join.grant).Valid()) {
    throw Promotion();
  }
  TakeWrites();
  task().join = join;
  task().joining = &fork;
  task().caller = sandbox_.caller();
  log_.RollBack(fork.position);
  task().identities = log_.end();
  if (!TRY(fork.reducers.ShowIdentities(log_))) throw Promotion();
  return GoOnJoining();
}

Result<std::optional<Stop>> InlineForks::GoOnJoining() {
  heartbeat_.OnSwitch();
  Task& parent = task();
  const Fork& fork = *parent.joining;
  while (parent.ended.size() < parent.join.count) {
    const auto index = static_cast<std::uint32_t>(fork.next + parent.ended.size());
    TaskId id = parent.id.Child(static_cast<std::uint32_t>(fork.call.first_child) + index);
    const Hash digest = FirstDigestOfChild(fork.digest, index, fork.reducers.all());
    if (const auto known = known_.find(id); known != known_.end()) {
      if (!known->second) throw Promotion();
      std::unique_ptr<InlineResult> result = std::move(known_.extract(known).mapped());
      if (result->first_digest == digest) parent.ended.push_back({.id = std::move(id), .result = std::move(result)});
      continue;
    }
    tasks_.push_back(
        {.id = std::move(id), .first_digest = digest, .digest = digest, .reach = fork.reach, .begin = log_.end()});
    window_.SetReach(task().reach);
    return TRY(sandbox_.Enter(host_.stage.context.program->descriptor().start_child, abi::StackAt(fork.reach.depth).end,
                              fork.call.argument, index));
  }
  log_.Unwind(parent.identities, {});
  log_.RollForward(fork.position);
  window_.SetReach(parent.reach);
  const std::uint64_t size_bytes = TRY(MergeEnded());
  sandbox_.SetCaller(parent.caller);
  return Answer(size_bytes);
}

Result<std::uint64_t> InlineForks::MergeEnded() {
  Task& parent = task();
  Fork& fork = *parent.joining;
  Bytes reports;
  for (UndoLog::Merger merger(log_, fork.position, std::span(parent.frees).subspan(fork.earlier_frees));
       Child & child : parent.ended) {
    const TaskResult& result = child.result->rest;
    const std::vector<ResultLine> plain = fork.reducers.all().empty()
                                              ? std::vector<ResultLine>()
                                              : fork.reducers.WithoutContributions(child.result->lines);
    const std::span<const ResultLine> lines = fork.reducers.all().empty() ? child.result->lines : plain;
    for (const auto& [block, line] : lines) {
      parent.merged.Add(block, std::popcount(line.stored | line.changed));
    }
    parent.steps += result.transcript.steps.size() + 1;
    parent.nested_forks.Add(result);
    if (!parent.merged.is_little() || parent.nested_forks.are_too_many() || parent.steps > kMostSteps ||
        parent.frees.size() > kMostFrees || parent.picks.Collide(result.picks, fork.call.first_child) ||
        !TRY(merger.Merge(lines, result.frees))) {
      throw Promotion();
    }
    for (const Range& blocks : result.picks.ranges) parent.picks.Add(blocks, parent.forked);
    parent.frees.insert(parent.frees.end(), result.frees.begin(), result.frees.end());
    if (!result.message.empty()) AddReport(reports, fork.next, abi::JoinReport::kMessage, result.message);
    child.digest = parent.digest = ChainDigest(parent.digest, HashOfJoin(child.id, /*conflicted=*/false, result));
    ++fork.next;
  }
  TRY(Reduce());
  std::ranges::move(parent.ended, std::back_inserter(parent.output));
  parent.ended.clear();
  if (fork.next == fork.call.count) parent.forks.erase(FindFork(fork.call.first_child));
  if (reports.size() <= parent.join.room.size) TRY(Write(parent.join.room.address, reports));
  return parent.answer.emplace(std::move(reports)).size();
}

Result<> InlineForks::Reduce() {
  const Fork& fork = *task().joining;
  const RangeSet& places = fork.reducers.places();
  if (places.ranges.empty()) return {};
  const auto is_a_place = [&](const Freed& freed) { return !places.Overlapping(freed.bytes).empty(); };
  if (log_.HasMerged(places, fork.position) ||
      std::ranges::any_of(std::span(task().frees).subspan(fork.earlier_frees), is_a_place)) {
    throw Promotion();
  }
  for (const Child& child : task().ended) {
    if (!TRY(fork.reducers.Combine(child.result->lines, log_))) throw Promotion();
  }
  return {};
}

Result<> InlineForks::OpenHeap(abi::Array<abi::Protection> protections) {
  for (const auto& [pages, access] : TRY(host_.guest.Read(TRY(Prepared(protections))))) {
    if (!abi::IsUnitsOfUnusedHeap(pages) || access != abi::Access::kAll) throw Promotion();
    task().reach.closed = task().reach.closed.Without({{pages}});
  }
  window_.SetReach(task().reach);
  return {};
}

Result<> InlineForks::Free(abi::Array<abi::Range> allocations) {
  for (const Range allocation : TRY(host_.guest.Read(TRY(Prepared(allocations))))) {
    if (!allocation.Valid() || allocation.empty() || task().frees.size() > kMostFrees) throw Promotion();
    task().frees.push_back(Freed::Of(allocation));
  }
  return {};
}

Result<std::optional<Stop>> InlineForks::Exit(const abi::Exit& exit) {
  if (exit.failed != 0) throw Promotion();
  const RangeSet dropped = TRY(host_.guest.ReadRanges(TRY(Prepared(exit.drop))));
  TaskResult result;
  result.message = ToBytes(AsBytes(TRY(host_.guest.ReadText(TRY(Prepared(exit.message))))));
  result.picks = TRY(host_.guest.ReadRanges(TRY(Prepared(exit.picks))));
  if (tasks_.size() == 1) {
    TRY(FinishHost(dropped, std::move(result)));
    return std::nullopt;
  }
  TRY(FinishChild(dropped, std::move(result)));
  return GoOnJoining();
}

Result<> InlineForks::Transcribe(const Task& task, Transcriber& transcriber) const {
  for (const auto& item : task.output) {
    if (const auto* text = std::get_if<Text>(&item)) {
      TRY(transcriber.AddOwnText(text->stream, AsBytes(text->bytes)));
      continue;
    }
    const auto& child = std::get<Child>(item);
    TRY(transcriber.AddChildText(child.result->rest.transcript, host_.files));
    transcriber.AddChildSteps(child.result->rest.transcript, {.task = child.id, .digest = child.digest});
  }
  return {};
}

Result<> InlineForks::FinishChild(const RangeSet& dropped, TaskResult result) {
  Task& parent = tasks_[tasks_.size() - 2];
  const RangeSet keep = parent.joining->keep.Without(dropped);
  const RangeSet wanted = keep.With(parent.joining->reducers.places());
  TakeWrites(&wanted);
  Task& child = task();
  if (!child.output.empty()) {
    NoBlobs blobs(child.id);
    Transcriber transcriber(blobs, host_.node);
    TRY(Transcribe(child, transcriber));
    result.transcript = std::move(transcriber).Finish();
  }
  FreeLog freed;
  for (const Freed& each : child.frees) freed.Add(each);
  result.frees = freed.Within(keep);
  std::vector<ResultLine> lines = log_.Unwind(child.begin, wanted);
  if (!lines.empty()) result.digest = child.digest;
  parent.ended.push_back(
      {.id = std::move(child.id),
       .result = std::make_unique<InlineResult>(child.first_digest, std::move(lines), std::move(result))});
  window_.SetReach(parent.joining->reach);
  tasks_.pop_back();
  ++tasks_ended_;
  last_ended_ = Clock::now();
  return {};
}

Result<> InlineForks::FinishHost(const RangeSet& dropped, TaskResult result) {
  const ForkSpec& origin = *host_.task.fork;
  const RangeSet wanted = origin.keep.Without(dropped).With(PlacesOf(origin.reducers));
  TakeWrites(&wanted);
  // From here on there is no way back. To the pager it is as if the host had done it all since its fork.
  log_.MarkAll();
  window_.Keep();
  for (const Freed& freed : task().frees) host_.memory.NoteFreedInline(freed);
  TRY(Transcribe(task(), host_.transcriber));
  TRY(host_.memory.Finish(dropped, result, task().digest));
  result_ = std::move(result);
  return {};
}

}  // namespace tine
